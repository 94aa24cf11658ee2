package load

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"
)

// Retry is how a client treats a request that fails. The zero Retry tries once.
type Retry struct {
	Tries   int           // the AWS SDKs make 3
	Timeout time.Duration // of each try
	Tried   func(Sample)  // optional: hears of each try at a read, a PUT or a step of an upload; called concurrently
}

// Retry must come while no request is under way.
func (cs Clients) Retry(r Retry) {
	for _, c := range cs {
		c.retry = r
	}
}

// try backs off as the SDKs' standard mode does: for up to a second, then up to two, and so on.
func (c *Client) try(ctx context.Context, op Op, o Object, request func(context.Context) error) error {
	for n := 1; ; n++ {
		start := time.Now()
		limited, cancel := context.WithTimeout(ctx, cmp.Or(c.retry.Timeout, requestTimeout))
		err := request(limited)
		cancel()
		if c.retry.Tried != nil {
			c.retry.Tried(Sample{Op: op, Object: o, Due: start, Latency: time.Since(start), Err: err})
		}
		if status := StatusOf(err); err == nil || n >= c.retry.Tries || errors.Is(err, ErrWrong) || status > 0 && status < 500 {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(rand.N(time.Second << min(n-1, 4))):
		}
	}
}

// Shed says whether the server refused a request because it had too many.
func Shed(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Status == http.StatusServiceUnavailable && e.Code == "SlowDown"
}

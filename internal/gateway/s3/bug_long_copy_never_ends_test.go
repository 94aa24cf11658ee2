package s3

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// The client times out twice while the source is being read. Its third try finds the work done.
func TestALongCopyEndsForAClientThatGetsNoEarlyAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		source string // by the third try
		reads  int32
	}{"the same source": {"scene", 1}, "a new source": {"later", 2}} {
		t.Run(name, func(t *testing.T) {
			ended := make(chan struct{}, 3)
			f := start(t, func(o *Options) {
				o.Observe = func(op string, _ int, _ time.Duration) {
					if op == "CopyObject" {
						ended <- struct{}{}
					}
				}
			})
			f.want(200, "PUT", "/k", []byte("scene"))
			var reads atomic.Int32
			arrive := make(chan struct{})
			f.archive.onRead.Store(new(func(r io.Reader) (io.Reader, error) {
				reads.Add(1)
				select {
				case <-arrive:
				case <-time.After(retryWithin):
				}
				return r, nil
			}))
			headers := []string{"X-Amz-Copy-Source", bucket + "/k", "User-Agent", "GDAL/3.10.0"}
			for range 2 {
				client := f.dial(f.request("PUT", "/copy", nil, headers...))
				f.eventually("the source is being read", func() bool { return reads.Load() > 0 })
				time.Sleep(keepAliveEvery)
				client.Close()
				<-ended
			}
			close(arrive)
			time.Sleep(keepAliveEvery)
			f.want(404, "HEAD", "/copy", nil) // nothing is committed for a client that has gone
			if c.source != "scene" {
				f.want(200, "PUT", "/k", []byte(c.source))
			}
			f.want(200, "PUT", "/copy", nil, headers...)
			if reads.Load() != c.reads {
				t.Errorf("the source was read %d times", reads.Load())
			}
			f.holds("/copy", []byte(c.source))
		})
	}
}

// The catalog would refuse them as abandoned.
func TestARetriedCopyTakesOverNoStripesThatHaveLainForTooLong(t *testing.T) {
	const abandonAfter = time.Hour
	left := &transfer{done: make(chan struct{})}
	if !left.usable(abandonAfter) {
		t.Error("one that goes on is of no use")
	}
	close(left.done)
	for lain, want := range map[time.Duration]bool{0: true, abandonAfter: false} {
		if left.ended = time.Now().Add(-lain); left.usable(abandonAfter) != want {
			t.Errorf("after %v it is taken over: %v", lain, !want)
		}
	}
}

// onceUnprotected is an Archive that says when a healer could bury a write's stripes.
type onceUnprotected struct {
	Archive
	then func(key string)
}

func (a onceUnprotected) Write(ctx context.Context, g stripe.Group, l stripe.Label, body io.Reader, size int64) (stripe.Written, error) {
	context.AfterFunc(ctx, func() { a.then(l.Key) })
	return a.Archive.Write(ctx, g, l, body, size)
}

func TestACopyThatCanOutlastItsRequestIsProtectedUntilItHasCommitted(t *testing.T) {
	lookups := make(chan error, 2)
	f := start(t, func(o *Options) {
		o.Archive = onceUnprotected{o.Archive, func(key string) { lookups <- second(o.Catalog.Lookup(t.Context(), bucket, key)) }}
	})
	f.want(200, "PUT", "/k", []byte("scene"))
	f.want(200, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k")
	f.must(errors.Join(<-lookups, <-lookups))
}

package s3

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	clock "github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

// stuck is an Archive that takes a body, and then waits until its context ends or it is let go.
type stuck struct {
	Archive
	entered, ended, letGo chan struct{}
}

func startStuck(t *testing.T, configure func(*Options)) (*fixture, *stuck) {
	s := &stuck{entered: make(chan struct{}, 1), ended: make(chan struct{}, 1), letGo: make(chan struct{})}
	return start(t, configure, func(o *Options) { s.Archive, o.Archive = o.Archive, s }), s
}

func (s *stuck) wait(ctx context.Context) {
	select {
	case <-s.letGo:
		return
	case s.entered <- struct{}{}:
	}
	select {
	case <-ctx.Done():
		s.ended <- struct{}{}
	case <-s.letGo:
	}
}

// Write succeeds even then, as one does whose last fragment has just become durable.
func (s *stuck) Write(ctx context.Context, g stripe.Group, l stripe.Label, body io.Reader, size int64) (stripe.Written, error) {
	w, err := s.Archive.Write(ctx, g, l, body, size)
	if l.Key != "free" {
		s.wait(ctx)
	}
	return w, err
}

func (s *stuck) Read(ctx context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error) {
	s.wait(ctx)
	return s.Archive.Read(ctx, extents, offset, length)
}

func TestWorkEndsWhenItsClientHasGone(t *testing.T) {
	gate := admission.New(func() int { return 1 })
	f, archive := startStuck(t, func(o *Options) { o.Gate = gate })
	body := random(100 << 10)
	f.want(200, "PUT", "/free", body)
	for _, r := range []*http.Request{f.request("GET", "/free", nil), f.request("PUT", "/left", body)} {
		c := f.dial(r)
		f.must(second(c.Write(body[:r.ContentLength])))
		<-archive.entered
		f.must(second(c.Write([]byte("a farewell, as TLS has one"))))
		f.must(c.Close())
		<-archive.ended
		f.eventually("its place is free", func() bool { return gate.State().Admitted == 0 })
	}
	f.want(404, "HEAD", "/left", nil)
}

func TestARequestThatComesWhileItsConnectionIsWatchedIsNotLost(t *testing.T) {
	f, archive := startStuck(t, func(*Options) {})
	f.want(200, "PUT", "/free", []byte("the bytes"))
	c := f.dial(f.request("GET", "/free", nil))
	<-archive.entered
	next := f.request("GET", "/free", nil)
	next.Close = true
	f.must(next.Write(c))
	time.Sleep(2 * watchAfter)
	close(archive.letGo)
	if answers, err := io.ReadAll(c); err != nil || bytes.Count(answers, []byte("the bytes")) != 2 {
		t.Errorf("got %q, %v", answers, err)
	}
}

// overload has requests finish late while others wait, until the test ends. It returns once some are refused.
func overload(t *testing.T, gate *admission.Gate) {
	var disk sync.Mutex
	go clock.Every(t.Context(), 10*time.Millisecond, func() {
		go func() {
			if ticket, err := gate.Enter(t.Context(), admission.Request{Allowance: time.Millisecond}); err == nil {
				disk.Lock()
				defer disk.Unlock()
				time.Sleep(50 * time.Millisecond)
				ticket.Leave()
			}
		}()
	})
	for s := gate.State(); s.Refused == 0 || s.Admitted > 1; s = gate.State() {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestARequestOverTheLimitIsToldToSlowDownAndNeverReachesTheArchive(t *testing.T) {
	gate := admission.New(func() int { return 1 })
	f, archive := startStuck(t, func(o *Options) { o.Gate = gate })
	first := f.dial(f.request("PUT", "/first", nil))
	<-archive.entered
	overload(t, gate)
	writes := f.archive.writes.Load()
	for size, closes := range map[int]bool{worthSkipping: false, 4 * worthSkipping: true} {
		if r := f.want(503, "PUT", "/second", random(size)); r.code != "SlowDown" || r.Close != closes {
			t.Errorf("%d bytes got %s, and closing the connection is %v", size, r.code, r.Close)
		}
	}
	if f.archive.writes.Load() != writes {
		t.Error("a refused body was written")
	}
	close(archive.letGo)
	if r := f.answerOn(first); r.StatusCode != 200 {
		t.Errorf("the admitted request got %s", r.Status)
	}
	f.eventually("there is room", func() bool { return f.send(f.request("PUT", "/second", nil)).StatusCode == 200 })
}

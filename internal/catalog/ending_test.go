package catalog

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Another gateway sends a part before each of the abort's writes.
func TestAnAbortEndsAnUploadWhosePartsKeepArriving(t *testing.T) {
	t.Parallel()
	const parts = 10
	w := start(t, 1)
	u, sent := w.upload("k"), 0
	w.must(w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && sent < parts {
			sent++
			_ = w.PutPart(ctx, u, &Part{Number: sent, Size: 100, Extents: w.written(u.Key, 1)}) // which may be refused
		}
		return c.send()
	}).Abort(ctx, u))
	if sent == parts {
		t.Errorf("it lost to all %d parts", parts)
	}
}

// besideParts is a gateway before each of whose writes another sends a part. It counts those, and stops at ten.
func (w *world) besideParts(u *Upload, sent *int) *Catalog {
	return w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() && *sent < 10 {
			*sent++
			_ = w.sendPart(w.Catalog, u, 1+*sent) // which may be refused
		}
		return c.send()
	})
}

func (w *world) sendPart(c *Catalog, u *Upload, number int) error {
	return c.PutPart(ctx, u, &Part{Number: number, Size: 100, Extents: w.written(u.Key, 1)})
}

func TestACompletionEndsAnUploadWhoseOtherPartsKeepArriving(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u, sent := w.upload(key), 0
	w.must(w.besideParts(u, &sent).Complete(ctx, u, []Part{w.part(u, 1, 1)}, &Object{}, Condition{}))
	if sent == 10 || w.count(roundSpace) > 1 { // the key's own round may stay
		t.Errorf("it lost to %d parts, and left %d rounds", sent, w.count(roundSpace))
	}
}

// giveUpAbort has an abort lose its first try to part 1, and gives it up while its second is on its way.
func (w *world) giveUpAbort(u *Upload, clockAhead time.Duration) (held *call) {
	asked, end := context.WithCancel(ctx)
	defer end()
	writes := 0
	c := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if !c.writes() {
			return c.send()
		}
		switch writes++; writes {
		case 1:
			w.part(u, 1, 1)
			return c.send()
		case 2:
			held = c
			end()
		}
		return nil, errLost
	})
	c.now = w.later(clockAhead).now
	w.want(c.Abort(asked, u), ErrUnknown)
	return held
}

func TestAnUploadGoesOnAfterAnAbortIsGivenUpInItsRound(t *testing.T) {
	t.Parallel()
	for _, clockAhead := range []time.Duration{0, -time.Hour, time.Hour} {
		t.Run(clockAhead.String(), func(t *testing.T) {
			t.Parallel()
			w := start(t, 1)
			u := w.upload(key)
			held := w.giveUpAbort(u, clockAhead)
			acknowledged := w.part(u, 2, 1)
			if n := w.count(roundSpace); n != 0 {
				t.Errorf("%d rounds are left for the next part to wait for", n)
			}
			_, err := held.send()
			w.must(err)
			w.must(w.sendPart(w.later(patience), u, 3))
			w.must(w.Complete(ctx, u, []Part{acknowledged}, &Object{}, Condition{}))
		})
	}
}

func TestAPartThatLookedBeforeAnAbortsRoundDoesNotLandInIt(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u := w.upload(key)
	var held *call
	w.want(w.sendPart(w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if !c.writes() || held != nil {
			return c.send()
		}
		held = w.giveUpAbort(u, 0)
		defer held.send()
		return c.send()
	}), u, 2), ErrNoSuchUpload)
}

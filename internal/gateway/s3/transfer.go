package s3

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A client that gets no early answer may time out before a copy is done, and try again. So the copy's bytes go on moving without it,
// and its next try takes them over. Only a request whose client is there commits them, after checks of its own.

const (
	retryWithin = time.Minute // GDAL waits 30 s before its first retry
	mostLeft    = 64          // transfers of one key that wait for a retry
)

// original is what a copy copies.
type original struct {
	name   objectName
	object *catalog.Object
	span   span
}

// findOriginal looks up all of a copy's source, or a range such as "bytes=0-99".
func (s *server) findOriginal(r *request, from objectName, byteRange string) (none original, err error) {
	o := s.final(r.ctx, from)
	if o == nil {
		o, err = s.Catalog.LookupVersion(r.ctx, from.bucket, from.key, from.version)
	}
	if _, marker := errors.AsType[*catalog.MarkerError](err); marker && from.version != "" {
		return none, refusal(http.StatusBadRequest, "InvalidRequest", "A delete marker cannot be copied.")
	} else if err != nil {
		return none, err
	}
	if err := r.preconditions("x-amz-copy-source-").check(o, from.version); err != nil {
		return none, err
	}
	sp, err := copySpan(o.Size, byteRange)
	if err != nil {
		return none, err
	}
	r.ticket.Resize(sp.step(0))
	r.set(sourceVersionHeader, o.VersionID)
	return original{from, o, sp}, nil
}

// order is all that decides which bytes a transfer stores, and under which label.
type order struct {
	original
	label    stripe.Label
	checksum claim
}

func (o order) same(other order) bool {
	sameBytes := o.name == other.name && o.span == other.span && o.object.SameRecord(other.object)
	o.label.Meta, other.label.Meta = catalog.WithoutVersion(o.label.Meta), catalog.WithoutVersion(other.label.Meta) // see Admission.Adopt
	return sameBytes && o.checksum == other.checksum && reflect.DeepEqual(o.label, other.label)
}

func (s *server) copyOf(r *request, from original, checksum claim) content {
	return content{from.span.length, func(label stripe.Label) draft {
		o := order{from, label, checksum}
		if r.working != nil { // its client hears from us, and so leaves only if it means to
			return s.move(r.ctx, o)
		}
		return s.moveAcrossTries(r, o)
	}}
}

// move fails with ErrReplaced if the source has been replaced or recoded since its lookup, and cannot be read any more.
func (s *server) move(ctx context.Context, o order) draft {
	first := s.startReading(ctx, o.name.bucket, o.object, func(*catalog.Object) (span, error) { return o.span, nil })
	<-first.done
	if first.err != nil {
		first.Close()
		now, err := s.Catalog.LookupVersion(ctx, o.name.bucket, o.name.key, o.name.version)
		if err == nil && !now.SameRecord(o.object) {
			err = catalog.ErrReplaced
		}
		return draft{err: cmp.Or(err, first.err)}
	}
	source := s.download(ctx, o.name.bucket, first)
	defer source.Close()
	body, err := newChecked(source, o.checksum)
	if err != nil {
		return draft{err: err}
	}
	return s.write(ctx, o.label, body, o.span.length)
}

// transfer is a move that can outlast its request.
type transfer struct {
	order
	began  time.Time
	cancel context.CancelFunc
	done   chan struct{}
	result draft
	ended  time.Time
	expiry *time.Timer // while it waits for a retry
}

func (s *server) startTransfer(ctx context.Context, o order) *transfer {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	t := &transfer{order: o, began: time.Now(), cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(t.done)
		defer context.AfterFunc(s.ctx, cancel)()
		t.result = s.move(ctx, o)
		t.result.done, t.ended = cancel, time.Now() // until then no healer can bury its stripes
	}()
	return t
}

func (t *transfer) stop() draft {
	t.cancel()
	<-t.done
	return t.result
}

// usable says that its stripes can yet be committed. Nothing renews a write that has ended.
func (t *transfer) usable(abandonAfter time.Duration) bool {
	select {
	case <-t.done:
		return t.result.err == nil && time.Since(t.ended) < abandonAfter/2
	default:
		return true
	}
}

func (s *server) moveAcrossTries(r *request, o order) draft {
	t := s.left.take(r.who, func(t *transfer) bool { return t.same(o) && t.usable(s.Cluster().Timing.AbandonAfter) })
	if t == nil {
		t = s.startTransfer(r.ctx, o)
	}
	select {
	case <-t.done:
		context.AfterFunc(r.ctx, t.cancel) // and no sooner, since healers may then bury what is not committed
		return t.result
	case <-r.ctx.Done():
	}
	discard := func() {
		if d := t.stop(); len(d.extents) > 0 {
			s.giveUp(d.label, d.written, context.Canceled)
		}
	}
	mayHaveTimedOut := time.Since(t.began) >= keepAliveEvery/2 // no client waits less than a second
	if !mayHaveTimedOut || !s.left.keep(r.who, t, discard) {
		return t.stop()
	}
	r.conn.cut() // one that still listens must hear no refusal, since the write has not been given up
	return draft{err: errClientGone}
}

// leftTransfers wait for their clients' next tries. The zero value is ready for use.
type leftTransfers struct {
	mu    sync.Mutex
	byKey map[string][]*transfer
}

// keep says whether there is room. If nobody takes the transfer in time, it calls discard.
func (l *leftTransfers) keep(key string, t *transfer, discard func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.byKey[key]) >= mostLeft {
		return false
	}
	if l.byKey == nil {
		l.byKey = make(map[string][]*transfer)
	}
	l.byKey[key] = append(l.byKey[key], t)
	t.expiry = time.AfterFunc(retryWithin, func() {
		if l.take(key, func(other *transfer) bool { return other == t }) != nil {
			discard()
		}
	})
	return true
}

// take gives one that is wanted, or nil. It is then the caller's alone.
func (l *leftTransfers) take(key string, wanted func(*transfer) bool) *transfer {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.byKey[key], wanted)
	if i < 0 {
		return nil
	}
	t := l.byKey[key][i]
	t.expiry.Stop()
	l.byKey[key] = slices.Delete(l.byKey[key], i, i+1)
	if len(l.byKey[key]) == 0 {
		delete(l.byKey, key)
	}
	return t
}

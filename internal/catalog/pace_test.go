package catalog

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A write waits for other sites and for the archive, however idle the ledgers are. So a job's rate is set by how many of its
// writes wait for one another.
const (
	writeTakes = 170 * time.Millisecond
	leastRate  = 4000 // a second
)

// rounds lets a job's writes go together, once it has sent all that it will without an answer.
type rounds struct {
	mu      sync.Mutex
	waiting int
	reading int
	next    chan struct{}
	quiet   *time.Timer
	n       int
}

func (r *rounds) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting > 0 && r.reading == 0 {
		close(r.next)
		r.next, r.waiting, r.n = make(chan struct{}), 0, r.n+1
	}
}

// deliver waits for silence only when a round is not full. So a busy machine would have to stall for a second to split one.
func (r *rounds) deliver(c *call) (*pb.TxnResponse, error) {
	note := func(reading, waiting int) (next chan struct{}) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.reading, r.waiting = r.reading+reading, r.waiting+waiting
		if r.quiet.Reset(time.Second); r.waiting == writesAtOnce {
			r.quiet.Reset(0)
		}
		return r.next
	}
	if c.writes() {
		<-note(0, 1)
	}
	note(1, 0)
	defer note(-1, 0)
	return c.send()
}

// wantRate gives a job a catalog whose writes are counted in rounds.
func (w *world) wantRate(n int, least float64, job func(*Catalog)) {
	w.t.Helper()
	r := &rounds{next: make(chan struct{})}
	r.quiet = time.AfterFunc(time.Second, r.release)
	defer r.quiet.Stop()
	job(w.gateway(r.deliver))
	r.mu.Lock()
	defer r.mu.Unlock()
	rate := float64(n) / (time.Duration(r.n) * writeTakes).Seconds()
	if w.t.Logf("%d rounds, or %.0f a second", r.n, rate); rate < least {
		w.t.Errorf("%d took %d rounds of writes, which is %.0f a second", n, r.n, rate)
	}
}

// stockRows writes some rows for each of n new stripes.
func (w *world) stockRows(n int, rows func(int, stripe.Extent) []clientv3.Op) (ids []stripe.ID) {
	var ops []clientv3.Op
	for i := range n {
		e := w.written(key, 1)[0]
		ids, ops = append(ids, e.Stripe), append(ops, rows(i, e)...)
	}
	w.must(w.home().writeAll(ctx, ops))
	return ids
}

func ownerlessReference(i int, e stripe.Extent) []clientv3.Op {
	return []clientv3.Op{clientv3.OpPut(refKey(e), encode(reference{Bucket: bucket, Key: fmt.Sprint(i)}))}
}

func TestPruningKeepsUpWithDeletesAlthoughEachWriteWaits(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	ids := w.stockRows(prunePage, func(i int, e stripe.Extent) []clientv3.Op {
		return append(ownerlessReference(i, e), clientv3.OpPut(blobKey(markSpace, e.Stripe.Blob()), encode([]uint16{0})))
	})
	w.wantPruned(len(ids), leastRate, 2*keepMarks, refSpace, markSpace)
}

// wantPruned demands that some spaces are empty after a Prune that comes so much later.
func (w *world) wantPruned(n int, least float64, after time.Duration, spaces ...string) {
	w.t.Helper()
	w.wantRate(n, least, func(c *Catalog) {
		c.now = w.later(after).now
		w.must(c.Prune(ctx))
	})
	if left := w.count(spaces...); left > 0 {
		w.t.Errorf("it left %d rows", left)
	}
}

func TestBurialsKeepUpWithDeletesAlthoughEachWriteWaits(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	ids := w.stockRows(leastRate, ownerlessReference)
	w.wantRate(len(ids), leastRate, func(c *Catalog) {
		if dead, _, err := c.SettleToErase(ctx, ids, time.Time{}); err != nil || len(dead) != len(ids) {
			t.Errorf("%d stripes are dead: %v", len(dead), err)
		}
	})
}

func TestDequeuingKeepsUpWithWritesAlthoughEachWriteWaits(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.stockRows(leastRate, func(_ int, e stripe.Extent) []clientv3.Op { return []clientv3.Op{w.enqueue(bucket, e)} })
	page, _, err := w.Queue(ctx, 0, nil, time.Now().Add(time.Hour), leastRate)
	w.must(err)
	w.wantRate(len(page), leastRate, func(c *Catalog) { w.must(c.Dequeue(ctx, 0, page)) })
	if left := w.count(queueSpace); left > 0 {
		t.Errorf("it left %d rows", left)
	}
}

func TestAHealerIsNotSentTheVacanciesOfAPackThatIsInUse(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	runs := make([]stripe.Extent, stripe.MaxSharers)
	for i, pack := 0, w.written(key, 1)[0]; i < len(runs); i++ {
		runs[i], runs[i].Offset, runs[i].Sharers = pack, uint32(100*i), stripe.MaxSharers
	}
	w.must(w.Vacate(ctx, runs[1:], 0))
	rows := 0
	if refs, _, err := w.countingRows(&rows).Released(ctx, nil, time.Now().Add(time.Hour), 10); err != nil || len(refs) > 0 || rows > 2 {
		t.Errorf("%d stripes are released, after %d rows: %v", len(refs), rows, err)
	}
	w.must(w.Vacate(ctx, runs[:1], 0))
	if got := w.released(); len(got) != 1 {
		t.Errorf("%d stripes are released once every run is vacant", len(got))
	}
}

func TestPruningKeepsUpWithWholePacksThatAreDeleted(t *testing.T) {
	t.Parallel()
	const packs = 8
	w := start(t, 1)
	w.stockRows(packs, func(_ int, e stripe.Extent) (rows []clientv3.Op) {
		for i := range stripe.MaxSharers {
			e.Offset = uint32(100 * i)
			rows = append(append(rows, ownerlessReference(i, e)...), w.vacate(e, false))
		}
		return append(rows, clientv3.OpPut(blobKey(markSpace, e.Stripe.Blob()), encode([]uint16{0})))
	})
	w.wantPruned(packs*stripe.MaxSharers, leastRate, 2*keepMarks, refSpace, markSpace, vacancySpace)
}

func TestPruningKeepsUpWithUploadsThatEnd(t *testing.T) {
	t.Parallel()
	const uploads, imagesAtThePeak = 4 * writesAtOnce, 84
	w := start(t, 1)
	w.stockRows(uploads, func(_ int, e stripe.Extent) []clientv3.Op {
		id := fmt.Sprintf("%x", e.Stripe.Blob())
		part := clientv3.OpPut(partKey(id, 1), encodePart(&Part{Number: 1, Size: 100, Extents: []stripe.Extent{e}}))
		return append(w.log(w.home(), logRecord{Upload: id}), part)
	})
	w.wantPruned(uploads, imagesAtThePeak, 2*keepLog, logSpace, partSpace)
}

// A busy ledger holds a healer's read for as long as a write takes, unless it is Unarchived.
func TestJudgingADeadPackWaitsForTheArchiveOnceAfterItsReadsAndBeforeItsBurial(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	pack := w.written(key, 1)[0]
	var refs []clientv3.Op
	for i := range stripe.MaxSharers {
		pack.Offset = uint32(100 * i)
		refs = append(refs, ownerlessReference(i, pack)...)
	}
	w.must(w.home().writeAll(ctx, refs))
	var calls string // for each that waits "w" or "r", and "u" for each series of those that do not
	healer := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		switch {
		case c.writes():
			calls += "w"
		case !c.unarchived:
			calls += "r"
		case !strings.HasSuffix(calls, "u"):
			calls += "u"
		}
		return c.send()
	})
	ids := []stripe.ID{pack.Stripe}
	for _, want := range []string{"urw", "ur"} { // the second finds the tombstone
		calls = ""
		if dead, err := healer.Settle(ctx, ids, time.Time{}); err != nil || len(dead) != 1 || calls != want {
			t.Errorf("%d stripes are dead after the calls %q, and not %q: %v", len(dead), calls, want, err)
		}
	}
	calls = ""
	if fates, err := healer.Fates(ctx, ids, time.Time{}); err != nil || fates[pack.Stripe] != Disowned || calls != "ur" {
		t.Errorf("the fates are %v after the calls %q: %v", fates, calls, err)
	}
	calls = ""
	if found, err := healer.Unclaimed(ctx, []stripe.ID{w.written(key, 1)[0].Stripe}); err != nil || len(found) != 1 || !strings.HasSuffix(calls, "ur") {
		t.Errorf("%d stripes are unclaimed after the calls %q: %v", len(found), calls, err)
	}
}

func TestAHealerThatIsBehindIsGivenAPackOnlyAtItsLastEntry(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	const sharers = 3 * releasedPages
	run := w.written(key, 1)[0]
	for i := range sharers {
		run.Offset, run.Sharers = uint32(100*i), sharers
		w.must(w.later(time.Duration(i)*time.Minute).GiveUp(ctx, []stripe.Extent{run}))
	}
	var given []int
	for at := (Cursor{}); ; {
		refs, next, err := w.Released(ctx, at, time.Now().Add(time.Hour), 2) // so a page has two entries
		if w.must(err); slices.Equal(next, at) {
			break
		}
		given, at = append(given, len(refs)), next
	}
	if !slices.Equal(given, []int{0, 1}) {
		t.Errorf("the calls give %v stripes", given)
	}
}

package meta

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/meta/guard"
)

// The database has no checksums, so members compare theirs. etcd's own hash locks the index and the database while it
// goes through all of them, which stops a large group for seconds. Here a stretch of keys is digested at a time, as it was at
// one revision, in reads that are no larger than a client's.
//
// A member that starts has all its keys confirmed before it serves. Its peers share that work, and none has more than two
// stretches in hand. After that it compares one stretch with one peer in each round of upkeep.
const (
	stretchKeys = 8192
	keysPerRead = 256
)

var errOutvoted = errors.New("the database differs from its peers'")

// stretch is a range of keys. An empty To is the end, and an empty From the beginning.
type stretch struct {
	From, To []byte
	Revision int64
}

// stretchFrom reads only the index.
func stretchFrom(run *run, from []byte) (stretch, error) {
	r, err := run.KV().Range(context.Background(), from, []byte{}, mvcc.RangeOptions{Limit: stretchKeys + 1, FastKeysOnly: true})
	if err != nil || len(r.KVs) <= stretchKeys {
		return stretch{From: from}, err
	}
	return stretch{From: from, To: r.KVs[stretchKeys].Key}, nil
}

// digest sums up a stretch. It also covers what the revision itself changed, so that a member which has missed or
// repeated an entry differs in every stretch.
func digest(ctx context.Context, run *run, s stretch) (uint64, error) {
	return whileOpen(run.KV(), func() (uint64, error) { return sumUp(ctx, run, s) })
}

func sumUp(ctx context.Context, run *run, s stretch) (_ uint64, err error) {
	defer func() {
		if p := recover(); p != nil { // how etcd meets a record that it cannot read
			err = fmt.Errorf("%w: %v", errOutvoted, p)
		}
	}()
	h := xxh3.New()
	var buf []byte
	// A stretch may have grown since it was chosen, but whoever asks cannot make it much longer.
	for from, n := s.From, 0; n < 2*stretchKeys; n += keysPerRead {
		r, err := run.KV().Range(ctx, from, append([]byte{}, s.To...), mvcc.RangeOptions{Limit: keysPerRead, Rev: s.Revision})
		if err != nil {
			return 0, err
		}
		for _, kv := range r.KVs {
			buf = buf[:0]
			for _, number := range []int64{kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease, int64(len(kv.Key)), int64(len(kv.Value))} {
				buf = binary.AppendVarint(buf, number)
			}
			buf = append(append(buf, kv.Key...), kv.Value...)
			h.Write(buf)
		}
		if len(r.KVs) < keysPerRead {
			break
		}
		from = append(r.KVs[keysPerRead-1].Key, 0)
	}
	at := func(revision int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()) }
	tx := run.Backend().ConcurrentReadTx()
	defer tx.RUnlock()
	_, changes := tx.UnsafeRange(schema.Key, at(s.Revision), at(s.Revision+1), 1)
	for _, change := range changes {
		h.Write(change)
	}
	return h.Sum64(), nil
}

// testimony is a peer's digest of a stretch.
type testimony struct {
	Name   string
	Digest uint64
}

// testify digests a voter's stretch. If the group has never reached its revision, the asker is wrong, and gets a
// digest that cannot equal its own.
func (m *member) testify(ctx context.Context, _ string, s stretch) (t testimony, err error) {
	_, run := m.snapshot()
	if run == nil || !run.current.Load() {
		return t, errStopped
	}
	if run.KV().Rev() < s.Revision {
		if err := run.readIndex(ctx); err != nil {
			return t, err
		}
	}
	t.Name = m.Self.Name
	t.Digest, err = digest(ctx, run, s)
	if errors.Is(err, mvcc.ErrFutureRev) {
		return t, nil
	}
	return t, err
}

type verdict int

const (
	undecided verdict = iota
	confirmed
	outvoted
)

// compareOne sets a stretch beside one peer's. That peer alone cannot outvote the member, but says that it may be so.
func (m *member) compareOne(ctx context.Context, run *run, peer string, s stretch) verdict {
	s.Revision = run.KV().Rev()
	began := time.Now()
	own, err := digest(ctx, run, s)
	if errors.Is(err, errOutvoted) {
		return outvoted
	}
	other, silent := call[testimony](ctx, m.caller, peer, "digest", askTimeout+4*time.Since(began), s)
	switch {
	case err != nil || silent != nil:
		return undecided
	case other.Digest != own:
		return outvoted
	}
	return confirmed
}

// compareAll sets a stretch beside those of all the member's peers, and names the ones that have the same.
// Unless the stretch has a revision that is still kept, it is taken as it is now.
func (m *member) compareAll(ctx context.Context, run *run, s stretch, timeout time.Duration) (_ verdict, alike []string) {
	if run.readIndex(ctx) != nil { // or its peers might have compacted its revision
		return undecided, nil
	}
	if s.Revision == 0 || s.Revision < run.KV().FirstRev() {
		s.Revision = run.KV().Rev()
	}
	began := time.Now()
	own, err := digest(ctx, run, s)
	if errors.Is(err, errOutvoted) {
		return outvoted, nil
	} else if err != nil {
		return undecided, nil
	}
	var others []uint64
	for _, t := range callAll[testimony](ctx, m.caller, "digest", timeout+4*time.Since(began), s) {
		others = append(others, t.Digest)
		if t.Digest == own {
			alike = append(alike, t.Name)
		}
	}
	switch {
	case guard.Outvoted(own, run.current.Load(), others):
		return outvoted, nil
	case len(alike) > 0 || m.seats() < 3:
		return confirmed, alike
	}
	return undecided, nil
}

// scrub asks one peer, and all of them only if that one differs.
func (m *member) scrub(ctx context.Context, run *run, s stretch) verdict {
	peers := m.peers()
	if len(peers) == 0 {
		return confirmed
	}
	v := m.compareOne(ctx, run, peers[rand.IntN(len(peers))].Name, s)
	if v == outvoted {
		v, _ = m.compareAll(ctx, run, s, askTimeout)
	}
	return v
}

// confirm returns once a peer has the same stretch. It gives errOutvoted if the member is outvoted twice running,
// as soon as the group can spare it.
func (m *member) confirm(ctx context.Context, run *run, s stretch) (alike []string, _ error) {
	w := watch{first: time.Now()}
	for strikes := 0; ; {
		switch v, alike := m.compareAll(ctx, run, s, w.timeout()); v {
		case confirmed:
			return alike, nil
		case undecided:
			strikes = 0
		case outvoted:
			strikes++
			if strikes == 2 {
				m.Log.Error("the database differs from its peers'; check this machine's disk and memory")
			}
		}
		if strikes >= 2 && (!run.current.Load() || m.spared(ctx)) {
			return nil, errOutvoted
		}
		if pace.Sleep(ctx, min(time.Duration(1+strikes)*retryPause, etcdport.ScrubEvery)) != nil {
			return nil, ctx.Err()
		}
	}
}

// verify confirms every key. All peers are asked about the first stretch, and those that agree take the others in turn.
func (m *member) verify(ctx context.Context, run *run) error {
	last, err := stretchFrom(run, nil)
	if err != nil {
		return err
	}
	peers, err := m.confirm(ctx, run, last)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	next := func() (_ stretch, err error) {
		mu.Lock()
		defer mu.Unlock()
		if len(last.To) == 0 {
			return last, io.EOF
		}
		last, err = stretchFrom(run, last.To)
		return last, err
	}
	all, ctx := errgroup.WithContext(ctx)
	for _, peer := range slices.Repeat(peers, 2) { // the peer works on one while this member works on the other
		all.Go(func() error {
			for {
				s, err := next()
				if err == nil && m.compareOne(ctx, run, peer, s) != confirmed {
					_, err = m.confirm(ctx, run, s)
				}
				if err == io.EOF {
					return nil
				} else if err != nil {
					return err
				}
			}
		})
	}
	return all.Wait()
}

// recheck is the chore of a member that the scrub has found wrong.
func (m *member) recheck(s stretch) chore {
	return func(ctx context.Context, run *run) error {
		_, err := m.confirm(ctx, run, s)
		return m.heed(ctx, run, err)
	}
}

// heed has a member that was outvoted give its database up.
func (m *member) heed(ctx context.Context, run *run, err error) error {
	if errors.Is(err, errOutvoted) {
		return m.giveUp(ctx, run)
	}
	return err
}

package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

// To replay the log is to run every transaction again, which is hardly faster than a busy cluster makes new ones. So while a
// majority serve, a ledger that has far to go clones the store of one of them, the donor.
//
// It copies a snapshot, and checks that the rows add up to the digest that a majority have confirmed. Then it copies later
// snapshots, of which it lacks only the newest tables, until little is left to replay. The result is what the ledger's own disk
// could have held a moment ago, and it starts on that as on any old disk. So the log's protocol knows nothing of clones.

const (
	cloneFolder = "cloning"

	// The rounds end with one that has taken no longer than shortRound, or no less than three quarters of the one before.
	shortRound = time.Second
	mostRounds = 16

	// Less log than this is replayed, as is less than a 32nd of the store's size. To copy a byte takes about a 100th as long.
	leastClonedBacklog = 64 << 20
)

var (
	errWantsClone = errors.New("another ledger's store is nearer than the archive's")
	errNoOffer    = errors.New("its release cannot give its store") // 0.3.0 takes the request for a fetch of no entries
)

// donors gives the ledgers whose stores may be cloned. It may ask them, and so take seconds.
type donors func() []consensus.ID

func noDonors() []consensus.ID { return nil }

// farBehind says that to clone a store is faster than to replay the archive's log after an entry.
func (l *Ledger) farBehind(survey *archive.Survey, stable uint64) bool {
	backlog, whole := survey.Backlog(stable)
	size, _ := l.store.DiskBytes() // whose error the replay meets
	kept, _ := l.config.logBounds()
	return backlog > min(kept, max(size/32, leastClonedBacklog)) || stable == 0 && !whole
}

// clone replaces the folder's log and store by a donor's store. If it is broken off, the next call goes on with the same tables.
func clone(ctx context.Context, c Config, from []consensus.ID) (failures error) {
	if err := removeScratch(c, cloneFolder); err != nil {
		return err
	}
	beside := c
	beside.Dir = c.path(cloneFolder)
	begun, _ := c.FS.List(beside.Dir) // which is usually absent
	for _, donor := range byPreference(from, c.Self, begun) {
		began := time.Now()
		c.Log.Info("copying the store of another ledger", "donor", donor)
		store, err := (&cloner{Config: beside, donor: donor, began: began}).run(ctx)
		if err == nil {
			c.Log.Info("copied the store of another ledger", "donor", donor, "took", time.Since(began))
			return inTurn(
				func() error { return c.FS.Rename(store, beside.path(StoreFolder)) },
				func() error { return c.FS.MkdirAll(beside.path(logFolder), 0o700) },
				func() error { return install(c, beside, false) },
			)
		} else if failures = errors.Join(failures, fmt.Errorf("ledger %v: %w", donor, err)); ctx.Err() != nil || lsm.Full(err) {
			break
		}
		c.Log.Warn("cannot copy the store of another ledger", "donor", donor, "error", err)
	}
	return failures
}

// byPreference puts first the donor whose tables have begun to arrive, and then one in the same site. The lowest ledger comes
// last, since it also stores the segments and the checkpoints.
func byPreference(donors []consensus.ID, self consensus.ID, begun []string) []consensus.ID {
	merit := func(id consensus.ID) int {
		if slices.ContainsFunc(begun, func(name string) bool { return strings.HasPrefix(name, id.String()+"-") }) {
			return 2
		} else if id.Site() == self.Site() {
			return 1
		}
		return 0
	}
	return slices.SortedFunc(slices.Values(donors), func(a, b consensus.ID) int {
		return cmp.Or(cmp.Compare(merit(b), merit(a)), cmp.Compare(b, a))
	})
}

// cloner copies one donor's store into a folder under its Dir.
type cloner struct {
	Config
	donor consensus.ID
	began time.Time
}

// run gives the folder, which is durable.
func (c *cloner) run(ctx context.Context) (dir string, _ error) {
	defer c.release(ctx)
	var before time.Duration
	for round := 1; ; round++ {
		answer, err := c.ask(ctx, cloneRequest{Another: true})
		if err == nil && answer.Offer == nil {
			err = errNoOffer
		}
		if err != nil && round > 1 && ctx.Err() == nil {
			c.Log.Warn("going on from the last snapshot, since the donor gives no later one", "error", err)
			return dir, nil
		} else if err != nil {
			return "", err
		}
		// Only the first snapshot of each of the donor's boots has every row verified. That takes as long as the whole copy, and
		// so would leave as much to replay. Later tables are only compared with their checksums.
		folder := fmt.Sprintf("%v-%016x", c.donor, answer.Offer.Boot)
		first, began := c.path(folder) != dir, time.Now()
		dir = c.path(folder)
		if err := removeExcept(c.FS, c.Dir, func(name string) bool { return name == folder }); err != nil {
			return "", err
		}
		fetched, err := c.copySnapshot(ctx, answer.Offer, dir, first)
		if err != nil {
			return "", err
		}
		took := time.Since(began)
		c.Log.Info("copied a snapshot", "round", round, "bytes", fetched, "took", took, "end", answer.Offer.Holds.At)
		if took <= shortRound || !first && took >= before/4*3 || round == mostRounds {
			return dir, nil
		}
		before = took
	}
}

func (c *cloner) copySnapshot(ctx context.Context, o *offer, dir string, verify bool) (fetched int64, _ error) {
	m, err := newMirror(ctx, c.FS, dir, o.Files, func(ctx context.Context, file string, offset int64) ([]byte, error) {
		answer, err := c.ask(ctx, cloneRequest{Read: &chunk{o.ID, file, offset}})
		return answer.Chunk, err
	})
	if err != nil {
		return 0, err
	}
	verifiers := 0
	if verify { // some wait for their tables, while the others keep the processors busy
		verifiers = runtime.GOMAXPROCS(0) + 2*chunksAtOnce
	}
	holds, err := kv.ReadSnapshot(ctx, m, dir, c.Log, verifiers)
	if err == nil && holds != o.Holds {
		err = fmt.Errorf("%w: the copy has %+v, and the snapshot had %+v", kv.ErrDamaged, holds, o.Holds)
	}
	return m.finish(err)
}

// ask outwaits a donor's silence, or its refusal of a snapshot, for a quarter of the time that has been spent on that donor.
// Another's tables are all different, so to turn to it is to begin again.
func (c *cloner) ask(ctx context.Context, request cloneRequest) (cloneAnswer, error) {
	for giveUp := (time.Time{}); ; {
		answer, err := c.askOnce(ctx, request)
		if err == nil && answer.Refusal == "" {
			return answer, nil
		} else if giveUp.IsZero() {
			giveUp = time.Now().Add(min(time.Since(c.began)/4, snapshotIdle))
		}
		lapsed := err == nil && request.Read != nil
		if lapsed || time.Until(giveUp) < rejoinEvery || pace.Sleep(ctx, rejoinEvery) != nil {
			return answer, cmp.Or(err, errors.New(answer.Refusal))
		}
	}
}

func (c *cloner) askOnce(ctx context.Context, request cloneRequest) (cloneAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchPatience)
	defer cancel()
	request.Asker = c.Self
	var answer fetchAnswer
	encoded, err := c.Peers.Fetch(ctx, c.donor, format.EncodeFile(fetchRequest{Fetch: consensus.Fetch{To: c.donor}, Key: c.keyID(), Clone: &request}))
	if err == nil {
		err = format.DecodeFile(encoded, &answer)
	}
	return answer.Clone, err
}

func (c *cloner) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, trustAfter)
	defer cancel()
	_, _ = c.askOnce(ctx, cloneRequest{}) // or else the snapshot lapses
}

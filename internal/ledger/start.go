package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
	"github.com/regrow-archive/regrow/internal/ledger/wal"
)

const (
	// trustAfter is how long the ledgers get to recover from each other. Nothing is lost if it is cut short.
	trustAfter  = 2 * time.Second
	rejoinEvery = 500 * time.Millisecond
)

var (
	// ErrNoLog keeps empty ledgers from answering that a cluster which has been used holds nothing.
	ErrNoLog = errors.New("the cluster is not new, but its nodes hold no log of the catalog; " +
		"if the catalog was in etcd until now, run `regrow migrate`")

	errBehind   = errors.New("the archive has entries that this ledger cannot get from the others")
	errUnusable = errors.New("this ledger's folder cannot be used")
)

// Start is Open for a ledger with an archive, whose folder may be empty, old, damaged or of a history that was lost. It
// first gives the folder all that the archive has. It may be broken off at any point, and after an error may be tried again.
func Start(ctx context.Context, config Config) (*Ledger, error) {
	donors := sync.OnceValue(func() []consensus.ID { return findDonors(ctx, config) })
	l, reason := start(ctx, config, donors)
	if !errors.Is(reason, errWantsClone) {
		return l, reason
	}
	err := clone(ctx, config, donors())
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if kept := config.FS.RemoveAll(config.path(cloneFolder)); kept != nil {
		return nil, kept
	} else if lsm.Full(err) && errors.Is(reason, errUnusable) && othersServe(ctx, config) {
		return nil, makeRoom(config, false, err)
	} else if err != nil {
		config.Log.Warn("going by the archive, since no other ledger's store could be copied", "error", err)
	}
	return start(ctx, config, noDonors) // with a new survey, since hours may have passed
}

// start gives errWantsClone if the folder is best replaced by a donor's store.
func start(ctx context.Context, config Config, donors donors) (*Ledger, error) {
	condemned, err := isThere(config, condemnedFile)
	if err != nil {
		return nil, err
	}
	survey, err := config.Archive.Remains(ctx)
	if err == nil {
		if unproven := survey.Unproven(); unproven != nil && survey.Doubt == nil && survey.Begun() && !config.Consent {
			survey.Doubt = fmt.Errorf("it cannot be sure where the log ends, because %w; %s", unproven, archive.AskConsent)
		}
		if err = prepare(ctx, config, survey, condemned, donors); errors.Is(err, errWantsClone) {
			return nil, err
		}
	}
	claimed := config.firstEpoch()
	if survey != nil {
		claimed = claimed.Reaching(survey.Claimed)
	}
	// The others are asked in any case, since that has them mend the archive.
	if usable := !condemned && !damaged(err) && !errors.Is(err, consensus.ErrDiverged); err != nil && othersStandIn(ctx, config, survey) && usable {
		config.Log.Warn("joining the other ledgers without the archive", "reason", err)
		survey, err = new(archive.Survey), nil
	}
	if survey != nil && archive.Lost(err) {
		return nil, fmt.Errorf("%w; %s", err, archive.Remedy)
	} else if err != nil {
		return nil, err
	}
	if err := config.FS.RemoveAll(config.path(cloneFolder)); err != nil {
		return nil, err
	}
	l, err := Open(config)
	if err != nil {
		return nil, err
	}
	l.machine.Heed(claimed)
	if config.Consent {
		l.machine.Heed(survey.MayBeClaimed())
	}
	l.heeded.Store(uint64(max(claimed, config.Heeded)))
	// What it has trimmed was safe then. If the archive has lost that, a checkpoint falls due.
	stored, err := l.log.Position(max(survey.Durable, l.log.Trimmed()))
	if err == nil {
		l.archiver = newArchiver(config.Self, l.store.Applied().Position, stored)
		l.archiver.checkpointing = config.Archive.Checkpointing
		l.tidying.anchor = survey.Durable
		l.expected.at, l.expected.digest = survey.End(), survey.Digest
		err = l.recall(stored.Index)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func prepare(ctx context.Context, c Config, survey *archive.Survey, condemned bool, donors donors) error {
	if survey.Doubt != nil && othersServe(ctx, c) {
		survey.Doubt = nil // they have the rest
	}
	unusable := errUnusable
	if !condemned {
		unusable = catchUp(ctx, c, survey, false, donors)
	}
	if !errors.Is(unusable, errUnusable) || ctx.Err() != nil {
		return unusable
	}
	differs := errors.Is(unusable, consensus.ErrDiverged) // which may be the archive's fault, and only a load shows that
	if !differs && len(donors()) > 0 {
		return fmt.Errorf("%w: %w", errWantsClone, unusable)
	}
	c.Log.Warn("loading the catalog from the archive", "reason", unusable, "end", survey.End())
	if err := replace(ctx, c, survey, differs); differs && survey.ForgetFork(err) {
		c.Log.Warn("keeping this ledger's history, since the archive has two from before format 3", "reason", err)
	} else if err != nil {
		return fmt.Errorf("%w (%w)", err, unusable)
	}
	return nil
}

// Mendable says, of the error that Run has given, whether Start can put it right. Call it once the ledger is closed.
func Mendable(config Config, err error) bool {
	if damaged(err) || errors.Is(err, ErrStoreDiffers) {
		return condemn(config, !damaged(err)) == nil
	}
	return errors.Is(err, errBehind) || errors.Is(err, consensus.ErrDiverged)
}

func damaged(err error) bool {
	return errors.Is(err, kv.ErrDamaged) || errors.Is(err, wal.ErrDamaged) || pebble.IsCorruptionError(err)
}

// catchUp adds to the folder's log what it lacks of the archive's. The error is errUnusable if only replace can help.
func catchUp(ctx context.Context, c Config, survey *archive.Survey, replaced bool, donors donors) (err error) {
	l, err := Open(c)
	var refusal syscall.Errno
	if errors.As(err, &refusal) && refusal != syscall.ENOENT && !damaged(err) { // as when the disk is full, or another process has it
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", errUnusable, err)
	}
	defer func() {
		if err = errors.Join(err, l.Close()); damaged(err) || errors.Is(err, consensus.ErrDiverged) {
			err = fmt.Errorf("%w: %w", errUnusable, err)
		}
	}()
	saved, err := l.log.Resume(l.store.Applied())
	if err != nil {
		return err
	}
	survey.Heed(l.log, l.log.Generation())
	switch empty := l.log.End().Index == 0; {
	case stopsShort(l.log, survey):
		return survey.Doubt
	case empty && !survey.Begun() && !survey.NewCluster:
		return ErrNoLog
	case empty && survey.Checkpointed() > 0 && !replaced:
		return fmt.Errorf("%w: it is empty", errUnusable)
	}
	if err := sameRoot(l.log, saved.Stable.Index, survey); err != nil {
		return err
	}
	log := appender{l.log, saved}
	if i := slices.IndexFunc(saved.Unstable, func(e consensus.Entry) bool { return e.Position == survey.Anchor }); i >= 0 {
		if err := log.add(saved.Unstable[:i+1]); err != nil { // which needs no segment, and so minds no gap
			return err
		}
	}
	if log.Stable.Index < survey.Anchor.Index {
		clones := l.farBehind(survey, log.Stable.Index) && len(donors()) > 0
		err := survey.Replay(ctx, log.Stable.Position, func(entries []consensus.Entry) error {
			if clones { // only now that the archive goes on from this log, since a store that differs must be set aside
				return errWantsClone
			}
			return l.replay(ctx, &log, entries)
		})
		if errors.Is(err, archive.ErrGap) && clones && log.Stable.Index == 0 {
			return errWantsClone
		} else if errors.Is(err, archive.ErrGap) && log.Stable.Index < survey.Checkpointed() && !replaced {
			return fmt.Errorf("%w: %w", errUnusable, err)
		} else if err != nil {
			return err
		}
	}
	lacking, err := lacks(l.log, log.Stable.Index, survey)
	if err != nil || len(lacking) == 0 {
		return err
	}
	return log.add(lacking)
}

// stopsShort says that the archive's end is in doubt, and that a log cannot make up for that. If most of the ledgers have
// kept their disks, one of them has each entry that was acknowledged.
func stopsShort(log *wal.Log, survey *archive.Survey) bool {
	end := log.End().Index
	return survey.Doubt != nil && (end == 0 || survey.Reach > max(end, survey.End().Index))
}

// sameRoot fails if a backup or an accepted loss has superseded a log, which is stable up to an index.
func sameRoot(log *wal.Log, stable uint64, survey *archive.Survey) error {
	if stable == 0 || log.Root() == survey.Of.Root {
		return nil
	}
	return fmt.Errorf("%w: the archive has begun anew, and is at %v", consensus.ErrDiverged, survey.End())
}

// lacks gives the entries of the tail that are not stable in a log which is so up to an index. The error is
// consensus.ErrDiverged if that log is of a history that has lost.
func lacks(log *wal.Log, stable uint64, survey *archive.Survey) ([]consensus.Entry, error) {
	differs := func(p consensus.Position) (bool, error) {
		if p.Index > stable {
			return false, nil
		} else if first := log.Trimmed(); p.Index < first { // along one history, epochs never fall
			own, err := log.Position(first)
			return own.Epoch < p.Epoch, err
		}
		own, err := log.Position(p.Index)
		return own != p, err
	}
	if err := sameRoot(log, stable, survey); err != nil {
		return nil, err
	}
	lost, err := differs(survey.Anchor)
	if known := min(stable, survey.End().Index); !lost && err == nil && known > survey.Anchor.Index {
		// In generation zero, neither history has acknowledged anything since such a fork. The later one is kept, as the ledgers would choose.
		var forked bool
		forked, err = differs(survey.Tail[known-survey.Anchor.Index-1].Position)
		if forked && !survey.Of.Epoch.IsGeneration() && !log.End().Before(survey.End()) {
			return nil, err
		}
		lost = forked
	}
	if err == nil && lost {
		err = fmt.Errorf("%w: the archive has %v, and this ledger another history", consensus.ErrDiverged, survey.End())
	}
	if err != nil || stable >= survey.End().Index {
		return nil, err
	}
	return survey.Tail[max(stable, survey.Anchor.Index)-survey.Anchor.Index:], nil
}

// hasAll is nil if all that the archive has is stable in a log. The error is errBehind, or that of lacks.
func hasAll(log *wal.Log, stable uint64, survey *archive.Survey) error {
	lacking, err := lacks(log, stable, survey)
	if err == nil && (len(lacking) > 0 || stable < survey.Anchor.Index) {
		return errBehind
	}
	return err
}

// appender adds stable entries to a log that no machine has yet.
type appender struct {
	log *wal.Log
	consensus.Saved
}

// add keeps the unstable entries that agree, and those after them: the ledger has vouched for those.
func (a *appender) add(entries []consensus.Entry) error {
	out := consensus.Output{Sync: true}
	for _, e := range entries {
		if len(a.Unstable) > 0 && a.Unstable[0].Position == e.Position {
			a.Unstable = a.Unstable[1:]
		} else {
			a.Unstable, out.Entries = nil, append(out.Entries, e)
		}
		a.Stable, a.Promised = a.Stable.With(e), max(a.Promised, e.Epoch)
	}
	out.Stable, out.Promised = a.Stable, a.Promised
	return a.log.Save(out)
}

// survey finds what the archive has, unless this ledger's log has superseded that.
func (l *Ledger) survey(ctx context.Context) (*archive.Survey, error) {
	survey, err := l.config.Archive.Remains(ctx)
	if err == nil {
		survey.Heed(l.log, l.log.Generation())
	}
	return survey, err
}

// rejoin does for a ledger what the others cannot. If they have dropped the entries that it needs, it ends, to be started from
// the archive. If too few are left to show that its disk is not an old one, it goes by the archive: whatever else it may have
// forgotten was never acknowledged.
func (l *Ledger) rejoin(ctx context.Context) error {
	for fine := time.Now(); pace.Sleep(ctx, rejoinEvery) == nil; {
		if l.disputed.Swap(false) { // the peer finds out for itself
			if survey, err := l.survey(ctx); err == nil {
				if _, err := lacks(l.log, l.consensus.Load().Stable.Index, survey); err != nil {
					return err
				}
			}
		}
		status := l.consensus.Load()
		voters := status.Members.Voters
		unsure := status.Recovering && !status.Connected && 2*l.archiver.hears(voters) > len(voters)
		if !unsure && !status.Stranded {
			fine = time.Now()
		}
		if time.Since(fine) < trustAfter {
			continue
		} else if status.Stranded {
			return errBehind
		}
		survey, err := l.survey(ctx) // again, since entries from before the start may have been stored since
		if err != nil || stopsShort(l.log, survey) {
			continue
		}
		if err := hasAll(l.log, l.consensus.Load().Stable.Index, survey); err != nil {
			return err
		}
		l.config.Log.Info("going on without some ledgers, since this one has all that the archive does", "end", survey.End())
		l.tell(ctx, func(d *driver) { d.machine.Heed(survey.Claimed) })
		if err := l.Trust(ctx); err != nil {
			return err
		}
		fine = time.Now()
	}
	return nil
}

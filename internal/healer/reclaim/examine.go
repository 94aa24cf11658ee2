package reclaim

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A status has time for a few hundred reprieved stripes, and there may be millions. So the healer has gateways examine every
// one, and reports those that are not harmless in a list of their own.

const (
	examinedAtOnce = 8
	examineLimit   = 20 * time.Minute
	examiningSites = 2 // since the thief may have a gateway

	roundsPerGrace, longestRest = 64, time.Minute
	// A suspect becomes harmless if its client sends the same bytes again.
	retrialsPerGrace = 8
)

type examiner struct {
	*Reclaimer
	ask             func(context.Context, *topology.Process, *protocol.QuarantinedStripe) (*protocol.Examination, error)
	rested, retried time.Time
}

func (r *Reclaimer) newExaminer() *examiner {
	ask := func(ctx context.Context, gateway *topology.Process, s *protocol.QuarantinedStripe) (*protocol.Examination, error) {
		ctx, cancel := context.WithTimeout(ctx, examineLimit)
		defer cancel()
		if r.Reprieves.released(s.Ref) && r.Cluster().Edition.ClusterFormat() >= release.ThirdFormat {
			return protocol.ExamineReleased.Call(ctx, r.Client, wire.Control, gateway, s)
		}
		return protocol.Examine.Call(ctx, r.Client, wire.Control, gateway, s)
	}
	return &examiner{Reclaimer: r, ask: ask}
}

// round asks about all that have no finding, and now and then about the suspects too.
func (e *examiner) round(ctx context.Context) error {
	grace := e.Cluster().Timing.Grace
	if time.Since(e.rested) < min(grace/roundsPerGrace, longestRest) {
		return nil
	}
	defer func() { e.rested = time.Now() }()
	upTo := protocol.Unexamined
	if time.Since(e.retried) >= grace/retrialsPerGrace {
		upTo, e.retried = protocol.Unexplained, time.Now()
	}
	var all errgroup.Group
	all.SetLimit(examinedAtOnce)
	failed := new(sync.Map)
	for _, s := range e.Reprieves.toExamine(upTo) {
		all.Go(func() error {
			found, err := e.examine(ctx, s, failed)
			e.Reprieves.examined(s.Ref, found)
			return err
		})
	}
	return all.Wait()
}

// examine gives the graver of two sites' findings. Every healer begins with the same gateways, so that those read a stripe only once.
// failed has the times at which gateways last failed. Those are left alone for a while, or a silent site would hold up every stripe.
func (e *examiner) examine(ctx context.Context, s protocol.QuarantinedStripe, failed *sync.Map) (protocol.Examination, error) {
	var all protocol.Examination
	var failures error
	sites, pick, answers := e.Cluster().LiveSites(), s.Ref.ID.Hash(), 0
	for _, site := range rotated(sites, pick) {
		for _, gateway := range rotated(site.Gateways, pick>>32) {
			if at, has := failed.Load(gateway.Name); has && time.Since(at.(time.Time)) < examineLimit {
				continue
			}
			found, err := e.ask(ctx, gateway, &s)
			if err != nil {
				failures = errors.Join(failures, err)
				if !errors.As(err, new(*wire.RemoteError)) {
					failed.Store(gateway.Name, time.Now())
				}
				continue
			}
			if writeOnce, _ := e.writeOnceBuckets(); slices.ContainsFunc(found.Lapsed, writeOnce.Has) {
				found.Finding = protocol.Unexplained
			}
			if found.Finding != protocol.Unexamined {
				all.Finding, all.Copies = max(all.Finding, min(found.Finding, protocol.Unexplained)), append(all.Copies, found.Copies...)
				answers++
			}
			break
		}
		if answers == examiningSites {
			return all, nil
		}
	}
	return protocol.Examination{}, failures
}

func rotated[T any](all []T, by uint64) []T {
	first := by % uint64(max(len(all), 1))
	return slices.Concat(all[first:], all[:first])
}

// toExamine gives those that are not harmless, and no worse than this. They are in the same order in every site.
func (r *Reprieves) toExamine(upTo protocol.Finding) (some []protocol.QuarantinedStripe) {
	r.mu.Lock()
	for ref := range r.uncleared {
		if s := r.stripes[ref]; s.finding <= upTo {
			some = append(some, protocol.QuarantinedStripe{Ref: ref, Length: s.length})
		}
	}
	r.mu.Unlock()
	slices.SortFunc(some, func(a, b protocol.QuarantinedStripe) int { return a.Ref.ID.Compare(b.Ref.ID) })
	return some
}

// released says that there is more against a stripe than silence.
func (r *Reprieves) released(ref stripe.Ref) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, begun := r.stripes[ref]
	return begun && !s.silent
}

// harmless says that a stripe only waits for the end of its reprieve.
func (r *Reprieves) harmless(ref stripe.Ref) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stripes[ref].finding == protocol.Harmless
}

// examined notes a finding. A copy that is itself to be erased excuses nothing, or two stripes could go on each other's account.
func (r *Reprieves) examined(ref stripe.Ref, found protocol.Examination) {
	r.mu.Lock()
	defer r.mu.Unlock()
	reprieved := func(ref stripe.Ref) bool {
		_, begun := r.stripes[ref]
		return begun
	}
	void := found.Finding == protocol.Unexamined || found.Finding == protocol.Harmless && slices.ContainsFunc(found.Copies, reprieved)
	if s := r.stripes[ref]; reprieved(ref) && !void {
		r.newSuspects = r.newSuspects || found.Finding > max(s.finding, protocol.Harmless)
		s.finding = found.Finding
		r.set(ref, s)
	}
}

// showSuspects keeps the report's list of suspects. A full one stays for a while, since a status reads the labels of each new one.
func (r *Reclaimer) showSuspects() {
	r.mu.Lock()
	shown, stale := r.shown, time.Since(r.shownAt) > sampleEvery
	r.mu.Unlock()
	shown = r.Reprieves.show(shown, stale)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shown = shown
	if stale {
		r.shownAt = time.Now()
	}
}

// show drops from a list what is no longer a suspect, or everything if it is to be made anew, and fills it up. Each of the two
// findings has half of it, so that aborted uploads cannot crowd out a theft. Those that were never shown come first.
func (r *Reprieves) show(last []protocol.QuarantinedStripe, anew bool) (next []protocol.QuarantinedStripe) {
	r.mu.Lock()
	defer r.mu.Unlock()
	listed, count := make(map[stripe.Ref]bool), make(map[protocol.Finding]int)
	add := func(ref stripe.Ref) {
		s := r.stripes[ref]
		if s.finding <= protocol.Harmless || listed[ref] || count[s.finding] == protocol.MostQuarantinedReported/2 {
			return
		}
		listed[ref], count[s.finding] = true, count[s.finding]+1
		next = append(next, protocol.QuarantinedStripe{Ref: ref, Length: s.length})
		if !s.shown {
			s.since, s.shown = r.led, true
			r.stripes[ref] = s
		}
	}
	if !anew {
		for _, s := range last {
			add(s.Ref)
		}
	}
	if !anew && !r.newSuspects {
		return next
	}
	r.newSuspects = false
	for _, shown := range []bool{false, true} {
		for ref := range r.uncleared {
			if r.stripes[ref].shown == shown {
				add(ref)
			}
		}
	}
	return next
}

package reclaim

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A status has time for a few hundred reprieved stripes, and there may be millions. So the healer has gateways examine every
// one, and reports those that are not harmless in a list of their own.

const (
	examinedAtOnce = 32 // batches
	examineLimit   = 20 * time.Minute
	examiningSites = 2 // since the thief may have a gateway

	// A batch has stripes that were written within one window, since most of those have gone into the same pack.
	batchWindow = 10 * time.Second
	batchBytes  = 8 << 20 // of one fragment of each

	roundsPerGrace, longestRest = 64, time.Minute
	// A suspect becomes harmless if its client sends the same bytes again.
	retrialsPerGrace = 8
)

type examiner struct {
	*Reclaimer
	ask             func(context.Context, *topology.Process, *protocol.ExamineRequest) ([]protocol.Examination, error)
	rested, retried time.Time
}

func (r *Reclaimer) newExaminer() *examiner {
	ask := func(ctx context.Context, gateway *topology.Process, q *protocol.ExamineRequest) ([]protocol.Examination, error) {
		ctx, cancel := context.WithTimeout(ctx, examineLimit)
		defer cancel()
		found, err := protocol.ExamineAll.Call(ctx, r.Client, wire.Control, gateway, q)
		if err != nil {
			return nil, err
		}
		return *found, nil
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
	e.explainFreed(ctx, e.Reprieves.toExamine(upTo, false))
	var all errgroup.Group
	all.SetLimit(examinedAtOnce)
	failed := new(sync.Map)
	for _, released := range []bool{true, false} {
		for _, batch := range batches(e.Reprieves.toExamine(upTo, released), protocol.MostExamined) {
			all.Go(func() error {
				found, err := e.examine(ctx, protocol.ExamineRequest{Stripes: batch, Released: released}, failed)
				for ref, f := range found {
					e.Reprieves.examined(ref, f)
				}
				return err
			})
		}
	}
	return all.Wait()
}

// explainFreed takes two other sites' freeing of a stripe for the record that released it. This site may have been away for longer
// than the log remembers.
func (r *Reclaimer) explainFreed(ctx context.Context, silent []protocol.QuarantinedStripe) {
	byVolume := make(map[volume.ID][]quarantinedStripe)
	for _, s := range silent {
		byVolume[s.Ref.Volume] = append(byVolume[s.Ref.Volume], quarantinedStripe{ID: s.Ref.ID, Length: s.Length})
	}
	var asking errgroup.Group
	asking.SetLimit(listsAtOnce)
	for _, id := range slices.Sorted(maps.Keys(byVolume)) {
		asking.Go(func() error {
			freed := r.freedElsewhere(ctx, id, byVolume[id])
			for _, s := range byVolume[id] {
				if freed[s.ID] {
					r.Reprieves.explain(stripe.Ref{ID: s.ID, Volume: id}, byRecord)
				}
			}
			return nil
		})
	}
	_ = asking.Wait()
}

func windowOf(s protocol.QuarantinedStripe) uint64 {
	return uint64(s.Ref.ID.Blob().Time().UnixMilli() / batchWindow.Milliseconds())
}

func batches(stripes []protocol.QuarantinedStripe, most int) (all [][]protocol.QuarantinedStripe) {
	for len(stripes) > 0 {
		n := 1
		for size := int64(stripes[0].Length); n < min(most, len(stripes)) && windowOf(stripes[n]) == windowOf(stripes[0]); n++ {
			if size += int64(stripes[n].Length); size > batchBytes {
				break
			}
		}
		all, stripes = append(all, stripes[:n]), stripes[n:]
	}
	return all
}

// examine gives the graver of two sites' findings, for the stripes that have two. Every healer begins with the same gateways, so that
// those read a stripe only once. failed has the times at which gateways last failed. Those are left alone for a while, or a silent site
// would hold up every stripe.
func (e *examiner) examine(ctx context.Context, q protocol.ExamineRequest, failed *sync.Map) (map[stripe.Ref]protocol.Examination, error) {
	all, answers := make(map[stripe.Ref]protocol.Examination), make(map[stripe.Ref]int)
	var failures error
	pick := xxh3.Hash(binary.BigEndian.AppendUint64(nil, windowOf(q.Stripes[0])))
	for _, site := range rotated(e.Cluster().LiveSites(), pick) {
		for _, gateway := range rotated(site.Gateways, pick>>32) {
			if at, has := failed.Load(gateway.Name); has && time.Since(at.(time.Time)) < examineLimit {
				continue
			}
			findings, err := e.ask(ctx, gateway, &q)
			if err != nil {
				failures = errors.Join(failures, err)
				if !errors.As(err, new(*wire.RemoteError)) {
					failed.Store(gateway.Name, time.Now())
				}
				continue
			}
			writeOnce, _ := e.writeOnceBuckets()
			for i, found := range findings[:min(len(findings), len(q.Stripes))] {
				if slices.ContainsFunc(found.Lapsed, writeOnce.Has) {
					found.Finding = protocol.Unexplained
				}
				if ref := q.Stripes[i].Ref; found.Finding != protocol.Unexamined {
					graver := max(all[ref].Finding, min(found.Finding, protocol.Unexplained))
					all[ref] = protocol.Examination{Finding: graver, Copies: append(all[ref].Copies, found.Copies...)}
					answers[ref]++
				}
			}
			break
		}
		q.Stripes = slices.DeleteFunc(slices.Clone(q.Stripes), func(s protocol.QuarantinedStripe) bool { return answers[s.Ref] == examiningSites })
		if len(q.Stripes) == 0 {
			return all, nil
		}
	}
	for _, s := range q.Stripes {
		delete(all, s.Ref)
	}
	return all, failures
}

func rotated[T any](all []T, by uint64) []T {
	first := by % uint64(max(len(all), 1))
	return slices.Concat(all[first:], all[:first])
}

// toExamine gives those that are not harmless, and no worse than this, with or without more against them than silence.
// They are in the same order in every site.
func (r *Reprieves) toExamine(upTo protocol.Finding, released bool) (some []protocol.QuarantinedStripe) {
	r.mu.Lock()
	for ref, s := range r.shelf.uncleared {
		if s.finding <= upTo && s.silent != released {
			some = append(some, protocol.QuarantinedStripe{Ref: ref, Length: s.length})
		}
	}
	r.mu.Unlock()
	slices.SortFunc(some, func(a, b protocol.QuarantinedStripe) int { return a.Ref.ID.Compare(b.Ref.ID) })
	return some
}

// harmless says that a stripe only waits for the end of its reprieve.
func (r *Reprieves) harmless(ref stripe.Ref) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, _ := r.shelf.get(ref)
	return s.finding == protocol.Harmless
}

// examined notes a finding. A copy that is itself to be erased excuses nothing, or two stripes could go on each other's account.
func (r *Reprieves) examined(ref stripe.Ref, found protocol.Examination) {
	r.mu.Lock()
	defer r.mu.Unlock()
	reprieved := func(ref stripe.Ref) bool {
		_, begun := r.shelf.get(ref)
		return begun
	}
	void := found.Finding == protocol.Unexamined || found.Finding == protocol.Harmless && slices.ContainsFunc(found.Copies, reprieved)
	if s, begun := r.shelf.get(ref); begun && !void && s.finding != found.Finding {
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
		s := r.shelf.uncleared[ref]
		if s.finding <= protocol.Harmless || listed[ref] || count[s.finding] == protocol.MostQuarantinedReported/2 {
			return
		}
		listed[ref], count[s.finding] = true, count[s.finding]+1
		next = append(next, protocol.QuarantinedStripe{Ref: ref, Length: s.length})
		if !s.shown {
			s.since, s.shown = r.led, true
			r.set(ref, s)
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
		for ref, s := range r.shelf.uncleared {
			if s.shown == shown {
				add(ref)
			}
		}
	}
	return next
}

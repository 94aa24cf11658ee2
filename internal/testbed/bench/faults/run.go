// Package faults breaks a lab while clients use it, and holds what they saw against docs/promises.md.
//
// It is written from the documents, and knows the cluster through S3, status, the link meter and its disks.
// The seed decides the faults and the requests, but not how the processes interleave, so a run keeps its record.
//
// A run has these steps:
//
//  1. Store some data, destroy one node, and meter its repair.
//  2. Start the clients. In each round, apply faults that stay within the tolerances together, demand that reads and
//     writes go on, undo the faults, and wait until the cluster has healed. The last rounds are of disks that
//     hang, fail, slow down or have bad sectors, and of faults for etcd leaders.
//  3. Leave two sites one node short of a stripe, and demand that every write is refused.
//  4. Read every key with a site and two more nodes gone.
//  5. Once the status is healthy again, look for every fragment on the disks.
//  6. Judge the record.
//
// Copies, merges and failures in part are asked for separately, and have their own random streams, so that a seed keeps its faults.
//
// Beyond the tolerances it starts whole etcd groups on old copies and restores them. Then it has only the rounds,
// a last reading, and the judgement.
//
// Its time limits only catch a cluster that is stuck.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

const (
	servePatience = time.Minute
	healPatience  = 3 * time.Minute
	bucket        = "faults"
	finalBucket   = "faults-write-once"
)

// Options describes a run.
type Options struct {
	Seed      uint64
	Profile   string
	Extra     int // local parities beyond the usual
	Rounds    int
	Ailing    int           // more rounds, of failing disks and etcd leaders; none if Beyond
	Partial   int           // more rounds, of failures in part, and two such faults at the start; none if Beyond
	Copies    bool          // the clients copy objects too
	Merge     bool          // after each round, restore into the sound catalog; not if Beyond
	Rate      float64       // requests a second
	Rest      time.Duration // between healing and the next round
	Beyond    bool
	TinySteps bool // as in lab.Options
	Dir       string
	Step      func(name string) // is told of each step as it begins
}

// Report is the outcome of a run. The JSON names are a public interface.
type Report struct {
	Seed         uint64         `json:"seed"`
	Profile      string         `json:"profile"`
	Beyond       bool           `json:"beyond"`
	Seconds      float64        `json:"seconds"`
	Faults       int            `json:"faults"`
	FaultsByKind map[string]int `json:"faults_by_kind"`
	Requests     int            `json:"requests"`
	Errors       int            `json:"errors"` // with torn uploads, and timeouts at dead gateways
	Acknowledged int            `json:"acknowledged_writes"`
	Keys         int            `json:"keys"`
	Fragments    int            `json:"fragments_checked"`      // on the disks, at the end
	CrossSite    float64        `json:"cross_site_per_rebuilt"` // on the meter, for the first node
	LongestHeal  float64        `json:"longest_heal_seconds"`
	FenceSeconds float64        `json:"fence_seconds,omitempty"` // from starting etcd on old copies until the status says so
	Breaches     []Breach       `json:"breaches"`
}

type run struct {
	Options
	rand      *rand.Rand
	processes []lab.Process
	inject    *injector
	admin     *admin.Client
	history   *history
	work      *workload

	mu     sync.Mutex
	report Report
	rotten []lab.Process // nodes that may have rot that they do not know of
}

// errStuck ends a run early, after its breach was recorded.
var errStuck = errors.New("stuck")

// Run starts a lab in an empty folder, and leaves it stopped, with the record in history.jsonl.
// An error means that the run could not be made. A broken promise is in the report.
func Run(ctx context.Context, o Options) (_ *Report, err error) {
	if entries, _ := os.ReadDir(o.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty; name another folder", o.Dir)
	}
	r := &run{Options: o, rand: rand.New(rand.NewPCG(o.Seed, 2)), history: &history{began: time.Now()}}
	r.report = Report{Seed: o.Seed, Profile: o.Profile, Beyond: o.Beyond, FaultsByKind: map[string]int{}}
	r.step("starting a lab")
	l, err := lab.Up(ctx, o.lab())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, l.Down(), r.history.save(filepath.Join(o.Dir, "history.jsonl"))) }()
	if err := r.connect(ctx, l); err != nil {
		return nil, err
	}
	defer r.admin.Close()
	if err := r.steps(ctx); ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil && !errors.Is(err, errStuck) {
		return nil, err
	}
	r.step("judging the record")
	r.findCrashes()
	return r.conclude(), nil
}

// lab has short timers, so that space is freed and disks are scrubbed many times in a run.
func (o Options) lab() lab.Options {
	l := lab.Defaults()
	l.Dir, l.Profile, l.NodeCapacity = o.Dir, o.Profile, nodeCapacity
	l.TinySteps = o.TinySteps
	l.LocalParities, l.NodesPerSite = l.LocalParities+o.Extra, l.NodesPerSite+o.Extra // so that as many may be lost
	l.Metrics = true                                                                  // which gives each node a line of its own in the cluster file
	l.GracePeriod = 2 * time.Second
	l.ReclaimAfter, l.AbandonAfter, l.AuditEvery, l.ScrubRate = 2*time.Second, 15*time.Second, 15*time.Second, 4e6
	l.PackAfter = 3 * time.Second
	r := rand.New(rand.NewPCG(o.Seed, 3))
	l.CatalogGroups = oneOf(r, 1, 1, 2)
	if r.IntN(2) == 0 {
		l.Cache = 32 << 20
	}
	return l
}

func (r *run) connect(ctx context.Context, l *lab.Lab) error {
	info, err := l.Info()
	if err != nil {
		return err
	}
	r.processes, r.inject, r.work = info.Processes, &injector{lab: l}, &workload{history: r.history, copies: r.Copies}
	creds := load.Credentials{AccessKey: info.AccessKey, SecretKey: info.SecretKey, Region: info.Region}
	versions := &ledger{seed: r.Seed, keys: map[string][]content{}}
	for _, g := range info.Gateways {
		r.work.clients = append(r.work.clients, &client{
			g, load.NewClient(g.URL, bucket, creds), load.NewClient(g.URL, finalBucket, creds), versions, r.history,
		})
	}
	if err := r.work.clients[0].s3.CreateBucket(ctx); err != nil {
		return err
	}
	if r.admin, err = admin.OpenOffline(l.PKI()); err != nil {
		return err
	}
	return r.admin.WithCatalog(ctx, func(c *catalog.Catalog) error { return c.CreateBucket(ctx, finalBucket, true) })
}

func (r *run) step(format string, args ...any) {
	r.history.note(format, args...)
	r.Step(fmt.Sprintf(format, args...))
}

func (r *run) breach(check, what string, evidence ...string) {
	r.history.note("breach of %q: %s", check, what)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Breaches = append(r.report.Breaches, Breach{check, what, evidence})
}

// pausePacking keeps packing's bytes off the links until repair's have been metered.
func (r *run) pausePacking(ctx context.Context, paused bool) error {
	_, err := r.await(ctx, func(*report.Status) error { return r.admin.PauseJob(ctx, "pack", paused) })
	return err
}

func (r *run) steps(ctx context.Context) error {
	if err := r.pausePacking(ctx, !r.Beyond); err != nil {
		return err
	}
	if r.Partial > 0 {
		if err := r.demandNoticeOfReadOnlyDisks(ctx); err != nil {
			return err
		}
		if err := r.demandServiceBesideHungMembers(ctx); err != nil {
			return err
		}
	}
	if err := r.store(ctx); err != nil {
		return err
	}
	if !r.Beyond {
		if err := r.meterRepair(ctx); err != nil {
			return err
		} else if err := r.pausePacking(ctx, false); err != nil {
			return err
		}
	} else if err := r.rollBackGroups(ctx); err != nil {
		return err
	}
	stop := r.work.start(ctx, r.Seed, r.Rate)
	err := r.rounds(ctx)
	stop()
	if errors.Is(err, errStuck) || err == nil && r.Beyond {
		r.step("reading what is left")
		r.readAll(ctx, r.work.clients, false)
		return err
	} else if err != nil {
		return err
	}
	if err := r.readDegraded(ctx); err != nil {
		return err
	}
	if err := r.awaitHealing(ctx); err != nil {
		return err
	}
	return r.audit(ctx)
}

func (r *run) rounds(ctx context.Context) error {
	rounds := plan(r.Seed, r.processes, r.Rounds, r.Beyond)
	if !r.Beyond {
		rounds = append(rounds, planAiling(r.Seed, r.processes, rounds, r.Ailing)...)
		rounds = append(rounds, planPartial(r.Seed, r.processes, r.Partial)...)
	}
	for i, round := range rounds {
		r.step("round %d: %s, and %d more faults", i+1, round.Faults[0], len(round.Faults)-1)
		var stuck error
		err := r.play(ctx, round.Faults, roundLength, func() {
			if !r.Beyond {
				r.demandService(ctx, round)
				if round.Partial {
					r.demandBursts(ctx, round)
				}
				stuck = r.demandRebuilding(ctx, round)
			}
		})
		if err := cmp.Or(err, stuck); err != nil {
			return err
		}
		if r.Beyond && i >= r.Rounds/2 {
			pace.Sleep(ctx, roundLength) // for repair and reclaim to do their worst
		} else if err := r.awaitHealing(ctx); err != nil {
			return err
		}
		if r.Merge {
			if err := r.merge(ctx); err != nil {
				return err
			}
		}
		pace.Sleep(ctx, r.Rest)
	}
	if r.Beyond {
		return nil
	}
	return r.demandRefusal(ctx)
}

// play applies faults, calls peak once all have begun, and ends them when that returns and the time is up.
func (r *run) play(ctx context.Context, faults []fault, length time.Duration, peak func()) error {
	for _, f := range faults {
		if f.Harm == rollBack {
			if err := r.inject.keepCopies(f.Targets); err != nil {
				return err
			}
		}
	}
	end := time.Now().Add(length)
	held, release := context.WithCancel(ctx)
	var begun sync.WaitGroup
	var g errgroup.Group
	for _, f := range faults {
		begun.Add(1)
		g.Go(func() error {
			pace.Sleep(ctx, f.At)
			f, err := r.aim(ctx, f)
			if err != nil {
				begun.Done()
				return err
			}
			err = r.apply(f)
			begun.Done()
			if f.Lasts > 0 {
				pace.Sleep(ctx, f.Lasts)
			} else {
				<-held.Done()
			}
			r.history.note("undo: %s", f)
			return errors.Join(err, r.inject.undo(f))
		})
	}
	begun.Wait()
	peak()
	pace.Sleep(ctx, time.Until(end))
	release()
	return errors.Join(g.Wait(), ctx.Err())
}

func (r *run) apply(f fault) error {
	err := r.inject.do(f)
	r.history.note("fault: %s", f)
	r.mu.Lock()
	defer r.mu.Unlock()
	if f.Harm == rot || f.Harm == badSectors {
		r.rotten = append(r.rotten, in(named(r.processes, f.Targets), topology.Node, "")...)
	}
	r.report.Faults++
	r.report.FaultsByKind[r.kindOf(f)]++
	return err
}

func (r *run) kindOf(f fault) string {
	if f.Leader {
		return string(f.Harm) + " etcd leader"
	}
	victims := named(r.processes, f.Targets)
	switch len(victims) {
	case 0:
		return string(f.Harm)
	case len(r.processes):
		return string(f.Harm) + " everything"
	case len(in(victims, victims[0].Role, "")):
		return string(f.Harm) + " " + string(victims[0].Role)
	}
	return string(f.Harm) + " site"
}

var crashLine = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)

func (r *run) findCrashes() {
	for _, p := range r.processes {
		text, _ := os.ReadFile(r.inject.lab.LogFile(p.Name))
		if line := crashLine.Find(text); line != nil {
			r.breach(checkCrash, p.Name+" crashed", string(line))
		}
	}
}

func (r *run) conclude() *Report {
	events := r.history.all()
	report := r.report
	report.Breaches = append(append([]Breach{}, judge(events)...), report.Breaches...)
	for _, e := range events {
		if e.Verb == note {
			continue
		}
		report.Requests++
		if e.Outcome == unknown || e.Outcome == refused {
			report.Errors++
		} else if e.Outcome == succeeded && !reads(e) && e.Verb != tear {
			report.Acknowledged++
		}
	}
	report.Keys, report.Seconds = len(r.keys()), r.history.now().Seconds()
	return &report
}

// keys lists every key that a request has named.
func (r *run) keys() []string { return slices.Sorted(maps.Keys(byKey(r.history.all()))) }

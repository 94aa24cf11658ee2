package edition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/diskwatch"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	holdFor    = 20 * time.Second // a call, while there is no later edition
	callLimit  = holdFor + 10*time.Second
	retryAfter = time.Second
	mostSaid   = 512 // bytes of text in a check-in, which go into every status
)

// ErrRemoved ends a process that the topology no longer has.
var ErrRemoved = errors.New("the process has been taken out of the topology")

// Follow keeps a process checked in with all its site's healers, until ctx ends or the process is removed.
// It began with the topology started.
func (h *Holder) Follow(ctx context.Context, started *topology.Cluster, self *topology.Process, id *pki.Identity, drive report.Drive,
	disk *diskwatch.Watch,
) error {
	client := wire.NewClient(h.Cluster, self.Site, id)
	defer client.Close()
	var callers sync.WaitGroup
	defer callers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var failing sync.Map // by healer: whether the last call there has failed
	callers.Go(func() {
		h.Search(ctx, self, id, func() bool {
			return !slices.ContainsFunc(h.Cluster().Sites[self.Site].Healers, func(healer *topology.Process) bool {
				failed, _ := failing.Load(healer.Name)
				return failed != true
			})
		})
	})
	for ctx.Err() == nil {
		now := h.current.Load()
		e := now.cluster.Edition
		if now.cluster.Process(self.Name) == nil {
			return fmt.Errorf("%w, by version %d; disable its unit", ErrRemoved, e.Version)
		}
		q := protocol.CheckInRequest{Edition: e.EditionID, Runs: running(e), Drive: drive}
		q.Runs.Restart = strings.Join(topology.Pending(started, now.cluster, self), ", ")
		var diskChanged <-chan struct{}
		q.Runs.DiskHangs, diskChanged = disk.Hangs()
		calls, end := context.WithCancel(ctx)
		for _, healer := range now.cluster.Sites[self.Site].Healers {
			outcome := func(err error) {
				if calls.Err() == nil {
					failing.Store(healer.Name, err != nil)
				}
			}
			callers.Go(func() {
				pace.Every(calls, retryAfter, func() { h.checkIn(calls, client, healer, self, id, q, outcome) })
			})
		}
		select {
		case <-now.replaced:
		case <-diskChanged:
		case <-ctx.Done():
		}
		end()
	}
	return ctx.Err()
}

func running(e topology.Edition) report.Runs {
	return report.Runs{Version: release.Version, Commit: release.Commit(), Topology: uint64(e.Version), Formats: release.Supported}
}

// unservedNotAfter is a CheckInRequest's Expires. Package certwatch sees the other certificates for itself.
func unservedNotAfter(c *topology.Cluster, self *topology.Process, id *pki.Identity) int64 {
	expires := id.EtcdNotAfter(c)
	if self.Role == topology.Meta {
		expires = id.NotAfter()
	}
	if expires.IsZero() || time.Until(expires) > report.CertificateNotice {
		return 0
	}
	return expires.Unix()
}

// checkIn makes one call after another, until one fails or brings an edition.
func (h *Holder) checkIn(ctx context.Context, client *wire.Client, healer, self *topology.Process, id *pki.Identity,
	q protocol.CheckInRequest, outcome func(error),
) {
	for {
		q.Expires, q.RefusedCertificate = unservedNotAfter(h.Cluster(), self, id), id.Refused()
		limited, cancel := context.WithTimeout(ctx, callLimit)
		later, err := protocol.CheckIn.Call(limited, client, wire.Control, healer, &q)
		cancel()
		outcome(err)
		if err != nil {
			return
		} else if later.Version != 0 {
			_ = h.Consider(later.Edition)
			return
		} else if later.Renewal != nil {
			q.Renewal = h.takeRenewal(id, later.Renewal)
		}
	}
}

// Desk is where a healer hands its edition out, and hears what each process runs.
type Desk struct {
	held   *Holder
	saving chan struct{} // is full while the renewals are being written

	mu       sync.Mutex
	heard    map[string]*visit       // by caller, who is in the topology
	drives   map[string]report.Drive // they outlast the visits, since they are wanted once a node is dead
	renewals map[string]renewal
	offered  chan struct{} // is closed when those change
}

type visit struct {
	report.Runs
	expires int64
	refused bool // a certificate
	renewal protocol.RenewalSeen
	at      time.Time
}

// NewDesk returns a desk that has heard from nobody, and has the renewals that its healer was last offered.
func NewDesk(held *Holder) *Desk {
	d := &Desk{
		held: held, saving: make(chan struct{}, 1), heard: map[string]*visit{}, drives: map[string]report.Drive{},
		renewals: map[string]renewal{}, offered: make(chan struct{}),
	}
	d.loadRenewals()
	return d
}

// Serve adds the desk's calls to a server. They are held no longer than open lasts.
func (d *Desk) Serve(open context.Context, s *wire.Server) {
	protocol.AnswerLatest(s, d.held.Cluster)
	protocol.Trade.Handle(s, func(_ context.Context, e *topology.Edition) (*topology.Edition, error) {
		err := d.held.Take(*e)
		return d.held.Cluster().Edition.IfAfter(e.EditionID), err
	})
	protocol.OfferRenewals.Handle(s, d.offer)
	protocol.CheckIn.Handle(s, func(ctx context.Context, q *protocol.CheckInRequest) (*protocol.CheckedIn, error) {
		if len(q.Runs.Version)+len(q.Runs.Commit)+len(q.Runs.Restart)+len(q.Drive.Device)+len(q.Drive.Serial) > mostSaid {
			return nil, errors.New("a check-in is too long")
		}
		caller, v := wire.Caller(ctx), &visit{q.Runs.Plain(), q.Expires, q.RefusedCertificate, q.Renewal, time.Now()}
		d.mu.Lock()
		if d.runs(caller).Topology <= v.Topology { // calls can overtake each other
			d.heard[caller] = v
			d.drives[caller] = report.Drive{Device: report.Plain(q.Drive.Device), Serial: report.Plain(q.Drive.Serial)}
		}
		d.mu.Unlock()
		unseen, offered := d.unseen(caller, q.Renewal)
		if now := d.held.current.Load(); unseen == nil && !now.cluster.Edition.After(q.Edition) {
			select {
			case <-offered: // its next call finds out whether that is for it
			case <-now.replaced:
			case <-time.After(holdFor):
			case <-open.Done():
				return nil, errors.New("this healer is stopping")
			case <-ctx.Done(): // the caller has ended, or is about to say something new
				d.mu.Lock()
				defer d.mu.Unlock()
				maps.DeleteFunc(d.heard, func(_ string, last *visit) bool { return last == v })
			}
		}
		return &protocol.CheckedIn{Edition: *d.held.Cluster().Edition.IfAfter(q.Edition), Renewal: unseen}, nil
	})
}

// Drive is the one that a node has last named.
func (d *Desk) Drive(node string) report.Drive {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.drives[node]
}

// Sound says that a process is checked in, and that its disk does not hang.
func (d *Desk) Sound(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	runs := d.runs(name)
	return runs.Topology != 0 && !runs.DiskHangs
}

// runs needs the mutex.
func (d *Desk) runs(name string) report.Runs {
	if v := d.heard[name]; v != nil && time.Since(v.at) < callLimit {
		return v.Runs
	}
	return report.Runs{}
}

// Running groups a site's processes by what they run.
func (d *Desk) Running(site topology.SiteID) (groups []report.Running) {
	c := d.held.Cluster()
	usual := running(c.Edition)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range c.Processes() {
		if p.Site != site {
			continue
		}
		runs := d.runs(p.Name)
		if p.Role == topology.Node { // one that claimed a version that nobody has would stop operators' commands
			runs.Topology = min(runs.Topology, usual.Topology)
		}
		i := slices.IndexFunc(groups, func(g report.Running) bool { return g.Runs == runs })
		if i < 0 {
			i, groups = len(groups), append(groups, report.Running{Runs: runs})
		}
		if groups[i].Count++; runs != usual { // a status crosses the links every few seconds
			groups[i].Names = append(groups[i].Names, p.Name)
		}
	}
	return groups
}

// Expiring warns of the first two certificates that run out, of those that a site's processes have reported, and of any that they refuse.
func (d *Desk) Expiring() (problems []report.Problem) {
	type ending struct {
		whose string
		at    int64
	}
	var soon []ending
	var refusing []string
	processes := d.held.Cluster().Processes()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range processes {
		v := d.heard[p.Name]
		if v != nil && v.refused {
			refusing = append(refusing, p.Name)
		}
		switch {
		case v == nil || v.expires == 0 || p.Role == topology.Node: // which has none, and must not raise an error by lying
		case p.Role == topology.Meta:
			soon = append(soon, ending{p.Name + " (cluster.pem)", v.expires})
		default:
			soon = append(soon, ending{p.Name + " (etcd.pem)", v.expires})
		}
	}
	slices.SortStableFunc(soon, func(a, b ending) int { return cmp.Compare(a.at, b.at) })
	for _, e := range soon[:min(len(soon), 2)] {
		problems = append(problems, report.Expiring(e.whose, time.Unix(e.at, 0), time.Now())...)
	}
	return append(problems, report.RefusedCertificates(refusing)...)
}

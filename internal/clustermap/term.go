package clustermap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	leaseSeconds = 4
	standbyPoll  = 250 * time.Millisecond
	maxBatch     = 60 // etcd allows 128 operations by default, nested ones included
	committers   = 4
	batchWindow  = 2 * time.Millisecond
	maxConflicts = 16
)

// Term is one healer's time as its site's leader. Each change that it makes is conditional on its
// still leading, so a healer that was paused and wakes up much later changes nothing. A term also ends when the
// map is fenced or restored, or someone else has written the site's leader key. In a fenced map a healer still leads, and so reports, but changes nothing.
type Term struct {
	m       *Map
	site    topology.SiteID
	leading []clientv3.Cmp // none for a change that is not a healer's
	began   *Snapshot
	updates chan *update
}

// RequireHealers has Lead give way only to a healer that the latest topology has in the same site. Call it before Lead.
func (m *Map) RequireHealers(latest func() *topology.Cluster) { m.latest = latest }

// Lead calls lead each time that the healer is elected, with a context that ends with the term.
func (m *Map) Lead(ctx context.Context, self *topology.Process, lead func(context.Context, *Term)) {
	pace.Every(ctx, standbyPoll, func() {
		if err := m.campaign(ctx, self, lead); err != nil && ctx.Err() == nil {
			m.log.Warn("cannot stand for election", "error", err)
		}
	})
}

const leaderKeys = "leader/"

// Unled gives the sites in which no healer leads, as far as this site's member knows.
func (m *Map) Unled(ctx context.Context, c *topology.Cluster) (unled []topology.SiteID, err error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := m.etcd.Get(ctx, leaderKeys, clientv3.WithPrefix(), clientv3.WithSerializable())
	if err != nil {
		return nil, err
	}
	led := make(map[string]bool)
	for _, kv := range got.Kvs {
		led[string(kv.Key)] = true
	}
	for _, site := range c.LiveSites() {
		if !led[fmt.Sprint(leaderKeys, site.ID)] {
			unled = append(unled, site.ID)
		}
	}
	return unled, nil
}

func (m *Map) campaign(ctx context.Context, self *topology.Process, lead func(context.Context, *Term)) error {
	key := fmt.Sprint(leaderKeys, self.Site)
	limited, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := m.etcd.Get(limited, key, clientv3.WithSerializable())
	if err != nil {
		return err
	}
	var old int64
	if len(got.Kvs) > 0 {
		if name := string(got.Kvs[0].Value); name != self.Name && got.Kvs[0].Lease != 0 && m.mayLead(name, self.Site) {
			return nil
		}
		old = got.Kvs[0].ModRevision // our own last term, which we need not wait out, or a thief's, which may never end
	}
	lease, err := m.etcd.Grant(limited, leaseSeconds)
	if err != nil {
		return err
	}
	won, err := m.etcd.Txn(limited).If(unchanged(key, old)).
		Then(clientv3.OpPut(key, self.Name, clientv3.WithLease(lease.ID))).Commit()
	if err != nil || !won.Succeeded {
		return err
	}
	session, err := concurrency.NewSession(m.etcd, concurrency.WithLease(lease.ID), concurrency.WithTTL(2))
	if err != nil {
		return err
	}
	defer session.Close()
	began, err := m.Sync(ctx)
	if err != nil {
		return err
	}

	t := &Term{m: m, site: self.Site, began: began, leading: []clientv3.Cmp{unchanged(key, won.Header.Revision)}, updates: make(chan *update)}
	ctx, end := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer end()
	wg.Go(func() { t.batch(ctx) })
	wg.Go(func() {
		defer end()
		for s, changed := m.Get(); s.Era == began.Era && s.Fenced == began.Fenced; s, changed = m.Get() {
			select {
			case <-changed:
			case <-session.Done():
				return
			case <-ctx.Done():
				return
			}
		}
	})
	wg.Go(func() {
		defer end()
		for pace.Sleep(ctx, checkEvery) == nil && !m.deposed(ctx, key, won.Header.Revision) {
		}
	})
	lead(ctx, t)
	return nil
}

func (m *Map) mayLead(name string, site topology.SiteID) bool {
	if m.latest == nil {
		return true
	}
	p := m.latest().Process(name)
	return p != nil && p.Role == topology.Healer && p.Site == site
}

// deposed says that a leader key is no longer as an election left it, by a member that has heard of that election.
func (m *Map) deposed(ctx context.Context, key string, won int64) bool {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := m.etcd.Get(ctx, key, clientv3.WithSerializable())
	return err == nil && got.Header.Revision >= won && (len(got.Kvs) == 0 || got.Kvs[0].ModRevision != won)
}

func unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// commit returns once this process's snapshot has the change.
func (t *Term) commit(ctx context.Context, guards []clientv3.Cmp, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	if err := t.began.Refusal(); err != nil {
		pace.Sleep(ctx, time.Second) // trying again sooner would only fill the log
		return nil, err
	}
	f := t.m.Fence()
	done, err := commit(ctx, t.m.etcd, append(slices.Concat(guards, t.leading), f.Open(), f.Has(lineage.Token{Era: t.began.Era})), ops...)
	if err == nil {
		_, err = t.m.await(ctx, done.Header.Revision)
	}
	return done, err
}

// SetStandings records what the healer has concluded about some of its nodes.
func (t *Term) SetStandings(ctx context.Context, standings map[topology.NodeID]health.Standing) error {
	var ops []clientv3.Op
	for id, s := range standings {
		ops = append(ops, put(standingKey(id), s))
	}
	for batch := range slices.Chunk(ops, 2*maxBatch) {
		if _, err := t.commit(ctx, nil, batch...); err != nil {
			return err
		}
	}
	return nil
}

// SetTotals records the site's repair totals.
func (t *Term) SetTotals(ctx context.Context, totals report.Totals) error {
	_, err := t.commit(ctx, nil, put(totalsKey(t.site), totals))
	return err
}

// update is one compare-and-swap of a volume's record.
type update struct {
	id   volume.ID
	op   clientv3.Op
	done chan error
}

var errConflict = errors.New("the volume keeps changing")

// Update replaces a volume with change's result, atomically. Calls made at about the same time
// share a transaction. After an error the change may or may not have happened.
func (t *Term) Update(ctx context.Context, id volume.ID, change func(*volume.Volume) (*volume.Volume, error)) error {
	for range maxConflicts {
		s, key := t.m.Snapshot(), volumeKey(id)
		if s.Volumes[id] == nil {
			return fmt.Errorf("there is no volume %d", id)
		}
		next, err := change(s.Volumes[id])
		if err != nil {
			return err
		}
		write, err := putVolume(id, next)
		if err != nil {
			return err
		}
		op := clientv3.OpTxn([]clientv3.Cmp{unchanged(key, s.revisions[key])}, []clientv3.Op{write}, nil)
		request := &update{id: id, op: op, done: make(chan error, 1)}
		select {
		case t.updates <- request:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := <-request.done; !errors.Is(err, errConflict) {
			return err
		}
	}
	return errConflict
}

func (t *Term) batch(ctx context.Context) {
	busy := make(chan struct{}, committers)
	for {
		var batch []*update
		select {
		case first := <-t.updates:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		pace.Sleep(ctx, batchWindow)
		busy <- struct{}{}
		for more := true; more && len(batch) < maxBatch; {
			select {
			case next := <-t.updates:
				if slices.ContainsFunc(batch, func(s *update) bool { return s.id == next.id }) {
					next.done <- errConflict
				} else {
					batch = append(batch, next)
				}
			default:
				more = false
			}
		}
		go func() {
			defer func() { <-busy }()
			t.commitUpdates(ctx, batch)
		}()
	}
}

func (t *Term) commitUpdates(ctx context.Context, batch []*update) {
	ops := make([]clientv3.Op, len(batch))
	for i, s := range batch {
		ops[i] = s.op
	}
	done, err := t.commitCurrent(ctx, nil, ops...)
	for i, s := range batch {
		if err == nil && !done.Responses[i].GetResponseTxn().Succeeded {
			s.done <- errConflict
		} else {
			s.done <- err
		}
	}
}

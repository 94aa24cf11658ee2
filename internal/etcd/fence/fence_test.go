package fence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
)

const founded = "founded"

// world is one real etcd group, and three sites of three nodes. Its watchers move only when they are told to.
type world struct {
	*testing.T
	etcd    *clientv3.Client
	group   *Group
	cluster *topology.Cluster
	watches []*watch // by site

	mu   sync.Mutex
	held map[*topology.Process]lineage.Token
}

func (w *world) Fence() *Group                                             { return w.group }
func (w *world) RequireToken(func(context.Context) (lineage.Token, error)) {}
func (w *world) OnLoss(func(context.Context, lineage.Era, string) error)   {}
func (w *world) Holders(topology.SiteID) map[topology.NodeID]bool          { return nil }
func (w *world) OpenIn(lineage.Era) bool                                   { return true }
func (w *world) Ahead(context.Context, lineage.Era, lineage.Testimonies) (int, error) {
	return 0, nil
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func start(t *testing.T) *world {
	t.Parallel()
	w := &world{T: t, etcd: etcdtest.Start(t), cluster: new(topology.Cluster), held: map[*topology.Process]lineage.Token{}}
	w.group = New(w.etcd, "state/", "log/")
	_, err := w.etcd.Put(t.Context(), founded, "")
	w.must(err)
	w.addSites(3)
	return w
}

func (w *world) addSites(n int) {
	for range n {
		s := topology.SiteID(len(w.cluster.Sites))
		site := &topology.Site{ID: s, Name: fmt.Sprint(s)}
		for n := range 3 {
			site.Nodes = append(site.Nodes, &topology.Process{ID: topology.NodeIDOf(fmt.Sprint(s, n))})
		}
		w.cluster.Sites = append(w.cluster.Sites, site)
	}
	w.restart()
}

// restart makes new watchers, which remember nothing.
func (w *world) restart() {
	w.watches = nil
	for _, site := range w.cluster.Sites {
		w.watches = append(w.watches, NewWatcher(Config{
			Cluster: func() *topology.Cluster { return w.cluster }, Site: site.ID, Ask: w.ask, Map: w, Now: time.Now,
			Log: slog.New(slog.DiscardHandler), Led: func(int) bool { return true },
		}).group)
	}
}

func (w *world) ask(_ context.Context, n *topology.Process, _ lineage.Group, old, later lineage.Token) (*lineage.Testimony, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.held[n] == old && later.After(old) {
		w.held[n] = later
	}
	return &lineage.Testimony{Tokens: map[lineage.Group]lineage.Token{topology.MapGroup: w.held[n]}}, nil
}

// step has each of these sites ask its nodes, look at the group, and act.
func (w *world) step(sites ...int) {
	w.Helper()
	for _, site := range sites {
		g := w.watches[site]
		for _, n := range w.cluster.Sites[site].Nodes {
			said, _ := w.ask(w.Context(), n, "", lineage.Token{}, lineage.Token{})
			g.nodes.nodes[n.ID] = &witness{said: said, saidAt: time.Now()}
		}
		said, enough := g.nodes.testimonies()
		h, err := g.look(w.Context(), said)
		w.must(err)
		g.mintAt = time.Now().Add(time.Hour)
		g.wanted = lineage.Token{} // so that only mint makes tokens
		w.must(g.act(w.Context(), h, said, enough))
		g.nodes.calls.Wait()
	}
}

func (w *world) read() *lineage.History {
	h, err := w.group.Read(w.Context(), nil)
	w.must(err)
	return h
}

func (w *world) mint() { w.must(w.group.mint(w.Context(), w.read(), time.Now())) }

// copy gives a function that puts the group's keys back as they are now.
func (w *world) copy() (rollBack func()) {
	copied, err := w.etcd.Get(w.Context(), "", clientv3.WithPrefix())
	w.must(err)
	return func() {
		_, err := w.etcd.Delete(w.Context(), "", clientv3.WithPrefix())
		for _, kv := range copied.Kvs {
			_, failure := w.etcd.Put(w.Context(), string(kv.Key), string(kv.Value))
			err = errors.Join(err, failure)
		}
		w.must(err)
	}
}

// loseAToken rolls the group back past one that reached these sites.
func (w *world) loseAToken(sites ...int) {
	w.mint()
	w.step(0, 1, 2)
	rollBack := w.copy()
	w.mint()
	w.step(sites...)
	rollBack()
}

func (w *world) want(objections int, fenced bool) {
	w.Helper()
	if h := w.read(); len(h.Objections) != objections || (h.Fence != "") != fenced {
		w.Fatalf("the objections are %v, and the fence is %q", h.Objections, h.Fence)
	}
}

func (w *world) restore(era lineage.Era) {
	claim, err := w.group.Claim(w.Context(), founded)
	w.must(err)
	_, err = w.group.do(w.Context(), []clientv3.Cmp{claim.Stands()}, claim.Lift(era)...)
	w.must(err)
}

func TestTheMapIsTrustedOnceTwoSitesVouchForANewToken(t *testing.T) {
	w := start(t)
	w.mint()
	w.step(0, 1, 2, 0)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for i, next := range []func(){w.mint, func() { w.step(0, 0) }, func() { w.step(1, 0) }} {
		next()
		if _, err := w.watches[0].trusted(ended); (err == nil) != (i == 2) {
			t.Errorf("after step %d: %v", i, err)
		}
	}
}

func TestOneSiteObjectsAndTwoFence(t *testing.T) {
	w := start(t)
	w.loseAToken(0, 1)
	w.restart()
	w.mint() // which takes the lost one's number
	evidence := maps.Clone(w.held)
	w.step(0, 0)
	w.want(1, false)
	if w.watches[0].Begin()(t.Context()) == nil {
		t.Error("erasing was allowed in spite of an objection")
	}
	w.step(1, 1)
	w.want(2, true)
	if !maps.Equal(w.held, evidence) {
		t.Error("the nodes were made to forget")
	}
}

func TestOneNodeMakesNoObjection(t *testing.T) {
	w := start(t)
	w.mint()
	for _, site := range w.cluster.Sites {
		w.held[site.Nodes[0]] = lineage.Token{Seq: 99}
	}
	w.step(0, 1, 2)
	if w.want(0, false); w.read().Confirmed(3).Seq != 1 {
		t.Error("the other nodes were not enough to vouch")
	}
}

func TestAProcessThatSawTheLostTokenFencesAlone(t *testing.T) {
	w := start(t)
	w.loseAToken(0)
	w.step(0)
	w.want(0, true)
}

func TestARestoreEndsTheFenceAndALateOneDoesNothing(t *testing.T) {
	w := start(t)
	w.loseAToken(0, 1, 2)
	w.step(0)
	rollBack := w.copy()
	w.restore(7)
	w.must(errors.Join(w.group.Fence(t.Context(), 0, "late"), w.group.object(t.Context(), 0, 0, "late")))
	w.mint()
	w.step(0, 1, 2)
	w.want(0, false)

	rollBack()
	w.restore(6) // which has not merged what era 7 had
	w.restart()
	w.step(0, 1, 2)
	w.want(2, true)
}

func TestALaterRestoreEndsAnEarlierOne(t *testing.T) {
	w := start(t)
	w.must(w.group.Fence(t.Context(), 0, "a test"))
	first, err := w.group.Claim(t.Context(), founded)
	w.must(err)
	_, err = w.group.Claim(t.Context(), founded)
	w.must(err)
	if r, err := w.group.do(t.Context(), []clientv3.Cmp{first.Stands()}); err != nil || r.Succeeded {
		t.Errorf("the first still holds, or %v", err)
	}
}

func TestOnlyTheFirstFoundingClearsAGroup(t *testing.T) {
	w := start(t)
	for n := range w.cluster.Sites[0].Nodes {
		w.held[w.cluster.Sites[0].Nodes[n]], w.held[w.cluster.Sites[1].Nodes[n]] = lineage.Token{Era: 3, Seq: 9}, lineage.Token{Era: 3, Seq: 9}
	}
	w.step(0, 1, 1)
	w.must(w.group.Found(t.Context(), founded, 4))
	w.want(2, true)
	w.must(w.group.Found(t.Context(), "absent", 4))
	w.mint()
	w.step(0, 1, 2)
	w.want(0, false)

	w.must(errors.Join(w.group.Fence(t.Context(), 4, "a test"), w.group.Found(t.Context(), "absent", 5)))
	w.want(0, true)
}

// A restore reads the verdicts from the date of the confirmed token on.
func TestATokenOfTheFutureIsNotConfirmed(t *testing.T) {
	w := start(t)
	w.must(w.group.mint(t.Context(), w.read(), time.Now().Add(2*time.Hour)))
	w.step(0, 1, 2, 0, 1, 2)
	if confirmed := w.read().Confirmed(3); confirmed.Seq == 0 || confirmed.Time().After(time.Now()) {
		t.Errorf("token %d of %v is confirmed", confirmed.Seq, confirmed.Time())
	}
}

func TestNewSitesConfirmNoMapByThemselves(t *testing.T) {
	w := start(t)
	w.loseAToken(0, 1, 2)
	w.addSites(2)
	w.step(3, 4)
	w.mint()
	w.step(3, 4, 3, 4)
	if h := w.read(); h.Confirmed(5) == h.Head {
		t.Error("they have confirmed a map that has gone back")
	}
}

func TestANewSiteSecondsAnOldOne(t *testing.T) {
	w := start(t)
	w.mint()
	w.step(0, 1, 2)
	w.addSites(1)
	w.step(3)
	w.mint()
	w.step(0, 3)
	if h := w.read(); h.Confirmed(4) != h.Head {
		t.Error("the map is not confirmed")
	}
}

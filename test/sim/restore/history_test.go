package restore_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// plot is what befalls a story.
type plot struct {
	*story
	r      *rand.Rand
	groups []string
	copies map[string][]int64 // by group: revisions to go back to
	down   []string
	cut    string
	links  [][2]topology.SiteID      // that are cut, from one to the other
	disks  map[string][]func() error // by ledger: old copies
}

func (p *plot) names(role string) []string { return labtest.Names(p.c.Processes(role, "")) }

func (p *plot) pause(most time.Duration) { time.Sleep(time.Duration(p.r.Int64N(int64(most)))) }

func (p *plot) stop(verb string, names ...string) {
	if verb == "power" {
		p.c.Note("power cut of %v", names)
		p.c.Must(p.c.Sim.PowerCut(p.r, names...))
	} else {
		p.c.Lab(verb, names...)
	}
	p.down = append(p.down, names...)
}

// mend starts what is down.
func (p *plot) mend() {
	if p.cut != "" {
		p.c.Lab("join", p.cut)
	}
	for _, link := range p.links {
		p.c.Sim.Network.SetCut(link[0], link[1], false)
	}
	if len(p.down) > 0 {
		p.c.Lab("start", p.down...)
	}
	p.down, p.cut, p.links = nil, "", nil
}

// cutLink leaves two sites' ledgers in reach of the other sites, but not of each other. It may cut only one way.
func (p *plot) cutLink() {
	sites := p.r.Perm(len(p.c.Sites))
	a, b := topology.SiteID(sites[0]), topology.SiteID(sites[1])
	for _, link := range [][2]topology.SiteID{{a, b}, {b, a}}[:1+p.r.IntN(2)] {
		p.c.Note("the link from site %d to %d is cut", link[0], link[1])
		p.c.Sim.Network.SetCut(link[0], link[1], true)
		p.links = append(p.links, link)
	}
}

func (p *plot) members(group string) []string {
	return slices.DeleteFunc(p.names("meta"), func(name string) bool { return !strings.HasPrefix(name, group+"-") })
}

func (p *plot) restored(what string, since time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.restores = append(p.restores, deed{what: what, expects: -1, began: since, end: time.Now()})
}

func (p *plot) copyGroups() {
	for _, g := range p.groups {
		p.copies[g] = append(p.copies[g], p.c.Sim.Etcd(g).Revision())
	}
	p.c.Note("copies: %v", p.copies)
}

// lose erases some groups, or has them go back, and gives their names.
func (p *plot) lose() (lost []string) {
	lost = oneOf(p.r, p.groups, p.groups[1:], p.groups[1:2], p.groups[len(p.groups)-1:], p.groups[:2], p.groups[:1])
	for _, g := range lost {
		if copies := p.copies[g]; len(copies) > 0 && p.r.IntN(2) == 0 {
			i := p.r.IntN(len(copies))
			p.c.Must(p.c.Sim.Kill(p.members(g)...))
			p.c.Note("%s goes back from %d to %d", g, p.c.Sim.Etcd(g).Revision(), copies[i])
			p.c.Sim.Etcd(g).RollBack(copies[i])
			p.copies[g] = copies[:i+1]
		} else {
			p.c.Note("%s is erased", g)
			p.c.Must(p.c.Sim.Destroy(p.members(g)...))
			p.copies[g] = nil
		}
		p.down = append(p.down, p.members(g)...)
	}
	return lost
}

func (p *plot) tryRestore(o recovery.Options, limit time.Duration) (err error) {
	client, err := p.c.Admin()
	p.c.Must(err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(p.t.Context(), 10*time.Minute)
	defer cancel()
	filling := false
	o.Progress = func(step string, _, _ int) {
		if step == "filling the catalog" && !filling && limit > 0 {
			filling = true
			time.AfterFunc(limit, cancel)
		}
	}
	var r *recovery.Report
	p.c.Note("restore, seeking lost objects: %t, for %v", o.LostObjects, limit)
	err = client.WithMetadata(ctx, func(cluster recovery.Cluster) (err error) {
		r, err = recovery.Restore(ctx, cluster, o)
		return err
	})
	p.t.Logf("%s restored: %v, %+v", time.Now().Format("15:04:05.000"), err, r)
	return err
}

// checkUploads completes those that were left open, and looks for those that were aborted.
func (p *plot) checkUploads() {
	for _, u := range p.parked {
		a := p.complete(p.r, oneOf(p.r, p.clients[u.bucket]...), u)
		if u.bucket != churnedBucket && (a.code == "NoSuchUpload" && !p.changedSince(u) || a.code == "InvalidPart") {
			p.t.Errorf("completing %+v gives %s:\n%s", u, a.code, p.tell([2]string{u.bucket, u.key}))
		}
	}
	for _, u := range p.aborted {
		a := p.send(p.clients[u.bucket][0], load.Request{Method: http.MethodGet, Key: u.key, Query: url.Values{"uploadId": {u.id}}}, nil)
		if a.status == http.StatusOK {
			p.t.Errorf("the aborted upload %+v is open again", u)
		}
	}
	p.parked = nil
}

// checkAside reads what has been set aside, and deletes some of it.
func (p *plot) checkAside() {
	aside := fixture.ClientOf(p.c, catalog.AsideBucket, load.Credentials{})
	defer aside.Close()
	keys, _ := aside.List(p.t.Context(), "")
	var all sync.WaitGroup
	for _, key := range keys {
		doomed := p.r.IntN(4) == 0
		all.Go(func() {
			if a := p.send(aside, load.Request{Method: http.MethodGet, Key: key}, nil); a.status != http.StatusOK {
				p.t.Errorf("%s was set aside, and gives %d %s", key, a.status, a.code)
			}
			if doomed {
				_ = aside.Delete(p.t.Context(), key)
			}
		})
	}
	all.Wait()
}

func TestTheJudgeOfHistoriesCatchesWhatARestoreMayNotDo(t *testing.T) {
	at := func(second int64, d deed) deed {
		d.began, d.end = time.Unix(second, 0), time.Unix(second+1, 0)
		return d
	}
	put := func(second int64, version int, o outcome) deed {
		return at(second, deed{version: version, expects: -1, outcome: o})
	}
	get := func(second int64, version int) deed {
		return at(second, deed{read: true, version: version, outcome: told})
	}
	slow, late := put(1, 1, untold), put(99, 1, untold)
	slow.end, late.end = time.Unix(30, 0), time.Unix(130, 0)
	s := &story{restores: []deed{at(100, deed{what: restoring}), at(300, deed{what: searching})}}
	for name, c := range map[string]struct {
		deeds []deed
		sound bool
	}{
		"the last write stays":                  {[]deed{put(1, 1, told), put(3, 2, told), get(200, 2)}, true},
		"an earlier one returns":                {[]deed{put(1, 1, told), put(3, 2, told), get(200, 1)}, false},
		"a write is lost":                       {[]deed{put(1, 1, told), get(200, 0)}, false},
		"a deleted one returns":                 {[]deed{put(1, 1, told), put(3, 0, told), get(200, 1)}, false},
		"a refused one is current":              {[]deed{put(1, 1, refused), get(200, 1)}, false},
		"an old attempt wins":                   {[]deed{put(1, 1, untold), put(50, 2, told), get(200, 1)}, false},
		"an unanswered delete is lost":          {[]deed{put(1, 1, told), put(3, 0, untold), get(5, 0), get(200, 1)}, false},
		"an unanswered write lands late":        {[]deed{put(1, 1, told), put(3, 2, untold), get(50, 1), get(200, 2)}, true},
		"it lands after the restore":            {[]deed{put(1, 1, told), put(3, 2, untold), get(150, 1), get(200, 2)}, false},
		"a search finds an unanswered write":    {[]deed{put(1, 1, untold), get(200, 0), get(400, 1)}, true},
		"it replaces an object":                 {[]deed{put(1, 1, told), put(3, 2, untold), get(200, 1), get(400, 2)}, false},
		"it undoes an unanswered delete":        {[]deed{put(1, 1, untold), get(3, 1), put(5, 0, untold), get(7, 0), get(400, 1)}, false},
		"it undoes the delete of an absent key": {[]deed{put(1, 1, untold), put(5, 0, told), get(200, 0), get(400, 1)}, false},
		"a slow write follows a delete":         {[]deed{slow, put(5, 0, told), get(200, 0), get(400, 1)}, true},
		"it was read before that delete":        {[]deed{slow, get(3, 1), put(5, 0, told), get(200, 0), get(400, 1)}, false},
		"and the delete had no answer":          {[]deed{slow, get(3, 1), put(5, 0, untold), get(200, 0), get(400, 1)}, false},
		"a condition had shown it":              {[]deed{slow, at(5, deed{expects: 1, outcome: told}), get(200, 0), get(400, 1)}, false},
		"it finds one that met no restore":      {[]deed{late, put(110, 0, told), get(200, 0), get(400, 1)}, false},
		"a search finds a refused write":        {[]deed{put(1, 1, refused), get(200, 0), get(400, 1)}, false},
		"a delete is undone with no restore":    {[]deed{put(1, 1, told), put(3, 0, untold), get(5, 0), get(50, 1)}, false},
	} {
		if sound := s.explains(c.deeds); sound != c.sound {
			t.Errorf("if %s, the judge says %v", name, sound)
		}
	}
}

// copyAll restarts the ledgers.
func (p *plot) copyAll() {
	p.copyGroups()
	for _, l := range p.names("ledger") {
		goBack, err := p.c.Sim.Copy(l)
		p.c.Must(err)
		p.disks[l] = append(p.disks[l], goBack)
		p.c.Lab("start", l)
	}
}

// forget gives ledgers an empty disk or an old one.
func (p *plot) forget(ledgers ...string) {
	all, old := p.r.IntN(2) == 0, p.r.IntN(len(p.disks[ledgers[0]])+1)
	for _, l := range ledgers {
		if !all {
			old = p.r.IntN(len(p.disks[l]) + 1)
		}
		if old == len(p.disks[l]) {
			p.stop("destroy", l)
		} else {
			p.c.Note("%s goes back to copy %d", l, old)
			p.c.Must(p.disks[l][old]())
			p.down = append(p.down, l)
		}
	}
}

func (p *plot) some(names []string) []string {
	p.r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:1+p.r.IntN(len(names))]
}

func (p *plot) trouble(length time.Duration) {
	destroyed := false
	for end := time.Now().Add(length); time.Now().Before(end); p.pause(2 * time.Second) {
		switch n, site := p.r.IntN(29), oneOf(p.r, p.c.Sites...); {
		case n < 3:
			g := oneOf(p.r, p.names("gateway")...)
			p.c.Lab("kill", g)
			p.pause(500 * time.Millisecond)
			p.c.Lab("start", g)
		case n < 6:
			p.stop(oneOf(p.r, "kill", "power"), p.some(p.names("ledger"))...)
		case n == 6:
			paused := p.some(append(p.names("ledger"), p.names("gateway")...))
			p.c.Lab("pause", paused...)
			p.pause(8 * time.Second)
			p.c.Lab("resume", paused...)
		case n == 7:
			p.stop("kill", oneOf(p.r, p.names("healer")...))
		case n < 10:
			p.stop(oneOf(p.r, "kill", "power"), oneOf(p.r, p.names("node")...))
		case n == 10 && !destroyed:
			p.stop("destroy", oneOf(p.r, p.names("node")...))
			destroyed = true
		case n == 11:
			p.mend()
			p.stop(oneOf(p.r, "kill", "power"), site)
			p.pause(10 * time.Second)
		case n == 12:
			p.mend()
			p.c.Lab("cut", site)
			p.cut = site
			p.pause(10 * time.Second)
		case n == 13:
			p.stop("power", p.c.Sites...)
			p.mend()
		case n == 14:
			p.stop(oneOf(p.r, "kill", "destroy"), p.members("catalog1")...)
			p.copies["catalog1"] = nil
			p.pause(3 * time.Second)
			p.mend()
		case n < 17:
			p.copyAll()
		case n < 20:
			began := time.Now()
			p.forget(p.some(p.names("ledger"))...)
			p.c.Lab("start", p.down...)
			p.down = nil
			p.pause(8 * time.Second)
			p.restored(restoring, began)
		case n == 20:
			by := oneOf(p.r, 0, 3*time.Second, -3*time.Second, time.Hour, -time.Hour)
			p.c.Note("the clocks of b are off by %v", by)
			p.c.Must(p.c.Sim.Skew(by, "b"))
		case n < 23:
			p.mend()
			began := time.Now()
			p.restore(recovery.Options{LostObjects: true})
			p.restored(searching, began)
		case n < 25:
			p.cutLink()
			p.pause(6 * time.Second)
		default:
			p.mend()
		}
	}
}

// restore runs until one has finished. Only while something is down may it fail by itself.
func (p *plot) restore(o recovery.Options) {
	if p.r.IntN(3) == 0 && p.tryRestore(o, time.Duration(1+p.r.IntN(600))*time.Millisecond) == nil {
		return
	}
	for tries := 0; ; tries++ {
		err := p.tryRestore(o, 0)
		if err == nil {
			return
		} else if tries == 2 {
			p.t.Fatalf("with everything running, the restore fails: %v", err)
		}
		p.mend()
		time.Sleep(10 * time.Second)
	}
}

func (p *plot) round() {
	stop := p.start(p.r.Uint64())
	defer stop()
	p.trouble(time.Duration(1+p.r.IntN(40)) * time.Second)
	if p.r.IntN(2) == 0 { // or else the loss comes under load
		p.mend()
		stop()
		p.readAll(p.r)
		p.pause(oneOf(p.r, time.Second, 20*time.Second, 3*time.Minute))
	}
	if p.r.IntN(4) == 0 {
		p.stop("power", p.c.Sites...)
	}
	began := time.Now()
	p.forget(p.names("ledger")...)
	p.lose()
	p.mend()
	p.pause(10 * time.Second)
	switch p.r.IntN(6) {
	case 0:
		p.stop("kill", oneOf(p.r, p.names("node")...), oneOf(p.r, p.names("node")...))
	case 1:
		p.stop("kill", oneOf(p.r, p.c.Sites[1:]...))
	case 2:
		p.stop("kill", fixture.GatewaysAndHealers(p.c)...)
	}
	p.restore(recovery.Options{})
	p.pause(5 * time.Second)
	p.mend()
	time.Sleep(5 * time.Second)
	if slices.ContainsFunc(p.c.Status().Metadata, func(g report.Group) bool { return g.Fenced }) {
		p.restore(recovery.Options{})
	}
	p.restored(restoring, began)
	stop()
	p.readAll(p.r)
	p.checkUploads()
	p.checkAside()
	p.judge()
	if !p.t.Failed() {
		p.c.Await("whole", func(s *report.Status) bool {
			return !slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Severity == "error" }) && len(s.Repair.Queue) == 0
		})
	}
}

// Each seed is three rounds of racing clients, faults, a loss of metadata and a restore, and then the stories of the log. It takes about
// three minutes of one core. Set REGROW_TEST_SEEDS after any change to the ledgers' archive or the restore. journal/random-histories.md has its runs.
func TestRandomHistories(t *testing.T) { randomHistories(t, 3) }

// This has only the stories, and takes a third of the time.
func TestRandomStoriesOfTheLog(t *testing.T) { randomHistories(t, 0) }

func randomHistories(t *testing.T, rounds int) {
	var first, last uint64
	if _, err := fmt.Sscanf(os.Getenv("REGROW_TEST_SEEDS"), "%d-%d", &first, &last); err != nil {
		t.Skip("set REGROW_TEST_SEEDS, as in 1-20")
	}
	t.Parallel()
	for seed := first; seed <= last; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		flags := fmt.Sprint("--nodes-per-site 7 --racks-per-site 7 --fragments-per-site 4 --in-memory --catalog-groups ", oneOf(r, 1, 2),
			" --profile ", oneOf(r, "mbr", "mbr", "local", "msr", "rs", "mbr --sites 3"),
			" --gateways-per-site ", oneOf(r, 1, 2), " --dead-after ", oneOf(r, "5s", "1h"),
			oneOf(r, " --reclaim-after 5s --abandon-after 20s --audit-every 3s --grace-period 30s", ""))
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				t.Log(flags)
				p := &plot{story: newStory(t, c), r: r, groups: []string{"map", "catalog1"}, copies: map[string][]int64{}, disks: map[string][]func() error{}}
				c.Fill(1e6, load.Sizes{Large: 1e4})
				p.copyAll()
				for i := 0; i < rounds && !t.Failed(); i++ {
					p.round()
				}
				p.storiesOfTheLog()
				if !t.Failed() {
					time.Sleep(time.Minute)
					p.readAll(r)
					p.judge()
					c.Verify(c.Clients)
				}
			})
		})
	}
}

package restore_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// plot is what befalls a story.
type plot struct {
	*story
	r       *rand.Rand
	groups  []string
	backups []string
	copies  map[string][]int64 // by group: revisions to go back to
	down    []string
	cut     string
	frees   bool // verdicts are freed within the run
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
	if len(p.down) > 0 {
		p.c.Lab("start", p.down...)
	}
	p.down, p.cut = nil, ""
}

func (p *plot) members(group string) []string {
	return slices.DeleteFunc(p.names("meta"), func(name string) bool { return !strings.HasPrefix(name, group+"-") })
}

// trouble has faults come and go.
func (p *plot) trouble(length time.Duration) {
	destroyed := false
	for end := time.Now().Add(length); time.Now().Before(end); p.pause(2 * time.Second) {
		switch n, site := p.r.IntN(24), oneOf(p.r, p.c.Sites...); {
		case n < 6:
			g := oneOf(p.r, p.names("gateway")...)
			p.c.Lab("kill", g)
			p.pause(500 * time.Millisecond)
			p.c.Lab("start", g)
		case n < 8:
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
			by := oneOf(p.r, 0, 3*time.Second, -3*time.Second, time.Hour, -time.Hour)
			p.c.Note("the clocks of b are off by %v", by)
			p.c.Must(p.c.Sim.Skew(by, "b"))
		case n == 14:
			p.stop("power", p.c.Sites...)
			p.mend()
		case n == 15:
			p.stop("kill", p.members(oneOf(p.r, p.groups...))...)
			p.pause(3 * time.Second)
			p.mend()
		case n < 18:
			p.mend()
			p.backUp()
		case n < 20:
			p.copyGroups()
		case n == 20:
			p.mend()
			began := time.Now()
			p.restore(recovery.Options{Merge: []string{oneOf(p.r, p.groups[1:]...)}})
			p.restored(began)
		default:
			p.mend()
		}
	}
}

func (p *plot) restored(since time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.restores = append(p.restores, deed{what: "RESTORE", expects: -1, began: since, end: time.Now()})
}

func (p *plot) backUp() {
	file := filepath.Join(p.c.Dir, fmt.Sprint("backup", len(p.backups)))
	_, err := p.c.Try("backup", file)
	if p.c.Note("%s: %v", filepath.Base(file), err); err == nil {
		p.backups = append(p.backups, file)
	}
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
	p.c.Note("restore of %q, merging %v, for %v", filepath.Base(o.Backup), o.Merge, limit)
	err = client.WithMetadata(ctx, func(cluster recovery.Cluster) (err error) {
		r, err = recovery.Restore(ctx, cluster, o)
		return err
	})
	p.t.Logf("%s restored: %v, %+v", time.Now().Format("15:04:05.000"), err, r)
	return err
}

// restore runs until one has finished. Only while something is down may it fail by itself.
func (p *plot) restore(o recovery.Options) {
	for p.r.IntN(3) == 0 {
		if p.tryRestore(o, time.Duration(1+p.r.IntN(600))*time.Millisecond) == nil {
			return
		}
	}
	for tries := 0; ; tries++ {
		err := p.tryRestore(o, 0)
		if err == nil || strings.Contains(err.Error(), "no etcd group is empty or behind") {
			return
		} else if tries == 3 {
			p.t.Fatalf("with everything running, the restore fails: %v", err)
		}
		if o.AcceptLoss = tries > 0 && strings.Contains(err.Error(), "disks that some nodes had earlier"); o.AcceptLoss {
			p.t.Log("a torn write has stopped the restore") // nothing that was acknowledged may be missing afterwards
		}
		p.mend()
		time.Sleep(10 * time.Second)
	}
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
		if a.status == http.StatusOK && (!p.frees || strings.Contains(string(a.body), "<Part>")) {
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

// fork has the catalog go back unnoticed, and take changes before it is restored.
func (p *plot) fork() {
	p.stop("kill", p.names("healer")...)
	time.Sleep(time.Second)
	p.copyGroups()
	p.scribble(p.r)
	began := time.Now()
	p.stop("destroy", p.names("gateway")...)
	for _, g := range p.groups[1:] {
		p.stop("kill", p.members(g)...)
		p.c.Sim.Etcd(g).RollBack(p.copies[g][len(p.copies[g])-1])
	}
	p.pause(oneOf(p.r, time.Second, time.Minute))
	p.mend()
	time.Sleep(4 * time.Second)
	p.scribble(p.r)
	p.restore(recovery.Options{Merge: p.groups[1:]})
	p.restored(began)
	p.readAll(p.r)
}

func (p *plot) round() {
	if p.r.IntN(3) == 0 {
		p.fork()
	}
	stop := p.start(p.r.Uint64())
	defer stop()
	p.trouble(time.Duration(1+p.r.IntN(20)) * time.Second)
	if p.r.IntN(2) == 0 { // or else the loss comes under load
		p.mend()
		stop()
		p.readAll(p.r)
		p.pause(oneOf(p.r, time.Second, 20*time.Second, 2*time.Minute))
	}
	if p.r.IntN(4) == 0 {
		p.stop("power", p.c.Sites...)
	}
	began := time.Now()
	lost := p.lose()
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
	var o recovery.Options
	if len(p.backups) > 0 && p.r.IntN(3) > 0 {
		o.Backup = oneOf(p.r, p.backups...)
	}
	p.restore(o)
	p.mend()
	time.Sleep(5 * time.Second)
	if fenced := slices.ContainsFunc(p.c.Status().Metadata, func(g report.Group) bool { return g.Fenced }); fenced || p.r.IntN(4) == 0 {
		if o.Merge = nil; !fenced {
			o.Merge = lost
		}
		p.restore(o)
	}
	p.restored(began)
	stop()
	p.c.Eventually("", func() error {
		client, err := p.c.Admin()
		p.c.Must(err)
		defer client.Close()
		return client.WithCatalog(func(c *catalog.Catalog) error {
			_ = c.ConfirmBucket(p.t.Context(), churnedBucket)
			if b, err := c.Bucket(p.t.Context(), lockedBucket); err == nil && !b.WriteOnce && !b.Unconfirmed {
				p.t.Error("the write-once bucket is an ordinary one")
			}
			_ = p.clients[lockedBucket][0].CreateBucket(p.t.Context())
			if err := c.SetWriteOnce(p.t.Context(), lockedBucket); err != nil {
				return err
			}
			return c.ConfirmBucket(p.t.Context(), plainBucket)
		})
	})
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

// Each seed is three rounds of racing clients, faults, a loss of metadata and a restore. It takes about two minutes of one
// core, and does not replay exactly, so it is not part of the suite.
// Set REGROW_TEST_SEEDS after any change to the restore. journal/random-histories.md has what it found; there is no other gain to
// measure.
func TestRandomHistories(t *testing.T) {
	var first, last uint64
	if _, err := fmt.Sscanf(os.Getenv("REGROW_TEST_SEEDS"), "%d-%d", &first, &last); err != nil {
		t.Skip("set REGROW_TEST_SEEDS, as in 1-20")
	}
	t.Parallel()
	for seed := first; seed <= last; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		groups, frees := oneOf(r, 1, 2), r.IntN(2) == 0
		flags := fmt.Sprint("--nodes-per-site 7 --racks-per-site 7 --fragments-per-site 4 --in-memory --catalog-groups ", groups,
			" --profile ", oneOf(r, "mbr", "mbr", "local", "msr", "rs", "mbr --sites 3"),
			" --gateways-per-site ", oneOf(r, 1, 2), " --dead-after ", oneOf(r, "5s", "1h"))
		if frees {
			flags += " --reclaim-after 5s --abandon-after 20s --audit-every 3s --grace-period 30s"
		} else {
			flags += " --abandon-after 1h --grace-period 1h --reclaim-after " + oneOf(r, "5s", "1h")
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				t.Log(flags)
				p := &plot{story: newStory(t, c), r: r, groups: []string{"map", "catalog1", "catalog2"}[:1+groups], copies: map[string][]int64{}}
				p.frees = frees
				c.Fill(1e6, load.Sizes{Large: 1e4}) // or a restore may doubt a backup of which most is gone
				p.copyGroups()
				for i := 0; i < 3 && !t.Failed(); i++ {
					p.round()
				}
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
	s := &story{restores: []deed{at(100, deed{what: "RESTORE"})}}
	for name, c := range map[string]struct {
		deeds           []deed
		strict, lenient bool
	}{
		"the last write stays":         {[]deed{put(1, 1, told), put(3, 2, told), get(200, 2)}, true, true},
		"an earlier one returns":       {[]deed{put(1, 1, told), put(3, 2, told), get(200, 1)}, false, false},
		"a write is lost":              {[]deed{put(1, 1, told), get(200, 0)}, false, false},
		"a deleted one returns":        {[]deed{put(1, 1, told), put(3, 0, told), get(200, 1)}, false, false},
		"a refused one is current":     {[]deed{put(1, 1, refused), get(200, 1)}, false, false},
		"an old attempt wins":          {[]deed{put(1, 1, untold), put(50, 2, told), get(200, 1)}, false, false},
		"an unanswered delete is lost": {[]deed{put(1, 1, told), put(3, 0, untold), get(5, 0), get(200, 1)}, false, true},
		"it is undone with no restore": {[]deed{put(1, 1, told), put(3, 0, untold), get(5, 0), get(50, 1)}, false, false},
	} {
		if strict, lenient := s.explains(c.deeds, false), s.explains(c.deeds, true); strict != c.strict || lenient != c.lenient {
			t.Errorf("if %s, the judge says %v, and when lenient %v", name, strict, lenient)
		}
	}
}

package restore_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// ledgerPlot is what befalls a story whose catalog is on ledgers.
type ledgerPlot struct {
	*plot
	disks map[string][]func() error // by ledger: old copies
}

// copyAll restarts the ledgers.
func (p *ledgerPlot) copyAll() {
	p.copyGroups()
	for _, l := range p.names("ledger") {
		goBack, err := p.c.Sim.Copy(l)
		p.c.Must(err)
		p.disks[l] = append(p.disks[l], goBack)
		p.c.Lab("start", l)
	}
}

// forget gives ledgers an empty disk or an old one.
func (p *ledgerPlot) forget(ledgers ...string) {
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

func (p *ledgerPlot) some(names []string) []string {
	p.r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:1+p.r.IntN(len(names))]
}

func (p *ledgerPlot) trouble(length time.Duration) {
	destroyed := false
	for end := time.Now().Add(length); time.Now().Before(end); p.pause(2 * time.Second) {
		switch n, site := p.r.IntN(24), oneOf(p.r, p.c.Sites...); {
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
			p.restored(began)
		default:
			p.mend()
		}
	}
}

// restore runs until one has finished. Only while something is down may it fail by itself.
func (p *ledgerPlot) restore() {
	for tries := 0; ; tries++ {
		err := p.tryRestore(recovery.Options{}, 0)
		if err == nil {
			return
		} else if tries == 2 {
			p.t.Fatalf("with everything running, the restore fails: %v", err)
		}
		p.mend()
		time.Sleep(10 * time.Second)
	}
}

func (p *ledgerPlot) round() {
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
	}
	p.restore()
	p.pause(5 * time.Second)
	p.mend()
	time.Sleep(5 * time.Second)
	if slices.ContainsFunc(p.c.Status().Metadata, func(g report.Group) bool { return g.Fenced }) {
		p.restore()
	}
	p.restored(began)
	stop()
	p.readAll(p.r)
	p.checkUploads()
	p.judge()
	if !p.t.Failed() {
		p.c.Await("whole", func(s *report.Status) bool {
			return !slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Severity == "error" }) && len(s.Repair.Queue) == 0
		})
	}
}

// As TestRandomHistories, but any of the ledgers may also lose their disks, or go back to old ones. Each seed takes about two
// minutes of one core. Set REGROW_TEST_SEEDS after any change to the ledgers' archive. journal/random-histories.md has its runs.
func TestRandomHistoriesOnLedgers(t *testing.T) {
	var first, last uint64
	if _, err := fmt.Sscanf(os.Getenv("REGROW_TEST_SEEDS"), "%d-%d", &first, &last); err != nil {
		t.Skip("set REGROW_TEST_SEEDS, as in 1-20")
	}
	t.Parallel()
	for seed := first; seed <= last; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		flags := fmt.Sprint("--nodes-per-site 7 --racks-per-site 7 --fragments-per-site 4 --in-memory",
			" --profile ", oneOf(r, "mbr", "mbr", "local", "msr", "rs", "mbr --sites 3"),
			" --gateways-per-site ", oneOf(r, 1, 2), " --dead-after ", oneOf(r, "5s", "1h"),
			oneOf(r, " --reclaim-after 5s --abandon-after 20s --audit-every 3s --grace-period 30s", ""))
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				t.Log(flags)
				p := &ledgerPlot{&plot{story: newStory(t, c), r: r, groups: []string{"map", "catalog1"}, copies: map[string][]int64{}}, map[string][]func() error{}}
				c.Fill(1e6, load.Sizes{Large: 1e4})
				p.copyAll()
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

package core_test

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

// TestScripts runs the stories in testdata. `go test -rewrite` records their output anew; read the difference.
//
//	cluster [profile=mbr] [per-site=3] [nodes=5] [volumes=1] [stripes=4] [page=all] [batch=all] [lists=64] [quiet=(kinds)]
//	run DURATION    does what the lines below it say (see model.do), and then lets time pass
//	queue           shows the jobs
//	site            shows the view, what volume 1 is missing and has given up, and the finished jobs
//	holds NODE      shows the stripes of volume 1 that are on its disk
//
// Stripes have 1 MiB in each position, nodes are dead after 10 s, and polls come every half second.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var m *model
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "cluster":
				m = cluster(t, d)
			case "run":
				for line := range strings.Lines(d.Input) {
					words := strings.Fields(line)
					m.do(t, words[0], words[1:])
				}
				length, err := time.ParseDuration(d.CmdArgs[0].Key)
				if err != nil {
					t.Fatal(err)
				}
				m.run(length)
			case "queue":
				for _, j := range m.core.Queue() {
					fmt.Fprintf(&m.out, "v%d: margin %d, %v (%s)\n", j.Volume, j.Margin, j.State, j.Job.State)
				}
				if left := m.core.SecondsLeft(0); left > 0 {
					fmt.Fprintf(&m.out, "at least %.0fs are left, and the limit holds repair back: %t\n", left, m.core.HeldBack())
				}
			case "site":
				m.showSite()
			case "holds":
				var stripes []int
				for slot, held := range m.nodes[topology.NodeIDOf(d.CmdArgs[0].Key)].slots {
					for s := range held {
						if slot.Volume == 1 {
							stripes = append(stripes, int(s))
						}
					}
				}
				slices.Sort(stripes)
				fmt.Fprintf(&m.out, "%s has stripes %v\n", d.CmdArgs[0].Key, stripes)
			default:
				t.Fatalf("there is no command %q", d.Cmd)
			}
			defer m.out.Reset()
			return m.out.String()
		})
	})
}

func cluster(t *testing.T, d *datadriven.TestData) *model {
	shape, nodes, volumes, stripes, batch := code.Shape{Profile: "mbr", Sites: 4, PerSite: 3}, 5, 1, 4, 0
	d.MaybeScanArgs(t, "profile", &shape.Profile)
	for name, into := range map[string]*int{"per-site": &shape.PerSite, "nodes": &nodes, "volumes": &volumes, "stripes": &stripes, "batch": &batch} {
		d.MaybeScanArgs(t, name, into)
	}
	m := newModel(shape, nodes, volumes, stripes)
	if batch > 0 {
		m.tuning.BatchStripes, m.tuning.JobBatches = batch, 3
	}
	d.MaybeScanArgs(t, "lists", &m.tuning.ListsAtOnce)
	d.MaybeScanArgs(t, "page", &m.page)
	d.MaybeScanArgs(t, "quiet", &m.quiet)
	m.elect()
	m.run(0)
	return m
}

// do is one line of a story.
func (m *model) do(t *testing.T, verb string, args []string) {
	number := func(i int) int {
		n, err := strconv.Atoi(args[i])
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	each := func(f func(*modelNode)) {
		for _, name := range args {
			f(m.nodes[topology.NodeIDOf(name)])
		}
	}
	switch verb {
	case "kill":
		each(func(n *modelNode) { n.Answered = false })
	case "start":
		each(func(n *modelNode) { n.Observation, n.boot = health.Observation{Answered: true}, n.boot+1 })
	case "return": // from a silence, with no restart
		each(func(n *modelNode) { n.Answered = true })
	case "new-disk":
		each(func(n *modelNode) { clear(n.slots); n.boot = health.NewBoot(n.boot.Disk()+1, 1) })
	case "hang":
		each(func(n *modelNode) { n.Stalled = time.Minute })
	case "recover", "recovered":
		each(func(n *modelNode) { n.Recovering = verb == "recover" })
	case "fill", "free":
		each(func(n *modelNode) { n.full = verb == "fill" })
	case "break":
		each(func(n *modelNode) { n.broken = true })
	case "seek":
		each(func(n *modelNode) { n.seeks = true })
	case "slow":
		each(func(n *modelNode) { n.Took = time.Second })
	case "lag": // it has yet to send all that it was asked for
		each(func(n *modelNode) { n.owed = 1 << 40 })
	case "stall":
		each(func(n *modelNode) { n.Stalled = health.AnswerLimit })
	case "deafen", "hear":
		each(func(n *modelNode) { n.deaf = verb == "deafen" })
	case "give-away":
		m.giveAway()
	case "drain-site":
		m.drainSite(args[0])
	case "remove":
		m.remove(args[0])
	case "unreached", "reached":
		m.unreached[byte(number(0))] = verb == "unreached"
	case "unlisted":
		m.unlisted[byte(number(0))] = true
	case "readable":
		delete(m.unreadable, byte(number(0)))
	case "far-seal", "far-swap":
		m.replaceFar(verb == "far-swap")
	case "poll": // with no Tick after it
		m.poll()
	case "tick": // with no poll before it
		m.step(core.Tick{})
	case "strangers": // answers from processes that have left the cluster file, and damage in a volume that is not in the map
		m.step(core.NodePolled{Node: topology.NodeIDOf("a99")})
		m.step(core.GatewayPolled{Gateway: "gateway99"})
		m.nodes[topology.NodeIDOf("a1")].damage = map[volume.ID]uint64{99: 1}
		fmt.Fprintln(&m.out, "a99 is", m.core.Node(topology.NodeIDOf("a99")).Word(0))
	case "stranded": // reclaim has compared this node's copy of position 0
		m.step(core.Stranded{Volume: 1, Node: topology.NodeIDOf(args[0])})
	case "refuse":
		m.refuse()
	case "answer-cancelled":
		for _, command := range m.cancelled {
			m.pending = append(m.pending, command)
			m.answer(len(m.pending)-1, nil)
		}
		m.cancelled = nil
	case "erase":
		each(func(n *modelNode) { clear(n.slots) })
	case "lose", "rot": // NODE STRIPE, of volume 1; a node knows of rot
		n := m.nodes[topology.NodeIDOf(args[0])]
		for slot, stripes := range n.slots {
			if slot.Volume == 1 {
				delete(stripes, byte(number(1)))
			}
		}
		if verb == "rot" {
			n.damage = map[volume.ID]uint64{1: uint64(number(1))}
		}
	case "drain":
		m.Draining[topology.NodeIDOf(args[0])] = true
		m.publish()
	case "delete":
		m.dead[byte(number(0))] = true
	case "reclaim":
		m.step(core.Freed{Volume: 1, Stripes: []stripe.ID{{byte(number(0))}}})
	case "unreadable":
		m.unreadable[byte(number(0))] = true
	case "postpone": // every batch that is not urgent
		m.postponing = true
	case "far-absent": // in site b; with no names, none is
		var view placement.View
		for _, name := range args {
			view.Set(topology.NodeIDOf(name), health.Node{Absent: true})
		}
		m.views[1] = view
	case "far-dead":
		for _, name := range args {
			m.Standings[topology.NodeIDOf(name)] = health.Standing{Dead: true}
		}
		m.publish()
	case "far-back":
		delete(m.Standings, topology.NodeIDOf(args[0]))
		m.publish()
	case "no-batches": // their polls say so
		each(func(n *modelNode) { n.batches = map[volume.ID]int{} })
	case "unled": // site b
		m.step(core.Unled{Sites: []topology.SiteID{1}})
	case "far-emptied": // in site b, whose healer has an intent on volume 1
		for _, name := range args {
			m.Standings[topology.NodeIDOf(name)] = health.Standing{Boot: health.Boot(1).Unverified()}
		}
		m.Volumes[1] = m.Volumes[1].Seal(1, nil)
		m.publish()
	case "cut":
		delete(m.views, m.Cluster.Site(args[0]).ID)
	case "gateway":
		m.gateway = args[0]
	case "budget": // bytes a second
		m.LinkBudget = int64(number(0))
		m.publish()
	case "links": // the same, for each of the three into this site
		m.LinkBudget, m.Budgets = 3*int64(number(0)), make(map[[2]topology.SiteID]int64)
		for _, from := range m.Cluster.Sites[1:] {
			m.Budgets[[2]topology.SiteID{from.ID, 0}] = int64(number(0))
		}
		m.publish()
	case "limit": // MiB a second
		m.Limit = int64(number(0)) << 20
		m.publish()
	case "maintenance": // with no names, none is in it
		m.Maintenance = make(map[topology.NodeID]bool)
		for _, name := range args {
			m.Maintenance[topology.NodeIDOf(name)] = true
		}
		m.publish()
	case "pause", "resume":
		m.Paused = verb == "pause"
		m.publish()
	case "restore": // the map, with these nodes as guesses for the site's positions of volume 1; "-" is one that was seen
		v := m.Volumes[1]
		for p, name := range args {
			if at := code.Position(p); name != "-" {
				v = v.Through(at, topology.NodeIDOf(name)).WithGuessed(v.Guessed.With(at))
			}
		}
		m.Volumes[1] = v
		clear(m.Standings)
		m.elect()
	case "forge": // NODE POSITION, of volume 1
		m.install(topology.NodeIDOf(args[0]), m.Volumes[1].Slot(code.Position(number(1))), 1)
	case "spares": // of volume 1, on these nodes
		m.Cluster.Spares = volume.MostSpares
		for spare, name := range args {
			for s := range m.stripes {
				m.install(topology.NodeIDOf(name), m.Volumes[1].SpareSlot(0, spare), s+1)
			}
		}
	case "junk":
		each(func(n *modelNode) { n.junk = true })
	case "elect":
		m.elect()
	case "delay", "release": // a kind of command
		m.delayed[args[0]] = verb == "delay"
	case "answer": // so many of the calls that are delayed
		for range number(0) {
			m.answer(0, nil)
		}
	case "answer-last":
		m.answer(len(m.pending)-1, nil)
	case "lose-answer":
		m.answer(0, errors.New("no answer"))
	default:
		t.Fatalf("there is no verb %q", verb)
	}
}

func (m *model) showSite() {
	view, v := m.core.View(), m.Volumes[1]
	for i, word := range []string{"down", "full", "slow", "leaving"} {
		for _, p := range m.Cluster.Sites[0].Nodes {
			if n := view.Nodes[p.ID]; []bool{n.Absent, !n.TakesObjects(), n.Slow, n.Shunned()}[i] {
				fmt.Fprintf(&m.out, "%s is %s\n", p.Name, word)
			}
		}
	}
	fmt.Fprintf(&m.out, "v1 is missing %v, and has given up %d stripes\n", m.names(v, m.core.Missing(v)), v.Lost())
	if jobs, marked := m.core.Remembered(); jobs+marked > 0 {
		fmt.Fprintf(&m.out, "the core keeps %d jobs, and marks in %d volumes\n", jobs, marked)
	}
	for _, j := range m.core.Finished() {
		fmt.Fprintf(&m.out, "v%d was rebuilt from %.1fs to %.1fs\n", j.Volume, float64(j.Started)/1e3, float64(j.Finished)/1e3)
	}
}

func kind(c core.Command) string { return strings.ToLower(reflect.TypeOf(c).Name()) }

func callOf(c core.Command) core.Call {
	return reflect.ValueOf(c).FieldByName("Call").Interface().(core.Call)
}

func (m *model) name(id topology.NodeID) string {
	if name, removed := m.removed[id]; removed {
		return name
	}
	return m.Cluster.Node(id).Name
}

func (m *model) names(v *volume.Volume, positions code.Set) (names []string) {
	for p := range positions.All() {
		names = append(names, m.name(v.Nodes[p]))
	}
	return names
}

// describe gives a command's line in the transcript.
func (m *model) describe(command core.Command) (line string) {
	add := func(condition bool, format string, args ...any) {
		if condition {
			line += fmt.Sprintf(format, args...)
		}
	}
	switch q := command.(type) {
	case core.Seal:
		add(true, "seal v%d", q.Volume)
		for _, move := range q.Moves {
			add(true, ", %s moves to %s", m.name(m.Volumes[q.Volume].Nodes[move.Position]), m.name(move.To))
		}
		for _, claim := range q.Claims {
			add(true, ", %s gets position %d", m.name(claim.Node), claim.Position)
		}
	case core.Take:
		add(true, "take v%d from %s, onto", q.Volume, m.Cluster.Sites[q.Donor].Name)
		add(len(q.Moves) == 0, " no node")
		for _, move := range q.Moves {
			add(true, " %s", m.name(move.To))
		}
	case core.List:
		add(true, "list v%d", q.Volume.ID)
		add(q.After[0] > 0, " after %d", q.After[0])
		add(q.Thorough, ", thoroughly")
		add(q.Thorough && q.Needed != q.Volume.Positions(0), ", and yet not waiting for all")
	case core.ListSurplus:
		add(true, "list what %s has of v%d and %s lacks", m.name(q.From), q.Slot.Volume, m.name(q.To))
		add(q.After[0] > 0, " after %d", q.After[0])
	case core.Sift:
		add(true, "sift %d stripes of v%d", len(q.Stripes), q.Volume.ID)
	case core.Settle:
		add(true, "settle %d stripes of v%d", len(q.Stripes), q.Volume.ID)
	case core.Rebuild:
		first, last := q.Stripes[0].ID[0], q.Stripes[len(q.Stripes)-1].ID[0]
		add(true, "rebuild v%d stripe %d", q.Volume.ID, first)
		add(last != first, "-%d", last)
		for _, h := range q.Wanted {
			add(true, " for %s", m.name(h.Node))
			add(!q.Unusable.Has(h.Position), " from %s", m.name(q.Volume.Nodes[h.Position]))
		}
		add(q.Unusable.Has(q.Wanted[0].Position), " without %s", strings.Join(m.names(q.Volume, q.Unusable), " "))
		add(!q.Spare.Empty(), ", sparing %s", strings.Join(m.names(q.Volume, q.Spare), " "))
		for spare := range q.SpareNodes.Set().All() {
			add(true, ", spare on %s", m.name(q.SpareNodes[spare]))
		}
		add(q.Urgent, ", urgent")
	case core.DropJunk:
		add(true, "drop the spare on %s", m.name(q.Node))
	case core.Swap:
		add(true, "swap v%d", q.Volume)
	case core.Record: // but not each growth of an absence
		for _, id := range slices.SortedFunc(maps.Keys(q.Standings), func(a, b topology.NodeID) int { return strings.Compare(m.name(a), m.name(b)) }) {
			is, was := q.Standings[id], m.Standings[id]
			add(is.Dead != was.Dead, " %s dead=%t", m.name(id), is.Dead)
			add(is.Boot != was.Boot && is.Boot != is.Boot.Unverified(), " %s verified", m.name(id))
			add(is.Boot != was.Boot && is.Boot == is.Boot.Unverified(), " %s unverified", m.name(id))
		}
		if line != "" {
			line = "record" + line
		}
	case core.Cancel:
		add(true, "cancel a call")
	case core.Log:
		add(true, "# %s:", q.Message)
		for pair := range slices.Chunk(q.Args, 2) {
			add(true, " %v=%q", pair[0], fmt.Sprint(pair[1]))
		}
		line = strings.TrimSuffix(line, ":")
	}
	return line
}

package lab

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// These tests are about processes and files, so the test binary stands in for every role.
// The labs in test/ run the real ones.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "lab" {
		os.Exit(m.Run())
	}
	c, name, dir := must((&Lab{Dir: filepath.Dir(os.Args[5])}).Topology()), os.Args[7], os.Args[9]
	if name == os.Getenv("FAIL") {
		panic("no disk here")
	}
	if name == "a-healer1" {
		signal.Ignore(syscall.SIGTERM)
	}
	addr := c.Sites[0].Proxy
	if p := c.Process(name); p != nil {
		if _, port := splitAddr(p.Addr); p.Role == topology.Gateway {
			addr = p.S3Addr
		} else {
			addr = fmt.Sprintf("%s:%d", portsAfter(c).host, port)
		}
	}
	fmt.Fprintln(must(os.OpenFile(filepath.Join(dir, "runs"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)))
	panic(http.Serve(must(net.Listen("tcp", addr)), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func tiny(t *testing.T) Options {
	o := Defaults()
	o.Dir, o.Sites, o.NodesPerSite, o.RacksPerSite, o.GatewaysPerSite = t.TempDir(), 3, 10, 5, 1
	o.Profile, o.Etcd = "rs", []string{"https://etcd.example.org:2379"}
	t.Cleanup(func() { (&Lab{Dir: o.Dir}).stopAll(0) })
	return o
}

func find(l *Lab, name string) Process {
	all := must(l.Info()).Processes
	return all[slices.IndexFunc(all, func(p Process) bool { return p.Name == name })]
}

// runs says how often a process has started on its present disk.
func runs(p Process) int { return len(must(os.ReadFile(filepath.Join(p.Dir, "runs")))) }

func TestVerbs(t *testing.T) {
	l := must(Up(t.Context(), tiny(t)))
	first := find(l, "a-node001")
	expect := func(state State, wantRuns int) {
		t.Helper()
		p := find(l, first.Name)
		if p.State != state || p.Addr != first.Addr || listening(p.Addr) != (state != Stopped) || runs(p) != wantRuns {
			t.Fatalf("got %+v after %d runs, want it %s after %d", p, runs(p), state, wantRuns)
		}
	}
	must(l.Pause(first.Name))
	expect(Paused, 1)
	must(l.Start(t.Context(), first.Name))
	expect(Paused, 1)
	must(l.Resume(first.Name))
	expect(Running, 1)
	if rack := must(l.Kill("a-rack1", first.Name)); len(rack) != 2 {
		t.Errorf("killed %v", rack)
	}
	expect(Stopped, 1)
	must(l.Start(t.Context(), first.Name))
	expect(Running, 2)
	must(l.Restart(t.Context(), first.Name))
	expect(Running, 3)
	if _, err := l.Kill(first.Name, "nobody"); err == nil {
		t.Error("an unknown name passed")
	}
	expect(Running, 3)
	must(l.Destroy(first.Name))
	must(l.Start(t.Context(), first.Name))
	expect(Running, 1)
	if mode := must(os.Stat(l.infoFile())).Mode(); mode != 0o600 {
		t.Errorf("lab.json has mode %v", mode)
	}
}

func TestDownLeavesNothingRunning(t *testing.T) {
	l := must(Up(t.Context(), tiny(t)))
	info := must(l.Info())
	must(l.Pause("a"))
	check(t, l.Cut("b"))
	// As if `up` had been killed before it saved the pids.
	check(t, l.writeInfo(Info{Version: infoVersion}))
	alias := filepath.Join(t.TempDir(), "alias")
	check(t, os.Symlink(l.Dir, alias))
	check(t, must(Open(alias)).Down())
	for _, p := range info.Processes {
		if statusOf(p.PID).state() != Stopped || listening(p.Addr) {
			t.Errorf("%s is still there", p.Name)
		}
	}
	if slices.ContainsFunc(must(l.Links()).Links, func(l Traffic) bool { return l.Cut }) {
		t.Error("a cut outlived the lab")
	}
}

func TestUpRightAfterSIGKILLKeepsSettingsAndData(t *testing.T) {
	o := tiny(t)
	before := must(must(Up(t.Context(), o)).Info())
	for _, p := range before.Processes {
		check(t, syscall.Kill(p.PID, syscall.SIGKILL))
	}
	o.NodesPerSite = 11
	after := must(must(Up(t.Context(), o)).Info())
	if after.SecretKey != before.SecretKey || len(after.Processes) != len(before.Processes) {
		t.Fatal("the lab changed")
	}
	for i, p := range after.Processes {
		if was := before.Processes[i]; p.State != Running || p.PID == was.PID || p.Addr != was.Addr {
			t.Errorf("%+v was %+v", p, was)
		}
	}
}

func TestAReusedPidIsLeftAlone(t *testing.T) {
	l := must(Up(t.Context(), tiny(t)))
	must(l.Kill(Link))
	bystander := exec.Command("cat")
	input := must(bystander.StdinPipe())
	check(t, bystander.Start())
	info := must(l.Info())
	info.Processes[0].PID, info.Processes[0].State = bystander.Process.Pid, Running
	check(t, l.writeInfo(info))
	must(l.Kill(Link))
	check(t, l.signal(&info.Processes[0], syscall.SIGKILL))
	check(t, l.Down())
	input.Close()
	check(t, bystander.Wait())
}

func TestConcurrentCommandsStartEachProcessOnce(t *testing.T) {
	o := tiny(t)
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() { must(must(Up(t.Context(), o)).Start(t.Context(), "a-rack1")) })
	}
	wg.Wait()
	for _, p := range must(must(Open(o.Dir)).Info()).Processes {
		if p.Role == topology.Node && (p.State != Running || runs(p) != 1) {
			t.Errorf("%s is %s after %d runs", p.Name, p.State, runs(p))
		}
	}
}

func TestAFailedStartSaysWhyAndCleansUp(t *testing.T) {
	t.Setenv("FAIL", "c-node010")
	o := tiny(t)
	if _, err := Up(t.Context(), o); err == nil || !strings.Contains(err.Error(), "c-node010.log") {
		t.Errorf("got %v", err)
	}
	if left := (&Lab{Dir: o.Dir}).scan(); len(left) > 0 {
		t.Errorf("left %v", left)
	}
}

func TestUpSparesARealClustersFolder(t *testing.T) {
	o := tiny(t)
	check(t, os.WriteFile(filepath.Join(o.Dir, "cluster.yaml"), []byte("name: mine"), 0o644))
	if _, err := Up(t.Context(), o); err == nil || string(must(os.ReadFile(filepath.Join(o.Dir, "cluster.yaml")))) != "name: mine" {
		t.Errorf("got %v", err)
	}
}

func TestAddAndRemoveNodes(t *testing.T) {
	l := must(Up(t.Context(), tiny(t)))
	if _, err := l.RemoveNodes("b-node002"); err == nil || find(l, "b-node002").State != Running {
		t.Fatalf("left too few nodes for the profile: %v", err)
	}
	added := must(l.AddNodes(t.Context(), "b", "", 2))
	removed := must(l.RemoveNodes("b-node002", "b-node012"))
	added = append(added, must(l.AddNodes(t.Context(), "b", "b-rack1", 1))...)
	var got []string
	for _, p := range slices.Concat(added, removed) {
		got = append(got, fmt.Sprint(p.Name, " ", p.Rack, " ", statusOf(p.PID).state()))
	}
	want := []string{
		"b-node011 b-rack6 running", "b-node012 b-rack6 stopped", "b-node013 b-rack1 running",
		"b-node002 b-rack1 stopped", "b-node012 b-rack6 stopped",
	}
	if !slices.Equal(got, want) || len(must(topology.Load(l.ClusterFile())).Site("b").Nodes) != 11 {
		t.Errorf("got %q", got)
	}
}

func TestTheClusterFileSaysWhatTheOptionsDid(t *testing.T) {
	for _, change := range []func(*Options){
		func(*Options) {},
		func(o *Options) { o.Sites, o.Metrics, o.Link, o.NodeRate, o.Cache = 3, true, 0, 5e6, 1<<20 },
		func(o *Options) { o.NodesPerSite, o.CatalogGroups, o.DeadAfter = 300, 3, 1500*time.Millisecond },
		func(o *Options) { o.LinkPrice = map[string]float64{"a:b": 0.5} },
	} {
		o := Defaults()
		change(&o)
		want := must(o.Cluster())
		for _, p := range want.Processes() {
			if p.Role == topology.Node {
				p.ID = topology.NodeIDOf(p.Name)
			}
		}
		text := format(want)
		got := must(topology.Parse("cluster.yaml", text))
		if !reflect.DeepEqual(got.Sites, want.Sites) || !reflect.DeepEqual(got.Groups, want.Groups) ||
			!reflect.DeepEqual(got.Links, want.Links) || got.Timing != want.Timing || got.CacheBytes != want.CacheBytes {
			t.Errorf("%+v came out as:\n%s", o, text)
		}
	}
}

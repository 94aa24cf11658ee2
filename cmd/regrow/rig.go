package main

// The rig runs a real cluster on separate machines, with modelled disks that book each call to its cause. It is scratch.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/role"
	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
	"github.com/regrow-archive/regrow/internal/testbed/scalehook"
)

// dial reads a number from the folder of settings.
func dial(name string) float64 {
	text, _ := os.ReadFile(filepath.Join(os.Getenv("RIG_DIALS"), name))
	n, _ := strconv.ParseFloat(strings.TrimSpace(string(text)), 64)
	return n
}

func rigFile(name string) *os.File {
	f, err := os.OpenFile(filepath.Join(os.Getenv("RIG_RECORDS"), name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		panic(err)
	}
	return f
}

type roomy struct{ vfs.FS }

func (roomy) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 15e12, AvailBytes: 15e12 - 4e9, UsedBytes: 4e9}, nil
}

var rigCauses = [][2]string{
	{"scrub", "(*node).scrub"}, {"tidy", "(*Store).tidy"}, {"probe", "(*node).probe"}, {"probe", "node/witness."}, {"index", "pebble/v2."},
	{"files", "(*tail).create"}, {"seal", "(*seal"}, {"seal", ").Seal"}, {"spare", "(*Store).AddSpares"},
	{"repair", "(*Turn).Slice"}, {"repair", "(*Store).Install"},
}

type rigAccount struct {
	mu     sync.Mutex
	stacks map[[24]uintptr]string
	spent  map[string]disk.Counters
}

func (a *rigAccount) audit(call disk.Call) disk.Counters {
	var s [24]uintptr
	depth := runtime.Callers(3, s[:])
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.stacks[s] == "" {
		names := ""
		for frames, more := runtime.CallersFrames(s[:depth]), true; more; {
			var f runtime.Frame
			f, more = frames.Next()
			names += f.Function + " "
		}
		a.stacks[s] = "client"
		for _, c := range rigCauses {
			if strings.Contains(names, c[1]) {
				a.stacks[s] = c[0]
				break
			}
		}
	}
	cause := a.stacks[s] + map[bool]string{false: "R", true: "W"}[call.Write]
	a.spent[cause] = a.spent[cause].Plus(call.Cost)
	return call.Cost
}

func rig(ctx context.Context, p *role.Process) (err error) {
	if os.Getenv("RIG_DIALS") == "" {
		return nil
	}
	a, panel := &rigAccount{stacks: map[[24]uintptr]string{}, spent: map[string]disk.Counters{}}, new(disk.Panel)
	if p.Role == topology.Node {
		p.FS, err = disk.Open(roomy{vfs.Default}, disk.Options{Dir: p.Dir, Size: 15e12, Panel: panel, SkipSync: true, Audit: a.audit})
	}
	records, profiled := json.NewEncoder(rigFile(p.Name+".use")), dial("profile")
	go func() {
		for n := 0; ctx.Err() == nil; n++ {
			panel.SetFactor(dial("disk"))
			scalehook.Filling.Store(int64(dial("filling")))
			scalehook.Segment.Store(int64(dial("segment")))
			if now := dial("profile"); now != profiled {
				profiled = now
				f := rigFile(fmt.Sprintf("%s.%v.prof", p.Name, now))
				if pprof.StartCPUProfile(f) == nil {
					time.AfterFunc(15*time.Second, pprof.StopCPUProfile)
				}
			}
			if p.Role != topology.Node || p.Self.Site == 0 || n%5 == 0 {
				var u syscall.Rusage
				_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
				spent := map[string][4]int64{}
				a.mu.Lock()
				for cause, c := range a.spent {
					spent[cause] = [4]int64{c.Moving.Milliseconds(), c.Seeking.Milliseconds(), (c.Read + c.Written) / 1e3, c.Syncs}
				}
				a.mu.Unlock()
				_ = records.Encode([]any{time.Now().UnixMilli(), (u.Utime.Nano() + u.Stime.Nano()) / 1e6, u.Maxrss / 1024, spent})
			}
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		}
	}()
	return err
}

type rigLoadCmd struct {
	Index, Of, Nodes, Images, Small, Workers int
	Seed                                     uint64
	endpointFlags
}

type rigTally struct {
	N, Failed, Wrong int
	Ms               map[int]int    // of those served, by 8 × log2
	Errors           map[string]int `json:",omitempty"`
}

// Run fills its share, and then sends its share of the peak, times the dials "load" and "images". The dial "verify" ends that.
func (c *rigLoadCmd) Run(ctx context.Context) error {
	clients, err := c.clients()
	if err != nil {
		return err
	}
	for dial("fill") == 0 || clients[0].CreateBucket(ctx) != nil {
		time.Sleep(300 * time.Millisecond)
	}
	records := json.NewEncoder(rigFile(fmt.Sprint("client", c.Index, ".req")))
	var written []load.Object
	note := func(stage string, r load.Record) {
		tallies := map[string]*rigTally{}
		for _, s := range r {
			if s.Op == 0 {
				continue
			}
			class := s.Op.String() + map[bool]string{false: "-small", true: "-image"}[s.Object.Size > 1e6]
			key := fmt.Sprint(stage, " ", s.Due.Unix(), " ", class)
			if tallies[key] == nil {
				tallies[key] = &rigTally{Ms: map[int]int{}, Errors: map[string]int{}}
			}
			t := tallies[key]
			t.N++
			switch {
			case s.Err == nil:
				t.Ms[int(8*math.Log2(max(s.Latency.Seconds()*1e3, 1)))]++
				if stage == "load" && class == "PUT-image" {
					written = append(written, s.Object)
				}
				continue
			case errors.Is(s.Err, load.ErrWrong):
				t.Wrong++
			default:
				t.Failed++
			}
			t.Errors[s.Err.Error()]++
		}
		_ = records.Encode(tallies)
	}
	store := func(objects []load.Object, workers int) {
		for len(objects) > 0 && ctx.Err() == nil {
			r := clients.PutAll(ctx, objects, load.Batch{Workers: workers, Done: func(s load.Sample) {
				if s.Err != nil {
					time.Sleep(500 * time.Millisecond)
				}
			}})
			note("fill", r)
			objects = nil
			for _, s := range r {
				if s.Err != nil {
					objects = append(objects, s.Object)
				}
			}
		}
	}
	images := load.Dataset("fill", c.Seed, int64(c.Images)*disktime.ImageBytes, load.Sizes{Large: disktime.ImageBytes})
	mine := images[c.Index*len(images)/c.Of : (c.Index+1)*len(images)/c.Of]
	churn := &load.Churn{Seed: 1 + uint64(c.Index), Size: 4 << 10}
	small := churn.Fresh(c.Small / c.Of)
	var both sync.WaitGroup
	var done atomic.Int64
	both.Go(func() {
		for i := range small { // slowly, beside the images
			for done.Load() >= 48 {
				time.Sleep(10 * time.Millisecond)
			}
			done.Add(1)
			both.Go(func() {
				for clients[0].Put(ctx, small[i]) != nil && ctx.Err() == nil {
					time.Sleep(time.Second)
				}
				done.Add(-1)
			})
		}
	})
	store(mine, c.Workers)
	both.Wait()
	churn.Admit(small...)
	fmt.Println("filled")

	var all []*load.Traffic
	var set [3]float64
	for round := uint64(0); dial("verify") == 0 && ctx.Err() == nil; time.Sleep(time.Second) {
		if now := [3]float64{dial("load"), dial("images"), dial("churn")}; now != set {
			set, round = now, round+1
			for _, t := range all {
				t.Cease()
			}
			share := float64(c.Nodes) / float64(c.Of)
			mixes := bench.Mixes(disktime.Tidewater, c.Nodes, false, images, nil)[:2]
			for i := range mixes {
				mixes[i].Seed, mixes[i].Prefix = c.Seed<<20+uint64(c.Index)<<10+round<<2+uint64(i), "live"
				mixes[i].ReadRate *= set[0] / float64(c.Of)
				mixes[i].WriteRate *= set[1] / float64(c.Of)
			}
			churn.WriteRate, churn.DeleteRate = set[0]*share*2000/1200, set[0]*share*2000/1200
			churn.ReadRate = set[0] * share * 1.5
			if each := set[2] / float64(c.Of); each > 0 { // the whole target's requests, all small
				churn.WriteRate, churn.DeleteRate, churn.ReadRate = 2000*each, 2000*each, 9000*each
			}
			all = append(all, clients.Start(ctx, mixes...), clients.StartChurn(ctx, churn))
		}
		var r load.Record
		for _, t := range all {
			r = append(r, t.Take()...)
		}
		note("load", r)
	}
	for _, t := range all {
		note("load", t.Stop())
	}
	fmt.Println("stopped")
	r := append(clients.GetAll(ctx, churn.Members(), load.Batch{Workers: 32}),
		clients.GetEnds(ctx, append(written, mine...), int64(dial("verify")), load.Batch{Workers: 4})...)
	note("verify", r)
	fmt.Println("verified", len(r), r.Err())
	return nil
}

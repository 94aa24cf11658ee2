package scale_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/disk"
	"github.com/regrow-archive/regrow/internal/testbed/scalehook"
)

// padding is a fragment's record, over what it would be if its manifest and its blocks' trailers had shrunk too.
const padding = 1.037

const (
	repairReads  = "repair's coded reads"
	repairWrites = "repair's coded writes"
)

// causes are looked for among the functions on a call's stack, in order. The rest are the clients'.
var causes = []struct{ cause, function string }{
	{"the scrub", "(*node).scrub"},
	{"tidying", "(*Store).tidy"},
	{"probes and witnesses", "(*node).probe"},
	{"probes and witnesses", "node/witness."},
	{"the index", "pebble/v2."},
	{"new files", "(*tail).create"},
	{"seals", "(*seal"},
	{"seals", ").Seal"},
	{"spares' writes", "(*Store).AddSpares"},
	{"repair's", "(*Turn).Slice"},
	{"repair's", "(*Store).Install"},
}

type stack [24]uintptr

// account prices every call to a disk, and books those to the survivors' disks by their cause.
type account struct {
	survivors map[string]int // each one's place in disks

	mu     sync.Mutex
	stacks map[stack]string
	spent  map[string]disk.Counters
	disks  []work

	healing bool
}

func newAccount(survivors []string) *account {
	a := &account{survivors: map[string]int{}, stacks: map[stack]string{}, spent: map[string]disk.Counters{}}
	for i, name := range survivors {
		a.survivors[name], a.disks = i, append(a.disks, work{node: name})
	}
	return a
}

// noteLoss is told which survivors turn slow with it.
func (a *account) noteLoss(halfSpeed []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.healing = true
	for _, node := range halfSpeed {
		a.disks[a.survivors[node]].halfSpeed = true
	}
}

// coded says whether a file holds fragments of coded stripes. Only those fill the page cache, which is written out under no name.
func coded(file string) bool {
	number, _, _ := strings.Cut(filepath.Base(file), "-")
	volume, err := strconv.ParseUint(number, 10, 32)
	_, known := scalehook.Coded.Load(uint32(volume))
	return file == "" || err == nil && known && strings.HasSuffix(file, ".seg")
}

func (a *account) audit(node string, call disk.Call) disk.Counters {
	cost, kind := call.Cost, " coded"
	if coded(call.File) {
		cost.Moving = time.Duration(float64(cost.Moving) / padding)
	} else { // whole copies are mostly heads, and the index is as large as ever, so these move at the true rate
		cost.Moving, kind = cost.Moving/shrink, " small"
	}
	i, survives := a.survivors[node]
	if !survives {
		return cost
	}
	var s stack
	depth := runtime.Callers(5, s[:]) // from the file's method on
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.stacks[s] == "" {
		a.stacks[s] = causeOf(s[:depth])
	}
	cause := a.stacks[s]
	if cause == "repair's" && !a.healing { // the same calls read for the spares, whose making pauses during a repair
		cause = "spares' reads"
	}
	if cause == "clients'" || cause == "repair's" {
		cause += kind + map[bool]string{false: " reads", true: " writes"}[call.Write]
	}
	a.spent[cause] = a.spent[cause].Plus(a.disks[i].add(cause, cost))
	return cost
}

func causeOf(callers []uintptr) string {
	var functions strings.Builder
	for frames, more := runtime.CallersFrames(callers), true; more; {
		var f runtime.Frame
		f, more = frames.Next()
		functions.WriteString(f.Function + " ")
	}
	for _, c := range causes {
		if strings.Contains(functions.String(), c.function) {
			return c.cause
		}
	}
	return "clients'"
}

// A reading is the account at one time.
type reading struct {
	at    time.Time
	spent map[string]disk.Counters
	disks []work
}

func (a *account) read() reading {
	a.mu.Lock()
	defer a.mu.Unlock()
	return reading{time.Now(), maps.Clone(a.spent), slices.Clone(a.disks)}
}

// moved is the bytes that repair has read and written, which measure its progress more evenly than those installed.
func (r reading) moved() int64 { return r.spent[repairReads].Read + r.spent[repairWrites].Written }

// table shows how the mean survivor spent its time between two readings.
func (a *account) table(from, to reading) string {
	var b strings.Builder
	seconds, idle := to.at.Sub(from.at).Seconds()*float64(len(a.survivors)), 100.0
	const row = "  %-24s %7s %17s %12s %9s\n"
	fmt.Fprintf(&b, row, "", "bytes", "seeks and syncs", "accesses/s", "syncs/s")
	for _, cause := range slices.Sorted(maps.Keys(to.spent)) {
		c := to.spent[cause].Since(from.spent[cause])
		moving, seeking := 100*c.Moving.Seconds()/seconds, 100*c.Seeking.Seconds()/seconds
		idle -= moving + seeking
		if moving+seeking >= 0.05 {
			fmt.Fprintf(&b, "  %-24s %6.1f%% %16.1f%% %12.2f %9.2f\n",
				cause, moving, seeking, float64(c.Accesses)/seconds, float64(c.Syncs)/seconds)
		}
	}
	fmt.Fprintf(&b, "  %-24s %6.1f%%", "idle", idle)
	return b.String()
}

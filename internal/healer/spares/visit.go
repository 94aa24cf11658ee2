package spares

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/scalehook"
)

const (
	nodesOfBatch = 12       // about so many disks work for one, each for a part of its time
	usualRun     = 32 << 20 // that one of them reads for it
	// While clients use the disks, a lane rests so that spares take about 6% of their time, and otherwise five times that.
	idleClients, besideClients = 0.005, 5
)

// Pace is how fast a site makes spares.
type Pace struct {
	Lanes int     // batches at a time
	every float64 // a lane begins one in so many times the disks' work for it
}

// PaceFor is given the share of the disks' time that clients take.
func PaceFor(nodes int, clients float64) Pace {
	if scalehook.Filling.Load() > 0 {
		return Pace{nodes / 4, 1}
	}
	nodes = max(nodes, 1)
	lanes, slower := (nodes+nodesOfBatch-1)/nodesOfBatch, 1
	if clients > idleClients {
		slower = besideClients
	}
	return Pace{lanes, float64(lanes*nodesOfBatch*slower) / float64(nodes)}
}

// Rest is for a lane whose batch took so long. What it took beyond a spinning disk's time was spent waiting for clients, the network
// or a starved machine, and counts as rest. Otherwise spares would fall behind the writes wherever those are busy.
func (p Pace) Rest(b Batch, took time.Duration) time.Duration {
	disk, bytes := disktime.Reference, float64(b.bytes())
	work := min(took.Seconds(), disk.RunSeconds(disktime.Work{}, bytes, false)+disk.RunSeconds(disktime.Work{}, bytes, true))
	return max(0, time.Duration(p.every*work*float64(time.Second))-took)
}

// RunBytes is the most that a batch reads of each helper, so that it leaves half of a worker's memory to repair.
func RunBytes(workMemory int64) int64 { return min(usualRun, workMemory/2/nodesOfBatch) }

// Lists are one page of a volume's lists.
type Lists struct {
	Holders [][]stripe.Entry // of a few of them
	Spares  [volume.MostSpares][]stripe.Entry
}

// A Batch is stripes that the same spares lack.
type Batch struct {
	Spares  []int
	Stripes []stripe.Entry
}

// bytes is what each helper reads.
func (b Batch) bytes() (bytes int64) {
	for _, e := range b.Stripes {
		bytes += int64(e.Length)
	}
	return bytes
}

// Compare gives, for each spare with a home, the stripes that none of the holders has. And it gives batches, the latest first, of
// those that all of them have and some spare lacks. Others are being written or freed, or are what a failed write has left.
func (t *Task) Compare(l Lists, runBytes int64, mostStripes int) (dead [volume.MostSpares][]stripe.ID, batches []Batch) {
	votes := make(map[stripe.Entry]int)
	for _, list := range l.Holders {
		for _, e := range list {
			votes[e]++
		}
	}
	var has [volume.MostSpares]map[stripe.Entry]bool
	for spare, list := range l.Spares {
		has[spare] = make(map[stripe.Entry]bool, len(list))
		for _, e := range list {
			if has[spare][e] = true; votes[e] == 0 && t.Prune {
				dead[spare] = append(dead[spare], e.ID)
			}
		}
	}
	var size int64
	for _, e := range l.Holders[0] {
		var lacking []int
		for spare, home := range t.Homes {
			if home != 0 && !has[spare][e] {
				lacking = append(lacking, spare)
			}
		}
		if votes[e] < len(l.Holders) || lacking == nil || e.ID.Compare(t.Unproven) <= 0 {
			continue
		}
		last := len(batches) - 1
		if size += int64(e.Length); last < 0 || size > runBytes || len(batches[last].Stripes) >= mostStripes || !slices.Equal(lacking, batches[last].Spares) {
			batches, size = append(batches, Batch{Spares: lacking}), int64(e.Length)
			last++
		}
		batches[last].Stripes = append(batches[last].Stripes, e)
	}
	slices.Reverse(batches)
	return dead, batches
}

// Admit leaves in a batch the spares whose homes have room for it, and takes that off. It says whether any is left.
func (t *Task) Admit(b *Batch) bool {
	size := Footprint(int64(len(b.Stripes)), b.bytes())
	b.Spares = slices.DeleteFunc(b.Spares, func(spare int) bool { return t.Room[spare] < size })
	for _, spare := range b.Spares {
		t.Room[spare] -= size
	}
	return len(b.Spares) > 0
}

// Trim cuts the lists off where the first of them ends that fills its page, and gives that place, or else end.
func (l *Lists) Trim(page int, end stripe.ID) stripe.ID {
	for _, list := range slices.Concat(l.Holders, l.Spares[:]) {
		if len(list) >= page && list[len(list)-1].ID.Compare(end) < 0 {
			end = list[len(list)-1].ID
		}
	}
	for _, lists := range [][][]stripe.Entry{l.Holders, l.Spares[:]} {
		for i, list := range lists {
			lists[i] = slices.DeleteFunc(list, func(e stripe.Entry) bool { return e.ID.Compare(end) > 0 })
		}
	}
	return end
}

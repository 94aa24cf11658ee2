package disk

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

const (
	maxFileSize = BlockSize << 32
	defaultSize = 1 << 40
)

func blockStart(offset int64) int64 { return offset &^ (BlockSize - 1) }
func blockEnd(offset int64) int64   { return blockStart(offset + BlockSize - 1) }

// An extent is whole blocks of a file, from offset on, that lie together.
type extent struct {
	offset int64
	run
}

func (e extent) fileEnd() int64 { return e.offset + e.length }

type inode struct {
	name      string   // empty if the file is not on the platter, or no longer
	extents   []extent // by offset
	allocated int64
	dirty     []run

	size      int64
	filled    []run // the blocks that have been written, by offset in the file
	committed bool  // the file system's journal knows its size and blocks
}

// fill records a write. It needs a commit unless it only overwrites.
func (f *inode) fill(from, to int64) {
	if from >= to {
		return
	}
	r := run{blockStart(from), blockEnd(to) - blockStart(from)}
	if to > f.size || !slices.ContainsFunc(f.filled, func(old run) bool { return old.at <= r.at && r.end() <= old.end() }) {
		f.size, f.filled, f.committed = max(f.size, to), inPlatterOrder(append(f.filled, r)), false
	}
}

// empty records that blocks were freed.
func (f *inode) empty(from, to int64) {
	var rest []run
	for _, r := range f.filled {
		after := max(r.at, to)
		rest = append(rest, run{r.at, min(r.end(), from) - r.at}, run{after, r.end() - after})
	}
	f.filled, f.committed = slices.DeleteFunc(rest, func(r run) bool { return r.length <= 0 }), false
}

// after returns the index of the first extent that ends after offset.
func (f *inode) after(offset int64) int {
	return sort.Search(len(f.extents), func(i int) bool { return f.extents[i].fileEnd() > offset })
}

// runs says where a range of the file lies. Holes lie nowhere.
func (f *inode) runs(from, to int64) (runs []run) {
	for _, e := range f.extents[f.after(from):] {
		start, end := max(from, e.offset), min(to, e.fileEnd())
		if start >= end {
			break
		}
		runs = append(runs, run{e.at + start - e.offset, end - start})
	}
	return runs
}

// A platter lays files out as a plain file system does. A file grows in place if the blocks after it are free.
// Otherwise the request goes to the next gap that holds all of it, searching on from the last allocation and round.
// If there is no such gap, it is split over the largest.
type platter struct {
	size     int64
	files    map[string]*inode
	gaps     []run // by address
	rover    int64
	onChange func(change)
}

func newPlatter(size int64) *platter {
	size = blockEnd(cmp.Or(size, defaultSize))
	return &platter{size: size, files: map[string]*inode{}, gaps: []run{{0, size}}, onChange: func(change) {}}
}

func (p *platter) file(name string) *inode {
	f := p.files[name]
	if f == nil {
		f = (&inode{name: name})
		if name != "" {
			p.files[name] = f
		}
	}
	return f
}

// allocate gives blocks to the parts of a range that have none.
func (p *platter) allocate(f *inode, from, to int64) {
	if f.name == "" || from >= to {
		return
	}
	for from, to = blockStart(from), blockEnd(to); from < to; {
		i, end, goal := f.after(from), to, int64(elsewhere)
		if i < len(f.extents) {
			if next := f.extents[i]; next.offset <= from {
				from = next.fileEnd()
				continue
			}
			end = min(to, f.extents[i].offset)
		}
		if i > 0 {
			goal = f.extents[i-1].end()
		}
		r := p.choose(goal, end-from)
		p.place(f, extent{from, r})
		from += r.length
	}
}

// gapAfter returns the index of the first gap that ends after an address.
func (p *platter) gapAfter(at int64) int {
	return sort.Search(len(p.gaps), func(i int) bool { return p.gaps[i].end() > at })
}

// choose finds room for length bytes, or for as many of them as it can.
func (p *platter) choose(goal, length int64) run {
	if i := p.gapAfter(goal); i < len(p.gaps) && p.gaps[i].at == goal && p.gaps[i].length >= length {
		return run{goal, length}
	}
	largest, first := run{}, p.gapAfter(p.rover)
	for i := range p.gaps {
		gap := p.gaps[(first+i)%len(p.gaps)]
		if gap.length >= length {
			return run{gap.at, length}
		} else if gap.length > largest.length {
			largest = gap
		}
	}
	if largest.length == 0 {
		return run{p.size, length}
	}
	return largest
}

// place gives a file an extent, unless the file has blocks there or the platter's are taken.
func (p *platter) place(f *inode, e extent) {
	if e.end() > p.size {
		p.free(run{p.size, e.end() - p.size})
		p.size = e.end()
	}
	g := p.gapAfter(e.at)
	if g == len(p.gaps) || p.gaps[g].at > e.at || p.gaps[g].end() < e.end() || f.runs(e.offset, e.fileEnd()) != nil {
		return
	}
	rest := []run{{p.gaps[g].at, e.at - p.gaps[g].at}, {e.end(), p.gaps[g].end() - e.end()}}
	p.gaps = slices.Replace(p.gaps, g, g+1, slices.DeleteFunc(rest, func(r run) bool { return r.length == 0 })...)
	p.rover, f.allocated, f.committed = e.end(), f.allocated+e.length, false
	if i := f.after(e.offset); i > 0 && f.extents[i-1].fileEnd() == e.offset && f.extents[i-1].end() == e.at {
		f.extents[i-1].length += e.length
	} else {
		f.extents = slices.Insert(f.extents, i, e)
	}
	p.onChange(change{Op: placed, Name: f.name, Offset: e.offset, Length: e.length, At: e.at})
}

// release frees the blocks that lie wholly in a range.
func (p *platter) release(f *inode, from, to int64) {
	from, to = blockEnd(from), blockStart(to)
	runs := f.runs(from, to)
	if runs == nil {
		return
	}
	for _, r := range runs {
		p.free(r)
		f.allocated -= r.length
	}
	f.empty(from, to)
	i := f.after(from)
	first, last := f.extents[i], f.extents[i+len(runs)-1]
	rest := []extent{
		{first.offset, run{first.at, from - first.offset}},
		{to, run{last.at + to - last.offset, last.fileEnd() - to}},
	}
	f.extents = slices.Replace(f.extents, i, i+len(runs), slices.DeleteFunc(rest, func(e extent) bool { return e.length <= 0 })...)
	p.onChange(change{Op: released, Name: f.name, Offset: from, Length: to - from})
}

func (p *platter) free(r run) {
	i := p.gapAfter(r.at)
	from, to := max(i-1, 0), min(i+1, len(p.gaps))
	p.gaps = slices.Replace(p.gaps, from, to, inPlatterOrder(append([]run{r}, p.gaps[from:to]...))...)
}

func (p *platter) remove(name string) {
	if f := p.files[name]; f != nil {
		p.release(f, 0, maxFileSize)
		delete(p.files, name)
		f.name = ""
	}
}

func (p *platter) rename(from, to string) {
	f := p.files[from]
	if f == nil || from == to {
		return
	}
	p.remove(to)
	delete(p.files, from)
	f.name, p.files[to] = to, f
	p.onChange(change{Op: renamed, Name: from, To: to})
}

// reconcile frees the files that are gone, and lays out what others have gained unseen.
func (p *platter) reconcile(sizes map[string]int64) {
	for name := range p.files {
		if _, exists := sizes[name]; !exists {
			p.remove(name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		f, known := p.file(name), int64(0)
		if n := len(f.extents); n > 0 {
			known = f.extents[n-1].fileEnd()
		}
		p.allocate(f, known, sizes[name])
		f.fill(0, sizes[name])
	}
}

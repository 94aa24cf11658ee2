package code

import (
	"fmt"
	"sync"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// Program computes output rows as linear combinations of input rows. It is a list of small matrix products,
// is immutable, and is safe for concurrent use.
type Program struct {
	inputs, outputs, temporaries int
	steps                        []step
	copies                       []rowCopy // outputs that equal an input or another output
}

// A register names a row while a program runs: first the inputs, then the outputs, then the temporaries.
type register int32

type step struct {
	kernel *gf.Kernel
	rows   []register // the kernel's inputs, then its outputs
}

type rowCopy struct{ from, to register }

// Long rows are worked through in strips of about this many bytes, so that a step finds in the cache
// what the steps before it touched.
const stripSize = 16 << 10

// machine is the memory of one run.
type machine struct {
	temporaries []byte
	rows        [2 * gf.Tile][]byte
	workspace   gf.Workspace
}

var machines = sync.Pool{New: func() any { return new(machine) }}

// Inputs returns the number of rows that Run reads.
func (p *Program) Inputs() int { return p.inputs }

// Outputs returns the number of rows that Run writes.
func (p *Program) Outputs() int { return p.outputs }

// footprint estimates the bytes of memory that p, which may be nil, keeps alive. Its kernels are shared.
func (p *Program) footprint() int {
	if p == nil {
		return 0
	}
	return 100 + 100*len(p.steps) + 10*len(p.copies)
}

// Run overwrites the rows of out and leaves those of in unchanged. All rows must have one length, which may be
// any. A row of out must overlap no other row, but may be the very row of in that it is a copy of. Run starts no goroutines.
func (p *Program) Run(out, in [][]byte) {
	if len(in) != p.inputs || len(out) != p.outputs {
		panic(fmt.Sprintf("code: a program from %d rows to %d was given %d and %d",
			p.inputs, p.outputs, len(in), len(out)))
	}
	if len(out) == 0 {
		return
	}
	for _, rows := range [][][]byte{in, out} {
		for _, row := range rows {
			if len(row) != len(out[0]) {
				panic(fmt.Sprintf("code: rows of %d and %d bytes in one run", len(out[0]), len(row)))
			}
		}
	}
	if len(p.steps) > 0 {
		p.compute(out, in)
	}
	for _, c := range p.copies {
		if from, to := int(c.from), out[int(c.to)-p.inputs]; from < p.inputs {
			copy(to, in[from])
		} else {
			copy(to, out[from-p.inputs])
		}
	}
}

func (p *Program) compute(out, in [][]byte) {
	const line = 64
	length := len(out[0])
	strips := max(1, (length+stripSize/2)/stripSize)
	strip := ((length+strips-1)/strips + line - 1) &^ (line - 1)
	stride := strip | line // an odd number of cache lines, so that temporaries fall in different cache sets

	m := machines.Get().(*machine)
	if need := p.temporaries * stride; len(m.temporaries) < need {
		m.temporaries = make([]byte, need)
	}
	for from := 0; from < length; from += strip {
		to := min(from+strip, length)
		for _, s := range p.steps {
			rows := m.rows[:len(s.rows)]
			for i, r := range s.rows {
				switch r := int(r); {
				case r < len(in):
					rows[i] = in[r][from:to]
				case r < len(in)+len(out):
					rows[i] = out[r-len(in)][from:to]
				default:
					rows[i] = m.temporaries[(r-len(in)-len(out))*stride:][:to-from]
				}
			}
			s.kernel.Apply(rows, &m.workspace)
		}
	}
	clear(m.rows[:]) // the pool must not keep the caller's memory alive
	machines.Put(m)
}

// split cuts b into rows of the given size.
func split(b []byte, size int) [][]byte {
	rows := make([][]byte, len(b)/size)
	for i := range rows {
		rows[i] = b[i*size : (i+1)*size]
	}
	return rows
}

package code

import (
	"slices"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// A graph is a program under construction: values, and the products that make some from others.
// Planners add to it in any order; compile keeps what the outputs need, and orders it.
type graph struct {
	origins  []origin // of each value
	products []product
}

// A value is one row in a graph. Zero means none.
type value int32

type origin struct {
	product int32 // counted from 1; or else
	same    value // the value that this one stands for; or else it is an input
}

type product struct {
	kernel  *gf.Kernel
	in, out []value
}

var kernels = newCache[string, *gf.Kernel](1024)

func newGraph() *graph { return &graph{origins: make([]origin, 1, 256)} }

// unknown returns a new value, which must later be bound or be made an input.
func (g *graph) unknown() value {
	g.origins = append(g.origins, origin{})
	return value(len(g.origins) - 1)
}

func (g *graph) unknowns(n int) []value {
	values := make([]value, n)
	for i := range values {
		values[i] = g.unknown()
	}
	return values
}

// bind says that an unknown is the same as v.
func (g *graph) bind(unknown, v value) { g.origins[unknown].same = v }

func (g *graph) resolve(v value) value {
	for g.origins[v].same != 0 {
		v = g.origins[v].same
	}
	return v
}

// apply returns m times in. No row of m may be zero. Rows that merely pick an input cost nothing.
func (g *graph) apply(m gf.Matrix, in ...value) []value {
	out := make([]value, len(m))
	var mixing []int
	for i, row := range m {
		if j := gf.Unit(row); j >= 0 {
			out[i] = in[j]
		} else {
			mixing = append(mixing, i)
		}
	}
	for tile := range slices.Chunk(mixing, evenTile(len(mixing))) {
		rows := make(gf.Matrix, len(tile))
		for i, row := range tile {
			rows[i] = m[row]
		}
		support := rows.Support()
		for i, v := range g.applyTile(rows.Columns(support), pick(in, support)) {
			out[tile[i]] = v
		}
	}
	return out
}

// applyTile is apply for at most gf.Tile rows. A kernel cannot add to its outputs, so wide rows are done as
// partial sums.
func (g *graph) applyTile(m gf.Matrix, in []value) []value {
	if len(in) <= gf.Tile {
		return g.multiply(m, in)
	}
	if len(m) <= 2 { // so few partial sums can ride along as inputs of the next kernel
		head, tail := make(gf.Matrix, len(m)), make(gf.Matrix, len(m))
		for i, row := range m {
			head[i], tail[i] = row[:gf.Tile], append(make([]byte, len(m)), row[gf.Tile:]...)
			tail[i][i] = 1
		}
		return g.applyTile(tail, append(g.multiply(head, in[:gf.Tile]), in[gf.Tile:]...))
	}
	partials := make([][]value, len(m))
	for from, width := 0, evenTile(len(in)); from < len(in); from += width {
		to := min(from+width, len(in))
		block := make(gf.Matrix, len(m))
		for i, row := range m {
			block[i] = row[from:to]
		}
		for i, v := range g.multiply(block, in[from:to]) {
			partials[i] = append(partials[i], v)
		}
	}
	out := make([]value, len(m))
	for i, terms := range partials {
		out[i] = g.applyTile(gf.Matrix{slices.Repeat([]byte{1}, len(terms))}, terms)[0]
	}
	return out
}

func (g *graph) multiply(m gf.Matrix, in []value) []value {
	key := append(make([]byte, 0, 1+gf.Tile*gf.Tile), byte(len(m)))
	for _, row := range m {
		key = append(key, row...)
	}
	kernel := kernels.get(string(key), func() *gf.Kernel { return gf.NewKernel(split(slices.Clone(key[1:]), len(in))) })
	out := g.unknowns(len(m))
	g.products = append(g.products, product{kernel, in, out})
	for _, v := range out {
		g.origins[v].product = int32(len(g.products))
	}
	return slices.Clip(out)
}

// evenTile returns the size that cuts n into the fewest tiles, all about equal.
func evenTile(n int) int {
	tiles := max(1, (n+gf.Tile-1)/gf.Tile)
	return max(1, (n+tiles-1)/tiles)
}

func pick[T any, I ~int](from []T, indexes []I) []T {
	picked := make([]T, len(indexes))
	for i, index := range indexes {
		picked[i] = from[index]
	}
	return picked
}

// compile returns the program that computes outputs from inputs.
func (g *graph) compile(outputs, inputs []value) *Program {
	const unassigned = register(-1)
	p := &Program{inputs: len(inputs), outputs: len(outputs)}
	registers := slices.Repeat([]register{unassigned}, len(g.origins))
	for i, v := range inputs {
		registers[v] = register(i)
	}
	for i, v := range outputs {
		if v, to := g.resolve(v), register(len(inputs)+i); registers[v] == unassigned {
			registers[v] = to
		} else {
			p.copies = append(p.copies, rowCopy{registers[v], to})
		}
	}

	order, readers := g.schedule(outputs)
	firstTemporary := register(len(inputs) + len(outputs))
	var free []register
	for _, product := range order {
		s := step{product.kernel, make([]register, 0, len(product.in)+len(product.out))}
		for _, v := range product.in {
			v = g.resolve(v)
			readers[v]--
			s.rows = append(s.rows, registers[v])
		}
		for _, v := range product.out {
			if registers[v] == unassigned {
				if len(free) == 0 {
					free = append(free, firstTemporary+register(p.temporaries))
					p.temporaries++
				}
				registers[v], free = free[len(free)-1], free[:len(free)-1]
			}
			s.rows = append(s.rows, registers[v])
		}
		for _, values := range [][]value{product.in, product.out} {
			for _, v := range values {
				v = g.resolve(v)
				if readers[v] == 0 && registers[v] >= firstTemporary {
					free, registers[v] = append(free, registers[v]), unassigned
				}
			}
		}
		p.steps = append(p.steps, s)
	}
	return p
}

// schedule lists the products that outputs depend on, each after those that it reads, and counts how often
// each value is read.
func (g *graph) schedule(outputs []value) (order []product, readers []int32) {
	readers = make([]int32, len(g.origins))
	done := make([]bool, len(g.products))
	var need func(v value)
	need = func(v value) {
		i := g.origins[v].product - 1
		if i < 0 || done[i] {
			return
		}
		done[i] = true
		for _, in := range g.products[i].in {
			in = g.resolve(in)
			readers[in]++
			need(in)
		}
		order = append(order, g.products[i])
	}
	for _, v := range outputs {
		need(g.resolve(v))
	}
	return order, readers
}

// matrixProgram returns the program that multiplies by m, which has rows and none of them zero.
func matrixProgram(m gf.Matrix) *Program {
	g := newGraph()
	in := g.unknowns(len(m[0]))
	return g.compile(g.apply(m, in...), in)
}

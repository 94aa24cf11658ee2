package gf

import (
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// Tile is the most inputs, and the most outputs, of a Kernel. Above it the library either leaves its
	// fastest instructions unused or starts goroutines.
	Tile = 10

	vector = 64 // bytes that the library takes at once; what is left over costs it a call for each coefficient

	// A call into the library takes about as long as this many lookups in the multiplication table.
	lookupsPerCall = 200
)

// Kernel multiplies rows of bytes by one small matrix. It is safe for concurrent use.
type Kernel struct {
	matrix  Matrix
	inputs  int
	encoder func() reedsolomon.Encoder
}

// Workspace is the memory that Apply works in. The zero value is ready, for one goroutine at a time.
type Workspace struct {
	rows   [2 * Tile][]byte
	padded [2 * Tile][vector]byte
}

// NewKernel returns the kernel of m, which has from 1 to Tile rows and columns. It keeps m.
func NewKernel(m Matrix) *Kernel {
	return &Kernel{matrix: m, inputs: len(m[0]), encoder: sync.OnceValue(func() reedsolomon.Encoder {
		encoder, err := reedsolomon.New(len(m[0]), len(m), reedsolomon.WithCustomMatrix(m),
			reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		if err != nil {
			panic(err)
		}
		return encoder
	})}
}

// Apply takes the input rows followed by the output rows, and overwrites the latter.
// All have one length, and no output overlaps another row.
func (k *Kernel) Apply(rows [][]byte, w *Workspace) {
	n := len(rows[0])
	switch {
	case n < vector && n*k.inputs*len(k.matrix) < lookupsPerCall:
		k.lookUp(rows[k.inputs:], rows[:k.inputs])
	case n < vector:
		for i := range rows {
			w.rows[i] = w.padded[i][:]
		}
		for i, row := range rows[:k.inputs] {
			copy(w.rows[i], row)
		}
		k.encode(w.rows[:len(rows)])
		for i, row := range rows[k.inputs:] {
			copy(row, w.rows[k.inputs+i])
		}
	default:
		k.encodeRange(rows, 0, n-n%vector, w)
		if n%vector != 0 {
			k.encodeRange(rows, n-vector, n, w) // writes some bytes a second time, with the same values
		}
		clear(w.rows[:len(rows)])
	}
}

func (k *Kernel) lookUp(out, in [][]byte) {
	for i, weights := range k.matrix {
		in := in[:len(weights)]
		for at := range out[i] {
			var sum byte
			for j, weight := range weights {
				sum ^= products[weight][in[j][at]]
			}
			out[i][at] = sum
		}
	}
}

func (k *Kernel) encodeRange(rows [][]byte, from, to int, w *Workspace) {
	for i, row := range rows {
		w.rows[i] = row[from:to]
	}
	k.encode(w.rows[:len(rows)])
}

func (k *Kernel) encode(rows [][]byte) {
	if err := k.encoder().Encode(rows); err != nil {
		panic(err) // the wrong number of rows
	}
}

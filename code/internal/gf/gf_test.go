package gf

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// naiveMul multiplies polynomials over GF(2), and then divides by the field's.
func naiveMul(a, b byte) byte {
	product := 0
	for bit := range 8 {
		product ^= int(b>>bit&1) * int(a) << bit
	}
	for bit := 14; bit >= 8; bit-- {
		product ^= product >> bit & 1 * 0x11d << (bit - 8)
	}
	return byte(product)
}

func naiveTimes(m, n Matrix) Matrix {
	product := NewMatrix(len(m), len(n[0]))
	for i := range product {
		for k, row := range n {
			for j, b := range row {
				product[i][j] ^= naiveMul(m[i][k], b)
			}
		}
	}
	return product
}

func random(r *rand.Rand, rows, columns int) Matrix {
	m := NewMatrix(rows, columns)
	for _, row := range m {
		for j := range row {
			row[j] = byte(r.Uint32())
		}
	}
	return m
}

func equal(a, b Matrix) bool { return slices.EqualFunc(a, b, bytes.Equal) }

func TestField(t *testing.T) {
	for i := range 1 << 16 {
		a, b := byte(i>>8), byte(i)
		if Mul(a, b) != naiveMul(a, b) || b != 0 && Div(Mul(a, b), b) != a {
			t.Fatalf("%d and %d", a, b)
		}
	}
}

func TestKernelOfEverySizeMatchesNaive(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var w Workspace
	for inputs := 1; inputs <= Tile; inputs++ {
		for outputs := 1; outputs <= Tile; outputs++ {
			m := random(r, outputs, inputs)
			k := NewKernel(m)
			for _, length := range []int{0, 1, 2, 31, 32, 33, 63, 64, 65, 128, 129 + r.IntN(3000)} {
				in, out := random(r, inputs, length), random(r, outputs, length)
				want := naiveTimes(m, in)
				if k.Apply(slices.Concat(in, out), &w); !equal(out, want) {
					t.Fatalf("%d to %d on %d bytes", inputs, outputs, length)
				}
			}
		}
	}
}

func TestEliminationFindsTheRank(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		rank := 1 + r.IntN(20)
		m := naiveTimes(random(r, rank+5, rank), random(r, rank, rank+5+r.IntN(70)))
		basis, pivots := m.Reduced()
		if len(basis) != rank || !equal(naiveTimes(m.Columns(pivots), basis), m) {
			t.Fatalf("Reduced found rank %d, not %d, or does not factor the matrix", len(basis), rank)
		}

		span := NewSpan(len(m[0]))
		added := slices.DeleteFunc(slices.Clone(m), func(row []byte) bool { return !span.Add(row) })
		if weights, ok := span.Express(m...); !ok || span.Rank() != rank || !equal(weights.Times(added), m) {
			t.Fatalf("the span has rank %d, not %d, or does not express its rows", span.Rank(), rank)
		}
		outside := random(r, 1, len(m[0]))[0]
		if !span.Clone().Add(outside) {
			t.Fatal("a random vector is in the span")
		}
		if _, ok := span.Express(outside); ok {
			t.Fatal("a clone changed its original")
		}
	}
}

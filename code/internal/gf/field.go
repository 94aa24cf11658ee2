// Package gf is linear algebra over GF(2^8) with the polynomial 0x11d: single elements, small matrices for
// planning, and kernels that apply a matrix to long rows of bytes. Addition is XOR.
package gf

import "github.com/klauspost/reedsolomon"

var (
	products = multiplicationTable()
	simd     reedsolomon.LowLevel
)

func multiplicationTable() *[256][256]byte {
	var table [256][256]byte
	for a := range table {
		for b := 1; b < 256; b++ {
			half := table[a][b>>1]
			table[a][b] = half<<1 ^ half>>7*0x1d ^ byte(a*(b&1))
		}
	}
	return &table
}

// Mul returns a times b.
func Mul(a, b byte) byte { return products[a][b] }

// Div returns a divided by b, which must not be zero.
func Div(a, b byte) byte { return Mul(a, reedsolomon.Inv(b)) }

// Pow returns a to the power n.
func Pow(a byte, n int) byte {
	power := byte(1)
	for range n {
		power = Mul(power, a)
	}
	return power
}

// AddScaled adds c times src to dst.
func AddScaled(dst []byte, c byte, src []byte) {
	if c != 0 {
		simd.GalMulSliceXor(c, src, dst)
	}
}

// Scale multiplies v by c.
func Scale(v []byte, c byte) { simd.GalMulSlice(c, v, v) }

// Leading returns the index of the first element of v that is not zero, or -1.
func Leading(v []byte) int {
	for i, c := range v {
		if c != 0 {
			return i
		}
	}
	return -1
}

// Unit returns the index of the only 1 in a vector that is otherwise zero, or -1 for any other vector.
func Unit(v []byte) int {
	if i := Leading(v); i >= 0 && v[i] == 1 && Leading(v[i+1:]) < 0 {
		return i
	}
	return -1
}

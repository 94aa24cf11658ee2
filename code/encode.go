package code

import (
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// encoder makes, from the data, the other symbols of each site's first Share() fragments.
type encoder struct {
	parities []symbol
	program  *Program
}

func (c *Code) newEncoder() *encoder {
	e := new(encoder)
	var m gf.Matrix
	for i, v := range c.outer.vectors {
		if s := symbol(i); i/c.outer.parts%c.outer.perSite < c.Share() && !slices.Contains(c.outer.data, s) {
			e.parities, m = append(e.parities, s), append(m, v)
		}
	}
	e.program = matrixProgram(m)
	return e
}

// Encode overwrites dst with all the fragments of data, in position order.
// dst must be Fragments()*Parts()*PartSize(len(data)) bytes long, and must not overlap data.
func (c *Code) Encode(dst, data []byte) {
	size := c.PartSize(len(data))
	if want := c.Fragments() * c.Parts() * size; len(dst) != want {
		panic(fmt.Sprintf("code: %d bytes encode to %d, not %d", len(data), want, len(dst)))
	}
	// Every plane has the same layered code, so one row can span them all.
	row := func(s symbol) []byte { return dst[int(c.addressOf(s, 0))*size:][:c.planes*size] }
	e := c.encoder()
	in, out := make([][]byte, len(c.outer.data)), make([][]byte, len(e.parities))
	for i, s := range c.outer.data {
		in[i] = row(s)
		n := copy(in[i], data)
		clear(in[i][n:])
		data = data[n:]
	}
	for i, s := range e.parities {
		out[i] = row(s)
	}
	e.program.Run(out, in)
	for site, fragments := range split(dst, len(dst)/c.shape.Sites) {
		c.Complete(site, fragments)
	}
}

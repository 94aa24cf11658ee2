package code

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestStripsAndGoroutinesChangeNoFragment(t *testing.T) {
	for _, profile := range Profiles() {
		c, err := New(Shape{Profile: profile, Sites: 4, PerSite: 4})
		if err != nil {
			t.Fatal(err)
		}
		data := make([]byte, 1<<20+13)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		size := c.Fragments() * c.Parts() * c.PartSize(len(data))
		want, rest := make([]byte, size), data
		for _, row := range c.rowsOf(want, c.outer.data) {
			rest = rest[copy(row, rest):]
		}
		c.addParities(want)
		for _, goroutines := range []int{1, 3, 100} {
			got := bytes.Repeat([]byte{7}, size)
			if c.EncodeOn(goroutines, got, data); !bytes.Equal(got, want) {
				t.Errorf("%s on %d goroutines has other fragments", profile, goroutines)
			}
		}
	}
}

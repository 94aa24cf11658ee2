package stripe

import (
	"io"
	"sync"
)

var scratchBlocks = sync.Pool{New: func() any { return new([BlockSize]byte) }}

// PlainReader gives the object's bytes in some checked blocks, which it leaves as they are. Blocks stay encrypted in the
// caches and on every way between processes, and this is where they stop being so.
type PlainReader struct {
	framing Framing
	cipher  runCipher
	framed  []byte // the blocks that are still to come
	offset  int    // of those in the stripe
	skip    int    // bytes of the next block that are not wanted
	left    []byte // of the last block
	scratch []byte
}

// Plain reads whole blocks of an extent, from the first on, but for so many bytes at the start. Only Encrypted ones need the key.
func (k Key) Plain(e Extent, first int, framed []byte, skip int) *PlainReader {
	offset, _ := e.Blocks(first, first)
	return &PlainReader{framing: e.Framing, cipher: runCipher{key: k, id: e.Stripe}, framed: framed, offset: offset, skip: skip}
}

// next moves on by one block. It decrypts that into room if it can, which saves a copy, and then says how long it is.
func (r *PlainReader) next(room []byte) (n int, err error) {
	f := r.framing
	block := r.framed[:f.blockEnd(r.framed, 0)]
	direct := f == Encrypted && r.skip == 0 && len(room) >= len(block)
	if f == Encrypted {
		if !direct {
			if r.scratch == nil {
				r.scratch = make([]byte, len(block)) // no later one is longer
			}
			room = r.scratch
		}
		if block, err = r.cipher.open(room[:0], r.framed[:f.sumAt(r.framed, 0)], r.offset); err != nil {
			return 0, err
		}
	}
	r.framed, r.offset = r.framed[len(block)+f.Trailer():], r.offset+f.Stride()
	if direct {
		return len(block), nil
	}
	r.left, r.skip = block[r.skip:], 0
	return 0, nil
}

func (r *PlainReader) Read(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		var got int
		switch {
		case len(r.left) > 0:
			got = copy(p[n:], r.left)
			r.left = r.left[got:]
		case len(r.framed) > 0:
			got, err = r.next(p[n:])
		case n > 0:
			return n, nil
		default:
			return 0, io.EOF
		}
		n += got
	}
	return n, err
}

// Feed gives the rest to a Verifier.
func (r *PlainReader) Feed(to Verifier) error {
	for len(r.framed) > 0 {
		if _, err := r.next(nil); err != nil {
			return err
		}
		_, _ = to.Write(r.left) // Check tells of any failure
	}
	return nil
}

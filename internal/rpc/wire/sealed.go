package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/buffer"
)

// Go's TLS copies each byte three times, and makes a system call for each 16 KiB that it reads. That costs more than its cipher.
// So on a line of nearProtocol a long payload leaves TLS's records, and follows them on the same connection in longer segments:
//
//	under TLS   size (4 bytes) | how many of those bytes are sealed (4) | a random key, if any are (16) | the others
//	beside it   192 KiB of the sealed bytes, or the rest, under AES-GCM | tag (16) | ...
//
// The key is for this payload alone, and the nonce is a segment's number. So the network can no more read, change, reorder or
// cut the segments unnoticed than it can TLS's records.
//
// A payload that is Bare has bareBit in its length, and no key. It follows as it is.
const (
	bareBit          = 1 << 31
	leastSealed      = 16 << 10
	segmentSize      = 192 << 10
	bareStep         = 2 << 20 // bytes that a receiver must take within stallLimit
	keySize, tagSize = 16, 16
)

var errTampered = errors.New("a payload was changed on its way")

// segments is the cipher of one payload, and the memory for one of its segments.
type segments struct {
	aead    cipher.AEAD
	nonce   [12]byte
	scratch []byte
	left    int // bytes of the payload
}

func newSegments(key [keySize]byte, size int) *segments {
	block, _ := aes.NewCipher(key[:]) // these fail only if a constant size is wrong
	aead, _ := cipher.NewGCM(block)
	return &segments{aead: aead, scratch: buffer.Get(min(size, segmentSize) + tagSize), left: size}
}

// next moves on to a segment, and gives its length without the tag.
func (s *segments) next() int {
	binary.BigEndian.PutUint32(s.nonce[8:], binary.BigEndian.Uint32(s.nonce[8:])+1)
	n := min(s.left, segmentSize)
	s.left -= n
	return n
}

// sendSealed is given the frame up to the message's size.
func (l *line) sendSealed(front []byte, m encoded) error {
	var key [keySize]byte
	rand.Read(key[:])
	s, payload := newSegments(key, m.size-len(m.chunks[0])), slices.Clone(m.chunks[1:])
	defer buffer.Put(s.scratch)
	front = append(append(binary.BigEndian.AppendUint32(front, uint32(s.left)), key[:]...), m.chunks[0]...)
	return l.under.together(func() error {
		l.SetWriteDeadline(time.Now().Add(stallLimit))
		_, err := l.Write(front)
		for s.left > 0 && err == nil {
			var plain []byte
			plain, payload = cutFront(payload, s.next(), s.scratch)
			l.SetWriteDeadline(time.Now().Add(stallLimit))
			err = l.under.writeNow(s.aead.Seal(s.scratch[:0], s.nonce[:], plain, nil))
		}
		return err
	})
}

// sendBare is sendSealed without the cipher.
func (l *line) sendBare(front []byte, m encoded) error {
	front = append(binary.BigEndian.AppendUint32(front, uint32(m.size-len(m.chunks[0]))|bareBit), m.chunks[0]...)
	return l.under.together(func() error {
		l.SetWriteDeadline(time.Now().Add(stallLimit))
		_, err := l.Write(front)
		for _, chunk := range m.chunks[1:] {
			for ; len(chunk) > 0 && err == nil; chunk = chunk[min(len(chunk), bareStep):] {
				l.SetWriteDeadline(time.Now().Add(stallLimit))
				err = l.under.writeNow(chunk[:min(len(chunk), bareStep)])
			}
		}
		return err
	})
}

// cutFront takes n bytes off some chunks. If they lie in several, it joins them in scratch.
func cutFront(chunks [][]byte, n int, scratch []byte) (front []byte, rest [][]byte) {
	if len(chunks[0]) >= n {
		front, chunks[0] = chunks[0][:n], chunks[0][n:]
		return front, chunks
	}
	for front = scratch[:0]; len(front)+len(chunks[0]) < n; chunks = chunks[1:] {
		front = append(front, chunks[0]...)
	}
	n -= len(front)
	front, chunks[0] = append(front, chunks[0][:n]...), chunks[0][n:]
	return front, chunks
}

// message gives the reader of a message, whose size has just been read.
func (l *line) message(size int64) (io.Reader, error) {
	if !l.seals {
		return l, nil
	}
	var length [4]byte
	if _, err := io.ReadFull(l, length[:]); err != nil {
		return nil, err
	}
	stated := binary.BigEndian.Uint32(length[:])
	sealed := int64(stated &^ bareBit)
	switch {
	case sealed == 0:
		return l, nil
	case sealed > size:
		return nil, errImpossibleSize
	case stated&bareBit != 0:
		return io.MultiReader(io.LimitReader(l, size-sealed), io.LimitReader(l.under.in.from, sealed)), nil
	}
	o := &opener{from: l.under.in.from, size: int(sealed)}
	_, err := io.ReadFull(l, o.key[:])
	return io.MultiReader(io.LimitReader(l, size-sealed), o), err
}

// opener reads a sealed payload. It takes no memory before its first Read, which may come after a long wait.
type opener struct {
	from   io.Reader
	key    [keySize]byte
	size   int
	s      *segments
	opened []byte // in the scratch, for a reader that takes less than a segment
	err    error
}

func (o *opener) Read(p []byte) (n int, err error) {
	if o.err != nil {
		return 0, o.err
	}
	if o.s == nil {
		o.s = newSegments(o.key, o.size)
	}
	if len(o.opened) == 0 {
		n, o.err = o.open(p)
	}
	if n == 0 {
		n = copy(p, o.opened)
		o.opened = o.opened[n:]
	}
	err = o.err
	if err == nil && o.s.left+len(o.opened) == 0 {
		o.err = io.EOF
	}
	if o.err != nil {
		buffer.Put(o.s.scratch)
	}
	return n, err
}

// open decrypts the next segment straight into p if that has room, and else gives 0.
func (o *opener) open(p []byte) (n int, err error) {
	n = o.s.next()
	sealed := o.s.scratch[:n+tagSize]
	if _, err := io.ReadFull(o.from, sealed); err == io.EOF {
		return 0, io.ErrUnexpectedEOF
	} else if err != nil {
		return 0, err
	}
	if len(p) >= n {
		_, err = o.s.aead.Open(p[:0], o.s.nonce[:], sealed, nil)
	} else {
		o.opened, err = o.s.aead.Open(sealed[:0], o.s.nonce[:], sealed, nil)
		n = 0
	}
	if err != nil {
		return 0, errTampered
	}
	return n, nil
}

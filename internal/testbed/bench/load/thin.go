package load

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
)

const (
	markEvery = 64 << 10
	markSize  = 8
)

// thinStream is zeros, but for a mark at the end of every 64 KiB that depends on the object and the place.
type thinStream struct {
	block  cipher.Block
	offset int64
}

func (s *thinStream) XORKeyStream(dst, src []byte) {
	copy(dst, src)
	start, end := s.offset, s.offset+int64(len(src))
	for at := (start/markEvery+1)*markEvery - markSize; at < end; at += markEvery {
		var mark [16]byte
		binary.BigEndian.PutUint64(mark[:], uint64(at))
		s.block.Encrypt(mark[:], mark[:])
		from := max(at, start)
		part := dst[from-start : min(at+markSize, end)-start]
		subtle.XORBytes(part, part, mark[from-at:][:len(part)])
	}
	s.offset = end
}

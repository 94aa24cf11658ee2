package wire

import (
	"bufio"
	"encoding/binary"
	"io"
)

const (
	recordHead = 5
	readAhead  = 2 << 10 // enough for most messages without a payload, which then take one system call
)

// records lies under TLS, and gives that no more than the rest of one record. TLS would otherwise read on into a sealed payload.
type records struct {
	from *bufio.Reader
	left int // of the record
}

func newRecords(conn io.Reader) *records { return &records{from: bufio.NewReaderSize(conn, readAhead)} }

func (r *records) Read(p []byte) (int, error) {
	if r.left == 0 {
		head, err := r.from.Peek(recordHead)
		if err != nil {
			return 0, err
		}
		r.left = recordHead + int(binary.BigEndian.Uint16(head[3:]))
	}
	n, err := r.from.Read(p[:min(len(p), r.left)])
	r.left -= n
	return n, err
}

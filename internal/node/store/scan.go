package store

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const scanWindow = 1 << 20

// A scanner finds the sound records of one segment, whatever lies between them.
type scanner struct {
	folder folder
	at     position // of the next byte to look at
	size   int64
	junk   bool // whether it has passed anything but records and zeros

	window []byte
	start  int64 // the window's offset in the segment
}

// next returns io.EOF at the end. The record's bytes are good until the next call.
func (s *scanner) next() (record, error) {
	for s.at.offset < s.size {
		r, err := s.record()
		if err != nil {
			return record{}, err
		}
		if r.head == nil {
			if err := s.skip(); err != nil {
				return record{}, err
			}
			continue
		}
		s.at.offset = r.place().end()
		if len(r.data) == r.head.length() && r.head.verify(r.data, 0) == nil {
			return r, nil
		}
		s.junk = true
	}
	return record{}, io.EOF
}

// record returns the record that starts here, if a valid head does. Its data may be short or rotten.
func (s *scanner) record() (record, error) {
	p, err := s.view(headerSize)
	size := headSize(p)
	if err != nil || size == 0 {
		return record{}, err
	}
	if p, err = s.view(size); err != nil || !head(p).valid(s.at) {
		return record{}, err
	}
	if p, err = s.view(size + head(p).length()); err != nil || !head(p[:size]).valid(s.at) {
		return record{}, err // the view was read afresh, and may have changed
	}
	return record{head: p[:size], data: p[size:], at: s.at}, nil
}

// skip moves on by at least a byte, to where the next record could start.
func (s *scanner) skip() error {
	if _, err := s.view(1); err != nil {
		return err
	}
	p := s.window[s.at.offset-s.start:]
	n := 1 + bytes.IndexByte(p[1:], magic[0])
	if n == 0 {
		n = len(p)
	}
	s.junk = s.junk || !allZero(p[:n])
	s.at.offset += int64(n)
	return nil
}

// view returns the next n bytes, or as many as there are.
func (s *scanner) view(n int) ([]byte, error) {
	left := s.size - s.at.offset
	n = int(min(int64(n), left))
	if s.at.offset+int64(n) > s.start+int64(len(s.window)) {
		size := int(min(int64(n+scanWindow), left))
		if cap(s.window) < size {
			s.window = make([]byte, size, size+size/2)
		}
		s.window, s.start = s.window[:size], s.at.offset
		if err := s.fill(s.window, s.start); err != nil {
			s.window = s.window[:0]
			return nil, err
		}
	}
	return s.window[s.at.offset-s.start:][:n], nil
}

// fill reads p, and closes in on pages that cannot be read, so that they cost only their own records.
func (s *scanner) fill(p []byte, offset int64) error {
	read := 0
	err := s.folder.read(s.at.segment.name(), func(f vfs.File) (err error) {
		if read, err = f.ReadAt(p, offset); read == len(p) {
			return nil
		}
		return err
	})
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	if len(p) <= pageSize {
		s.junk = true
		clear(p[read:]) // a file that was cut short may hold whole records up to the cut
		return nil
	}
	half := len(p) / 2
	if err := s.fill(p[:half], offset); err != nil {
		return err
	}
	return s.fill(p[half:], offset+int64(half))
}

func allZero(p []byte) bool { return bytes.Count(p, []byte{0}) == len(p) }

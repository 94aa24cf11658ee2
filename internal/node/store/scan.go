package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A scanner finds the sound records of one segment, whatever lies between them.
type scanner struct {
	folder folder
	name   string
	via    via
	step   int64    // of each read; zero is a whole slice
	at     position // of the next byte to look at
	size   int64

	window []byte
	start  int64 // the window's offset in the segment
}

// next returns io.EOF at the end. The record's bytes are good until the next call.
func (s *scanner) next() (record, place, error) {
	for s.at.offset < s.size {
		r, err := s.record()
		if err != nil {
			return nil, place{}, err
		}
		if r == nil {
			if err := s.skip(); err != nil {
				return nil, place{}, err
			}
			continue
		}
		p := r.place(s.at)
		s.at.offset = p.end()
		if r.sound() {
			return r, p, nil
		}
	}
	return nil, place{}, io.EOF
}

// record returns the record that starts here, if a valid head does. Its body may be short or rotten.
func (s *scanner) record() (record, error) {
	r, err := s.view(headerSize)
	if err != nil || r.headSize() == 0 {
		return nil, err
	}
	if r, err = s.view(r.headSize()); err != nil || !r.valid(s.at) {
		return nil, err
	}
	if r, err = s.view(int(r.place(s.at).size())); err != nil || !r.valid(s.at) {
		return nil, err
	}
	return r, nil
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
	s.at.offset += int64(n)
	return nil
}

// view returns the next n bytes, or as many as there are. It reads on from where it last stopped, so
// that the disk never has to go back.
func (s *scanner) view(n int) (record, error) {
	end := min(s.at.offset+int64(n), s.size)
	if read := s.start + int64(len(s.window)); end > read {
		s.window = append(s.window[:0], s.window[min(s.at.offset, read)-s.start:]...)
		s.start = s.at.offset
	}
	for read := s.start + int64(len(s.window)); read < end; read = s.start + int64(len(s.window)) {
		more := int(min(cmp.Or(s.step, int64(s.folder.slice())), s.size-read))
		s.window = slices.Grow(s.window, more)
		if err := s.via(more, func() error { return s.fill(s.window[len(s.window):][:more], read) }); err != nil {
			return nil, err
		}
		s.window = s.window[:len(s.window)+more]
	}
	return s.window[s.at.offset-s.start : end-s.start], nil
}

// fill reads p, and closes in on pages that cannot be read, so that they cost only their own records.
func (s *scanner) fill(p []byte, offset int64) error {
	read, opened := 0, false
	err := s.folder.read(s.name, func(f vfs.File) (err error) {
		opened = true
		if read, err = f.ReadAt(p, offset); read == len(p) {
			return nil
		}
		return err
	})
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	if len(p) <= pageSize || !opened {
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

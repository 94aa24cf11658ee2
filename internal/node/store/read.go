package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	smallRecord  = 16 << 10 // is read in one piece, whatever is wanted of it
	readAttempts = 8        // each after the first means that the fragment moved while it was read
)

// List returns up to limit of the slot's durable fragments whose ids come after the given one, in order.
func (s *Store) List(slot volume.Slot, after stripe.ID, limit int) (entries []stripe.Entry, err error) {
	err = s.withIndex(func(x *index) error {
		return x.use(func() (err error) {
			entries = entries[:0]
			for k, p := range x.fragments(keyOf(slot, after), keyOf(slot, lastStripe), &err) {
				if len(entries) >= limit {
					break
				}
				if k.stripe() != after {
					entries = append(entries, stripe.Entry{ID: k.stripe(), Length: uint32(p.length)})
				}
			}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// Read lays the spans of a fragment end to end in dst. They must ascend, and lie within length,
// which is the fragment's length as the caller knows it. After an error dst holds nothing of use.
// A fragment that is found corrupt is dropped, so that repair sees it as missing.
func (s *Store) Read(dst []byte, slot volume.Slot, id stripe.ID, length int, spans []Span) error {
	end, room := 0, len(dst)
	for _, span := range spans {
		if span.Offset < end || span.Length < 0 || span.Length > length-span.Offset || span.Length > room {
			return fmt.Errorf("cannot read %d bytes at %d, after byte %d, of a fragment of %d, with room for %d",
				span.Length, span.Offset, end, length, room)
		}
		end, room = span.Offset+span.Length, room-span.Length
	}
	return s.withRecord(keyOf(slot, id), func(r *reader) error {
		if r.place.length != length {
			return fmt.Errorf("%w: stripe %v has one of %d bytes, not %d", ErrNotFound, id, r.place.length, length)
		}
		return r.spans(dst, spans)
	})
}

// Manifest returns what was stored with the fragment.
func (s *Store) Manifest(slot volume.Slot, id stripe.ID) (manifest []byte, err error) {
	err = s.withRecord(keyOf(slot, id), func(r *reader) error {
		manifest = bytes.Clone(r.head.manifest())
		return nil
	})
	return manifest, err
}

// withRecord runs fn on the record that the index names. It holds no lock meanwhile, so the record
// may be replaced and erased under it. That looks like rot, until the index is asked again.
func (s *Store) withRecord(k key, fn func(*reader) error) error {
	r := readers.Get().(*reader)
	defer readers.Put(r)
	var suspect place
	var rot error
	for range readAttempts {
		p, err := s.find(k)
		if err != nil {
			return err
		}
		if p == suspect {
			return s.dropRotten(k, p, rot)
		}
		err = s.folder.read(p.segment.name(), func(file vfs.File) error {
			if err := r.open(file, k, p); err != nil {
				return err
			}
			return fn(r)
		})
		if !errors.Is(err, ErrCorrupt) {
			return err
		}
		suspect, rot = p, err
	}
	return fmt.Errorf("stripe %v was rewritten faster than it could be read", k.stripe())
}

func (s *Store) find(k key) (p place, err error) {
	err = s.withIndex(func(x *index) error {
		return x.use(func() (err error) {
			var found bool
			if p, found, err = x.find(x.db, k); err == nil && !found {
				return ErrNotFound
			}
			return err
		})
	})
	return p, err
}

func (s *Store) dropRotten(k key, p place, rot error) error {
	s.logger.Warn("dropping a corrupt fragment", "volume", k.slot().Volume, "stripe", k.stripe(), "err", rot)
	defer s.markDamaged(k.slot().Volume)
	return errors.Join(rot, s.edit(func(c *change) error {
		if now, _ := c.find(k); now == p {
			c.remove(k, p)
		}
		return nil
	}))
}

var readers = sync.Pool{New: func() any { return new(reader) }}

// A reader reads one record.
type reader struct {
	file  vfs.File
	place place
	head  head
	front []byte // the head, and all the data of a small record
	block [maxBlock]byte
}

func (r *reader) open(file vfs.File, k key, p place) error {
	size := p.headSize
	if p.size() <= smallRecord {
		size += p.length
	}
	r.file, r.place, r.front = file, p, slices.Grow(r.front[:0], size)[:size]
	if err := readFull(file, r.front, p.offset); err != nil {
		return err
	}
	if r.head = r.front[:p.headSize]; !r.head.valid(p.position) || r.head.key() != k {
		return fmt.Errorf("%w: its head does not match its checksum", ErrCorrupt)
	}
	return nil
}

func (r *reader) spans(dst []byte, spans []Span) error {
	if len(spans) > 2 {
		// One request to the disk, gaps and all, is quicker than waiting for each span in turn.
		first, last := spans[0], spans[len(spans)-1]
		_ = r.file.Prefetch(r.place.offset+int64(len(r.head)+first.Offset), int64(last.Offset+last.Length-first.Offset))
	}
	for len(spans) > 0 {
		run := spans[0]
		for spans = spans[1:]; len(spans) > 0 && spans[0].Offset == run.Offset+run.Length; spans = spans[1:] {
			run.Length += spans[0].Length
		}
		if err := r.run(dst[:run.Length], run.Offset); err != nil {
			return err
		}
		dst = dst[run.Length:]
	}
	return nil
}

// run reads whole blocks straight into dst, and those at its ragged ends by way of r.block.
func (r *reader) run(dst []byte, offset int) error {
	blocks, stop := r.head.blocks(), offset+len(dst)
	for len(dst) > 0 {
		_, start, end := blocks.around(offset)
		var n int
		if start < offset || end > stop {
			if err := r.blocks(r.block[:end-start], start); err != nil {
				return err
			}
			n = copy(dst, r.block[offset-start:end-start])
		} else {
			n = len(dst)
			if _, lastStart, lastEnd := blocks.around(stop - 1); lastEnd > stop {
				n = lastStart - offset
			}
			if err := r.blocks(dst[:n], offset); err != nil {
				return err
			}
		}
		dst, offset = dst[n:], offset+n
	}
	return nil
}

func (r *reader) blocks(dst []byte, offset int) error {
	if data := r.front[len(r.head):]; len(data) > 0 {
		copy(dst, data[offset:])
	} else if err := readFull(r.file, dst, r.place.offset+int64(len(r.head)+offset)); err != nil {
		return err
	}
	return r.head.verify(dst, offset)
}

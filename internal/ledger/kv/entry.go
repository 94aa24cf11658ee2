package kv

import (
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

const (
	// entryFormat covers the meaning of commands as well as their bytes.
	entryFormat = 1

	mostUnpackedBytes = 16 << 20 // of one entry
	appliedAtOnce     = 8 << 20  // of unpacked commands, about
)

// Packer makes the data of entries. It is not safe for concurrent use.
type Packer struct{ zstd *zstd.Encoder }

// NewPacker gives a Packer.
func NewPacker() Packer {
	// The options are constant and valid. A single segment states its size, and the entry's hash does the checksum's job.
	encoder, _ := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithSingleSegment(true), zstd.WithEncoderCRC(false))
	return Packer{encoder}
}

// Pack takes commands that have been encoded and joined.
func (p Packer) Pack(joined []byte) []byte {
	if len(joined) == 0 {
		return nil
	}
	return p.zstd.EncodeAll(joined, []byte{entryFormat})
}

func newUnpacker() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(mostUnpackedBytes)) // whose option is valid
	return decoder
}

// unpack gives an entry's commands, still joined.
func (s *Store) unpack(e consensus.Entry) ([]byte, error) {
	data := e.Data
	if len(data) == 0 {
		return nil, nil
	} else if data[0] != entryFormat {
		return nil, fmt.Errorf("it has format %d, and this version of regrow reads only %d; use the one that wrote it", data[0], entryFormat)
	}
	return s.unpacker.DecodeAll(data[1:], nil)
}

// firstFew gives as many entries as may be unpacked together.
func firstFew(entries []consensus.Entry) []consensus.Entry {
	var bytes uint64
	for i, e := range entries {
		var frame zstd.Header
		if len(e.Data) > 0 && frame.Decode(e.Data[1:]) == nil {
			bytes += frame.FrameContentSize
		}
		if bytes >= appliedAtOnce {
			return entries[:i+1]
		}
	}
	return entries
}

// Outcome is what an entry did.
type Outcome struct {
	Results []Result // of its commands
	Digest  uint64   // of the store after it

	// The keys and ranges that it had Pebble look up, beside other entries or while all of them waited. These depend on the options.
	ReadAhead, ReadInTurn int
}

// Apply runs the log's next entries, or as many of the first as suit its memory, and gives an outcome for each of those.
// Readers see all of them or none. After an error nothing has changed, and the store cannot go on: its disk has failed, or an
// entry is damaged, out of turn or from a later release. To skip that would make this copy differ from the others.
func (s *Store) Apply(entries []consensus.Entry) ([]Outcome, error) {
	entries = firstFew(entries)
	v, err := s.acquire()
	if err != nil {
		return nil, err
	}
	defer s.release(v)
	ahead := s.prepare(v, entries)
	defer func() {
		for p := range ahead {
			_ = p.wait() // after an error, later parts may still be reading the view
		}
	}()
	b := &batch{state: v.state, base: v, leases: v.leases}
	outcomes := make([]Outcome, len(entries))
	for p := range ahead {
		if err := p.wait(); err != nil {
			return nil, fmt.Errorf("%v: %w", entries[p.entry].Position, err)
		}
		o := &outcomes[p.entry]
		b.prefetched, b.readInTurn = p.prefetched, 0
		for _, c := range p.commands {
			o.Results = append(o.Results, b.apply(c))
		}
		o.Digest, o.ReadAhead, o.ReadInTurn = b.digest(), o.ReadAhead+p.lookups, o.ReadInTurn+b.readInTurn
	}
	for _, e := range entries {
		b.Applied = b.Applied.With(e)
	}
	if err := s.commit(b); err != nil {
		return nil, err
	}
	return outcomes, nil
}

package backup

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

const (
	magic  = "regrow backup 5\n"
	magic4 = "regrow backup 4\n" // lists entries, and was written before cluster format 3
	magic3 = "regrow backup 3\n" // of 0.1.0 and 0.1.1, which differs from that only in the header's map
)

// Encoding and Decoding keep times exact, and take any text and any length. The options are constant and valid.
var (
	Encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	Decoding, _ = cbor.DecOptions{
		UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32,
	}.DecMode()
)

// Header is all that a backup holds apart from the objects and uploads. One with Archived has nothing after Disks, since its
// catalog has the buckets, the keys and the settings.
type Header struct {
	Cluster    string
	Groups     int
	Began      time.Time // or earlier
	Map        clustermap.Saved
	Disks      map[topology.NodeID]uint32 // as of the Map: see DisksOf. Not in a backup of 0.1.0
	Nonces     lineage.Nonces             // by which the nodes of 0.1 can tell that no access was restricted since
	Buckets    []catalog.Bucket
	AccessKeys []*catalog.AccessKey // only a backup of 0.1 has them in the file: see DecryptKeys
	// Ended are those of the Buckets that were deleted while the backup ran. Their entries may be of a later bucket of the name, and
	// are not read. Whatever is still under that name was written after Began, so the nodes tell of it.
	Ended    []string `cbor:",omitempty"`
	Sections []int64  // where each group's begins, and where the last ends

	EncryptedKeys []byte `cbor:",omitempty"` // AES-256-GCM of the S3 keys' CBOR, with the nonce in front
	Settings      []byte `cbor:",omitempty"` // the catalog's copy of what operators have set in the Map

	Archived *Archived `cbor:",omitempty"`
}

// Item has one of its first three fields set.
type Item struct {
	Released []stripe.Ref   `cbor:"1,keyasint,omitempty"`
	Entry    *catalog.Entry `cbor:"2,keyasint,omitempty"`
	End      bool           `cbor:"3,keyasint,omitempty"`
}

type countingWriter struct {
	*bufio.Writer
	n int64
}

func (w *countingWriter) Write(b []byte) (int, error) {
	w.n += int64(len(b))
	return w.Writer.Write(b)
}

func newCountingWriter(w io.Writer, firstLine string) *countingWriter {
	out := &countingWriter{Writer: bufio.NewWriterSize(w, 1<<20)}
	out.Write([]byte(firstLine)) // Flush reports any error
	return out
}

func (w *countingWriter) section(write func(*cbor.Encoder) error) error {
	zipped, _ := gzip.NewWriterLevel(w, gzip.BestSpeed)
	return errors.Join(write(Encoding.NewEncoder(zipped)), zipped.Close())
}

// finish writes the header, and where that begins.
func (w *countingWriter) finish(h *Header) error {
	start := w.n
	err := w.section(func(e *cbor.Encoder) error { return e.Encode(h) })
	return errors.Join(err, binary.Write(w, binary.BigEndian, start), w.Flush())
}

var errDamaged = errors.New("the backup is damaged or cut short")

// File is a backup whose header has been read.
type File struct {
	file   io.ReaderAt
	Header Header
	// FromEtcd says that 0.1 took it, before the catalog moved to ledgers.
	FromEtcd bool
}

// Open reads the header.
func Open(file io.ReaderAt, size int64) (*File, error) {
	line := make([]byte, len(magic))
	n, _ := file.ReadAt(line, 0)
	if !slices.Contains([]string{magic, magic4, magic3}, string(line[:n])) {
		return nil, errors.New("the file is not a backup, or is from a later release of regrow")
	}
	b, end := &File{file: file, FromEtcd: string(line) == magic3}, size-8
	var start int64
	if err := binary.Read(io.NewSectionReader(file, end, 8), binary.BigEndian, &start); err != nil {
		return nil, fmt.Errorf("%w: %v", errDamaged, err)
	}
	return b, b.section(start, end, func(decode func(any) error) error {
		var header cbor.RawMessage
		if err := decode(&header); err != nil {
			return err
		} else if err := b.Header.parse(string(line), header); err != nil {
			return fmt.Errorf("%w: %v", errDamaged, err)
		}
		return nil
	})
}

// Read is for a backup without Archived. It returns nil only if a group's section is whole. What it has shown before an error is worthless.
// A nil File has nothing.
func (b *File) Read(g stripe.Group, visit func(Item) error) error {
	if b == nil {
		return nil
	}
	return b.section(b.Header.Sections[g], b.Header.Sections[g+1], func(decode func(any) error) error {
		for {
			var i Item
			if err := decode(&i); err != nil || i.End {
				return err
			} else if i.Entry != nil && slices.Contains(b.Header.Ended, i.Entry.Bucket) {
				continue
			}
			if err := visit(i); err != nil {
				return err
			}
		}
	})
}

func (b *File) section(start, end int64, read func(decode func(any) error) error) error {
	damaged := func(err error) error {
		if err != nil {
			return fmt.Errorf("%w: %v", errDamaged, err)
		}
		return nil
	}
	if start < 0 || start > end {
		return errDamaged
	}
	zipped, err := gzip.NewReader(bufio.NewReaderSize(io.NewSectionReader(b.file, start, end-start), 1<<20))
	if err != nil {
		return damaged(err)
	}
	in := Decoding.NewDecoder(zipped)
	if err := read(func(v any) error { return damaged(in.Decode(v)) }); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, zipped) // the checksum comes last
	return damaged(err)
}

func (h *Header) parse(firstLine string, stored []byte) (err error) {
	if firstLine == magic3 {
		err = versioned.Positional(stored, h)
		h.Map.FromVersion2()
	} else {
		err = Decoding.Unmarshal(stored, h)
	}
	if err != nil {
		return err
	} else if (firstLine == magic) != (h.Archived != nil) {
		return errors.New("its header is of another version")
	}
	return h.check()
}

func (h *Header) check() error {
	if h.Archived == nil && len(h.Sections) != h.Groups+1 {
		return errors.New("it lacks a section")
	}
	for id, v := range h.Map.Volumes {
		if v == nil || v.ID != id {
			return fmt.Errorf("volume %d is malformed", id)
		}
		if err := v.Check(); err != nil {
			return err
		}
	}
	return nil
}

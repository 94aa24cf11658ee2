package recovery

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
)

const magic = "regrow backup 2\n"

// The options are constant and valid.
var (
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoding, _ = cbor.DecOptions{
		UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32,
	}.DecMode()
)

type header struct {
	Cluster    string
	Groups     int
	Began      time.Time
	Map        clustermap.Saved
	Nonce      lineage.Nonce // read before the buckets
	Buckets    []catalog.Bucket
	AccessKeys []*catalog.AccessKey
}

// item has one of its fields set.
type item struct {
	Released []stripe.Ref   `cbor:"1,keyasint,omitempty"`
	Entry    *catalog.Entry `cbor:"2,keyasint,omitempty"`
	End      bool           `cbor:"3,keyasint,omitempty"`
}

// writeBackup frames the items that fill passes to add.
func writeBackup(w io.Writer, h *header, fill func(add func(item) error) error) error {
	buffered := bufio.NewWriterSize(w, 1<<20)
	buffered.WriteString(magic) // Flush reports any error
	zipped, _ := gzip.NewWriterLevel(buffered, gzip.BestSpeed)
	out := encoding.NewEncoder(zipped)
	if err := out.Encode(h); err != nil {
		return err
	}
	if err := fill(func(i item) error { return out.Encode(i) }); err != nil {
		return err
	}
	return errors.Join(out.Encode(item{End: true}), zipped.Close(), buffered.Flush())
}

var errDamaged = errors.New("the backup is damaged or cut short")

// readBackup returns nil only if the file is whole. What it has shown before an error is worthless.
func readBackup(r io.Reader, begin func(*header) error, visit func(item) error) error {
	buffered := bufio.NewReaderSize(r, 1<<20)
	if line, _ := buffered.ReadSlice('\n'); string(line) != magic {
		return errors.New("the file is not a backup, or is from another version of regrow")
	}
	zipped, err := gzip.NewReader(buffered)
	if err != nil {
		return fmt.Errorf("%w: %v", errDamaged, err)
	}
	in := decoding.NewDecoder(zipped)
	var h header
	if err := errors.Join(in.Decode(&h), h.check()); err != nil {
		return fmt.Errorf("%w: %v", errDamaged, err)
	}
	for err = begin(&h); err == nil; {
		var i item
		if err := in.Decode(&i); err != nil {
			return fmt.Errorf("%w: %v", errDamaged, err)
		}
		if !i.End {
			err = visit(i)
		} else if _, err := io.Copy(io.Discard, zipped); err != nil { // the checksum comes last
			return fmt.Errorf("%w: %v", errDamaged, err)
		} else {
			return nil
		}
	}
	return err
}

func (h *header) check() error {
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

package recovery

import (
	"crypto/md5"
	"encoding/binary"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// Reading stripes is the one slow step of a restore that does not depend on the metadata. A stripe never changes, so what
// an earlier run found in it holds for good. Each group has a file of such readings, to which they are appended: the
// length of a body (4 bytes), its XXH3 (8), and the body, which is CBOR. One whose bodies have other fields is read as empty.
const (
	readingsSuffix = ".readings1"
	readingHeader  = 12
)

// readings only save time. So a file that cannot be used is done without, and one is read as far as it is sound.
type readings struct {
	file  *os.File
	known map[xxh3.Uint128][]writeRecord // not changed once it is loaded
}

type reading struct {
	_       struct{} `cbor:",toarray"`
	Sources xxh3.Uint128
	Writes  []writeRecord
}

type writeRecord struct {
	_       struct{} `cbor:",toarray"`
	Label   stripe.Label
	Extents []stripe.Extent
	Size    int64
	MD5     [md5.Size]byte
	Trace   []byte
	Sum     catalog.Checksum
}

func openReadings(dir string, g lineage.Group) *readings {
	r := &readings{known: make(map[xxh3.Uint128][]writeRecord)}
	if dir == "" || os.MkdirAll(dir, 0o700) != nil {
		return r
	}
	path := filepath.Join(dir, string(g)+readingsSuffix)
	all, _ := os.ReadFile(path)
	rest := all
	for len(rest) >= readingHeader {
		var one reading
		end := readingHeader + int(binary.BigEndian.Uint32(rest))
		if end > len(rest) || xxh3.Hash(rest[readingHeader:end]) != binary.BigEndian.Uint64(rest[4:]) ||
			backup.Decoding.Unmarshal(rest[readingHeader:end], &one) != nil {
			break
		}
		r.known[one.Sources], rest = one.Writes, rest[end:]
	}
	r.file, _ = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	_ = r.file.Truncate(int64(len(all) - len(rest)))
	return r
}

// identify tells a blob from the same one with more or fewer of its stripes.
func identify(blob []source) xxh3.Uint128 {
	var all []byte
	for _, s := range blob {
		all = binary.BigEndian.AppendUint64(append(all, s.ID[:]...), uint64(s.volume.ID))
	}
	return xxh3.Hash128(all)
}

func (r *readings) get(blob []source) (writes []*write, known bool) {
	records, known := r.known[identify(blob)]
	for _, w := range records {
		writes = append(writes, &write{label: w.Label, extents: w.Extents, size: w.Size, md5: w.MD5, trace: w.Trace, checksum: w.Sum})
	}
	return writes, known
}

func (r *readings) add(blob []source, writes []*write) {
	one := reading{Sources: identify(blob)}
	for _, w := range writes {
		one.Writes = append(one.Writes, writeRecord{Label: w.label, Extents: w.extents, Size: w.size, MD5: w.md5, Trace: w.trace, Sum: w.checksum})
	}
	if body, err := backup.Encoding.Marshal(one); err == nil {
		head := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(len(body))), xxh3.Hash(body))
		_, _ = r.file.Write(append(head, body...))
	}
}

func (r *readings) close() { r.file.Close() }

func forgetReadings(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if filepath.Ext(e.Name()) == readingsSuffix {
			os.Remove(filepath.Join(dir, e.Name()))
		}
	}
	os.Remove(dir)
}

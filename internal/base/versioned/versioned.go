// Package versioned writes and reads the records that are kept in etcd and in small files:
//
//	version (1) | value (CBOR)
//
// Equal values give equal bytes, so etcd can compare them. In a file, a CRC-32C of both follows (4, big endian).
//
// A record has keyed fields, and so gains one without a new version. Any other change takes the next version, and a
// Migration from each earlier one. Records are migrated as they are read, and keep their bytes until they are next written.
package versioned

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// Format is one kind of record: the version that is written, and how to read those before it.
type Format struct {
	Version uint8
	Earlier Migrations
}

// Migration reads the value of an earlier version into today's type.
type Migration func(value []byte, into any) error

// Migrations are by the version that they read.
type Migrations map[uint8]Migration

// Unchanged is the Migration from a version whose values mean what they would today.
func Unchanged(value []byte, into any) error { return decoder.Unmarshal(value, into) }

// ErrChecksum tells a file that is torn or has rotted from one that another version wrote.
var ErrChecksum = errors.New("it fails its checksum")

var (
	// The options are constant and valid. Clients' headers need not be UTF-8, and a backup's map may be of any size.
	encoder, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode()
	decoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Encode panics if the value's type is not plain data.
func (f Format) Encode(value any) []byte {
	b, err := encoder.Marshal(value)
	if err != nil {
		panic(err)
	}
	return append([]byte{f.Version}, b...)
}

// Decode undoes Encode.
func (f Format) Decode(record []byte, into any) error {
	if len(record) == 0 {
		return errors.New("it is empty")
	}
	version, value := record[0], record[1:]
	if version == f.Version {
		return Unchanged(value, into)
	}
	migrate := f.Earlier[version]
	if migrate == nil {
		return fmt.Errorf("it has version %d, which this release of regrow does not read; use the one that wrote it", version)
	}
	return migrate(value, into)
}

// EncodeFile is Encode with a checksum.
func (f Format) EncodeFile(value any) []byte {
	record := f.Encode(value)
	return binary.BigEndian.AppendUint32(record, crc32.Checksum(record, castagnoli))
}

// DecodeFile undoes EncodeFile.
func (f Format) DecodeFile(data []byte, into any) error {
	end := len(data) - crc32.Size
	if end < 1 || crc32.Checksum(data[:end], castagnoli) != binary.BigEndian.Uint32(data[end:]) {
		return ErrChecksum
	}
	return f.Decode(data[:end], into)
}

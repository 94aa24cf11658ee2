// Package versioned writes and reads the records that are kept in etcd and in small files:
//
//	version (1) | value (CBOR)
//
// Equal values give equal bytes, so etcd can compare them. In a file, a CRC-32C of both follows (4, big endian).
package versioned

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/fxamacker/cbor/v2"
)

// Format is the version of one kind of record. It reads no other.
type Format uint8

// ErrChecksum tells a file that is torn or has rotted from one that another version wrote.
var ErrChecksum = errors.New("it fails its checksum")

var (
	// The options are constant and valid. Clients' headers need not be UTF-8.
	encoder, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode()
	decoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Encode panics if the value's type is not plain data.
func (f Format) Encode(value any) []byte {
	b, err := encoder.Marshal(value)
	if err != nil {
		panic(err)
	}
	return append([]byte{byte(f)}, b...)
}

// Decode undoes Encode.
func (f Format) Decode(record []byte, into any) error {
	if len(record) == 0 {
		return errors.New("it is empty")
	}
	if Format(record[0]) != f {
		return fmt.Errorf("it has format %d, and this version of regrow reads only %d; use the one that wrote it", record[0], f)
	}
	return decoder.Unmarshal(record[1:], into)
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

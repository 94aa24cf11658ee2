// Package checksum computes S3's x-amz-checksum values, for the gateways and for a restore.
package checksum

import (
	"bytes"
	"encoding/base64"
	"io"
	"strings"

	"github.com/versity/versitygw/s3api/utils"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// Summer takes a checksum of all that is added to it.
type Summer struct {
	algorithm string
	next      bytes.Reader
	hashed    *utils.HashReader
}

// NewSummer takes an algorithm as a catalog.Checksum names it.
func NewSummer(algorithm string) (s *Summer, err error) {
	s = &Summer{algorithm: algorithm}
	if s.hashed, err = utils.NewHashReader(&s.next, "", utils.HashType(strings.ToLower(algorithm))); err != nil {
		return nil, err
	}
	return s, nil
}

// Add does not keep p.
func (s *Summer) Add(p []byte) {
	s.next.Reset(p)
	_, _ = io.Copy(io.Discard, s.hashed) // which cannot fail, since no value is expected
	s.next.Reset(nil)
}

// Checksum is that of the bytes so far.
func (s *Summer) Checksum() catalog.Checksum {
	value, _ := base64.StdEncoding.DecodeString(s.hashed.Sum())
	return catalog.Checksum{Algorithm: s.algorithm, Value: value}
}

package catalog

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// Releases before 0.2.0 kept old references compressed, many under one key. Only a migration reads such a bundle.
const (
	bundleSpace    = "R"
	maxBundleBytes = 8 << 20
)

// The options are constant and valid.
var decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBundleBytes), zstd.WithDecoderConcurrency(rangesAtOnce))

// bundled is a reference's key and value.
type bundled struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// decodeBundle gives the references in key order.
func decodeBundle(kv *keyValue) ([]bundled, error) {
	compressed, err := decode[[]byte](kv.Value)
	if err != nil {
		return nil, err
	}
	plain, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrCorrupt, err)
	}
	refs, err := decode[[]bundled](plain)
	if err != nil || slices.ContainsFunc(refs, func(r bundled) bool { return len(r.Key) != refKeyLen }) {
		return nil, fmt.Errorf("%w: a malformed bundle", ErrCorrupt)
	}
	return refs, nil
}

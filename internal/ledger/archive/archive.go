// Package archive keeps the ledgers' log, and copies of their store, in storage that outlives every ledger. From those it
// builds a store again. It reads no clock: the log's indexes and hashes order everything.
//
// # Files
//
//	segment-FIRST-LAST-HASH      those stable entries, the position before them, and the store's digest after them
//	checkpoint-LAST-LAST-HASH    the list of a store's files after that entry, and of the pieces of each
//	piece-LAST-LAST-MAC          up to 16 MiB of such a file, with the checkpoint that first had it
//
// FIRST and LAST are indexes, HASH is that of entry LAST, and MAC is keyed and covers the piece. All are in hex.
// A file is a format byte, a random nonce and then CBOR under XChaCha20-Poly1305, which also covers the format and the name.
// So the storage learns only indexes and sizes, and cannot pass one file off as another.
//
// # Invariants
//
//   - Any file of a name is as good as another. So any ledger may write one again, and segments may overlap.
//   - A file is deleted only when others that are stored make it needless. Every operation may be broken off and run
//     again, and may run beside any other. At worst a restore that loses such a race fails, and is run again.
//   - A restore reaches the last entry of any listed segment or checkpoint, or fails. It changes nothing in the storage.
//     Whether the list itself is complete, only the storage can know.
package archive

import (
	"context"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

var format = versioned.Format{Version: 1}

const (
	keyBytes = 32
	atOnce   = 8 // calls of the storage
)

// ErrUnreadable means that a file is not as it was written.
var ErrUnreadable = errors.New("it is damaged, or was encrypted with another cluster's secret")

// Storage holds files that never change. It must be safe for concurrent use.
type Storage interface {
	// Put returns once the file is durable. If it fails, the file is whole or absent.
	Put(ctx context.Context, name string, content []byte) error
	Get(ctx context.Context, name string) ([]byte, error)
	// List gives at least every file whose Put has returned, and that was not deleted. If it cannot be sure, it fails.
	List(ctx context.Context) ([]string, error)
	// Delete succeeds for a file that is absent.
	Delete(ctx context.Context, name string) error
}

// Archive is safe for concurrent use.
type Archive struct {
	storage Storage
	cipher  cipher.AEAD
	macKey  []byte
}

// New takes a random secret, without which nothing can be restored.
func New(storage Storage, secret []byte) (*Archive, error) {
	if len(secret) < keyBytes {
		return nil, fmt.Errorf("the archive's secret has %d bytes, and needs %d", len(secret), keyBytes)
	}
	keys, err := hkdf.Key(sha256.New, secret, nil, "regrow ledger: archive", 2*keyBytes)
	if err != nil {
		return nil, err
	}
	// Its nonces are long enough to be random for any number of segments. GCM's would last two months.
	aead, err := chacha20poly1305.NewX(keys[:keyBytes])
	return &Archive{storage, aead, keys[keyBytes:]}, err
}

// The kinds of file.
const (
	segmentKind    = "segment"
	checkpointKind = "checkpoint"
	pieceKind      = "piece"
)

type name struct {
	kind        string
	first, last uint64
	hash        consensus.Hash
}

func (n name) String() string {
	return fmt.Sprintf("%s-%016x-%016x-%x", n.kind, n.first, n.last, n.hash)
}

func parseName(text string) (n name, _ error) {
	var hash []byte
	_, err := fmt.Sscanf(strings.ReplaceAll(text, "-", " "), "%s %x %x %x", &n.kind, &n.first, &n.last, &hash)
	copy(n.hash[:], hash)
	known := slices.Contains([]string{segmentKind, checkpointKind, pieceKind}, n.kind)
	if err != nil || !known || n.String() != text {
		return n, fmt.Errorf("the archive has a file %q, which this version of regrow does not know", text)
	}
	return n, nil
}

// list gives the files by kind, each kind by its first index.
func (a *Archive) list(ctx context.Context) (map[string][]name, error) {
	texts, err := a.storage.List(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the archive: %w", err)
	}
	files := make(map[string][]name)
	for _, text := range slices.Compact(slices.Sorted(slices.Values(texts))) {
		n, err := parseName(text)
		if err != nil {
			return nil, err
		}
		files[n.kind] = append(files[n.kind], n)
	}
	return files, nil
}

func (a *Archive) put(ctx context.Context, n name, value any) error {
	plain := format.Encode(value)
	nonce := make([]byte, a.cipher.NonceSize())
	rand.Read(nonce)
	sealed := a.cipher.Seal(slices.Concat(plain[:1], nonce), nonce, plain[1:], fmt.Append(plain[:1:1], n))
	if err := a.storage.Put(ctx, n.String(), sealed); err != nil {
		return fmt.Errorf("store %v: %w", n, err)
	}
	return nil
}

func (a *Archive) get(ctx context.Context, n name, into any) error {
	sealed, err := a.storage.Get(ctx, n.String())
	if err == nil {
		err = a.open(n, sealed, into)
	}
	if err != nil {
		return fmt.Errorf("read %v: %w", n, err)
	}
	return nil
}

func (a *Archive) open(n name, sealed []byte, into any) error {
	start := 1 + a.cipher.NonceSize()
	if len(sealed) < start {
		return ErrUnreadable
	}
	version := sealed[:1:1]
	plain, err := a.cipher.Open(version, sealed[1:start], sealed[start:], fmt.Append(version, n))
	if err != nil {
		return ErrUnreadable
	}
	return format.Decode(plain, into)
}

func (a *Archive) delete(ctx context.Context, names []name) error {
	return each(ctx, names, func(ctx context.Context, _ int, n name) error { return a.storage.Delete(ctx, n.String()) })
}

// each runs a few jobs at a time, until one fails.
func each[T any](ctx context.Context, all []T, job func(context.Context, int, T) error) error {
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(atOnce)
	for i, one := range all {
		jobs.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return job(ctx, i, one)
		})
	}
	return jobs.Wait()
}

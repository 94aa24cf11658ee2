// Package archive keeps the ledgers' log, and copies of their store, in storage that outlives every ledger. From those it
// builds a store again. It reads no clock: the log's epochs, indexes and hashes order everything.
//
// # Files
//
//	segment     a few stable entries, the position before them, and the store's digest after them
//	merged      a long segment, which takes the place of many
//	checkpoint  the list of a store's files after some entry, and of the pieces of each
//	piece       up to 16 MiB of such a file, or of a list that is longer than that
//	claim       only a name, which reserves a generation
//
// A name has 16 bytes, so that it can be a stripe's:
//
//	0xf0 + kind (1) | index (6) | number of entries (2) | tag of the generation (3) | random (2) | MAC (2)
//
// The index is that of the entry before a segment's first, or of a checkpoint's last. A piece has that of the checkpoint which
// stored it, and is random from there to the MAC. The MAC spares the reads of names which a node has made up, and tells a tagged
// name from one of generation zero. A file is a format byte, a nonce and then CBOR under XChaCha20-Poly1305, which also
// covers the format and the name. So the storage learns only indexes and sizes, and cannot pass one file off as another.
//
// The nonce follows from the name and the content, and a short segment's "random" bytes from its content. So however often that
// is tried, it is one file with the same bytes. Two random bytes would soon give one name to two files.
//
// # Generations
//
// Ledgers that go on from the archive lose the entries that were stable but not stored. A segment with those can still turn
// up, late or from a node that was down. So each file states its generation, which is the epoch that its writer's log had
// reached. The archive then orders histories as the ledgers order logs: by epoch, and only within one by length.
//
//  1. Ledgers that start without a running majority survey the archive, and then open an epoch above every claim.
//  2. Before its first segment in an epoch, a ledger stores a claim for it, and has a majority confirm that they are still in
//     that epoch. Whichever of them restarts finds the claim. So a later opening has a higher generation.
//  3. Its segments go on from the Durable entry, and so store the end that the survey found again.
//  4. An entry is safe once it is in a segment that reaches its own generation's first entry, and a majority have confirmed
//     that in the same way, after that segment or after an earlier one with the same tokens. Only safe entries are shown,
//     acknowledged, merged or put in a checkpoint.
//  5. A survey takes the highest generation that has such a segment or a checkpoint, to its longest end. Each earlier entry comes
//     from a merged segment, or else from the highest generation that has its index, and is checked by its hash.
//
// A ledger notes on its disk the latest generation in which it has had a safe entry. Its log wins over any earlier one.
//
// A backup or an accepted loss is an opening whose first file is a checkpoint. Its epoch is the root of all that follows, and
// files of any other root are no part of that history. Files from before generations have their own rules: see generation_zero.go
// and trace.go.
//
// # Invariants
//
//   - There is one kind of durable: every holder of one volume has synced the file. Nothing rests on any other.
//   - A generation never forks, and its segments leave no gap after a safe entry. They may overlap, since any ledger may store one.
//   - The highest generation with a segment has every entry that was ever safe under its root.
//   - A file is deleted only when Whole ones make it needless. Every operation may be broken off and run again, and may run
//     beside any other. At worst a reader that loses such a race fails, and surveys again.
//   - A Survey reaches the last entry of every Sure file that it has not seen superseded, or has a Doubt. So it does for the
//     furthest segment that a gateway remembers. Reading changes nothing.
package archive

import (
	"cmp"
	"context"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

var format = versioned.Format{Version: 1}

const (
	keyBytes = 32
	atOnce   = 8 // calls of the storage
)

// ErrUnreadable means that a file is not as it was written.
var ErrUnreadable = errors.New("it is damaged, or was encrypted with another archive key")

// Storage holds files that never change. It must be safe for concurrent use.
type Storage interface {
	// Put returns once every holder of one volume has synced the file, which makes it durable. If it fails, the file may be listed
	// all the same. If it gives the same tokens as an earlier one did, every survey that began after that one lists the file.
	Put(ctx context.Context, name stripe.Blob, content []byte, need stripe.Need) (stripe.Stored, error)
	// Failed gives the attempts that came before a Put which has succeeded, each once. It may miss some.
	Failed() []stripe.Ref
	Get(context.Context, stripe.File) ([]byte, error)
	// List gives at least every file whose Put has returned, and that was not deleted. If it cannot be sure, it fails.
	List(context.Context, stripe.ListFor) (stripe.Files, error)
	// Delete succeeds for a file that is absent. What it misses is listed again.
	Delete(context.Context, []stripe.Ref) error
}

// Archive is safe for concurrent use.
type Archive struct {
	storage Storage
	cipher  cipher.AEAD
	macKey  []byte
	keyID   uint32

	longestList int // bytes of a checkpoint's Files that go in its own file

	tally         tally
	audit         audit
	leftover      leftover
	generations   generations
	checkpointing atomic.Bool
	undone        atomic.Pointer[error]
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
	// Its nonces are long enough to be hashes for any number of segments. GCM's would last two months.
	aead, err := chacha20poly1305.NewX(keys[:keyBytes])
	a := &Archive{storage: storage, cipher: aead, macKey: keys[keyBytes:], longestList: pieceBytes}
	a.keyID = binary.BigEndian.Uint32(a.mac("key", nil))
	return a, err
}

// KeyID tells one secret from another that was given by mistake.
func (a *Archive) KeyID() uint32 { return a.keyID }

type kind uint8

const (
	segmentKind kind = iota
	mergedKind       // as stripe.ID.Merged knows
	checkpointKind
	pieceKind
	claimKind
)

var kindNames = [...]string{"segment", "merged segment", "checkpoint", "piece", "claim"}

// name is a stripe.Blob, laid out as the package comment says.
type name stripe.Blob

func (a *Archive) newName(k kind, at mark, entries int) (n name) {
	binary.BigEndian.PutUint64(n[:], at.index<<8)
	n[0] = stripe.FirstLedgerByte + byte(k)
	binary.BigEndian.PutUint16(n[7:], uint16(entries))
	copy(n[9:], at.hash[:])
	if rand.Read(n[12:14]); k == pieceKind {
		rand.Read(n[7:12])
	}
	return a.signed(n)
}

func (a *Archive) signed(n name) name {
	copy(n[14:], a.mac("name", n[:14]))
	return n
}

func (a *Archive) mac(purpose string, content []byte) []byte {
	mac := hmac.New(sha256.New, a.macKey)
	mac.Write([]byte(purpose))
	mac.Write(content)
	return mac.Sum(nil)
}

func (n name) kind() kind    { return kind(n[0] - stripe.FirstLedgerByte) }
func (n name) index() uint64 { return binary.BigEndian.Uint64(n[:]) << 8 >> 16 }
func (n name) tag() tag      { return tag(n[9:]) }
func (n name) last() uint64  { return n.index() + uint64(binary.BigEndian.Uint16(n[7:])) }

func (n name) String() string {
	return fmt.Sprintf("%s %x (at entry %d)", kindNames[n.kind()], n[:], n.index())
}

// file is a listed one. A Put that was tried twice may leave two of a name.
type file struct {
	name
	stripe.File
	tagged bool       // or else it is of generation zero, or a piece
	of     Generation // once a listing is divided
}

func (f file) String() string { return f.name.String() }

// listing has each kind of file by its index.
type listing struct {
	segments, checkpoints, pieces, claims []file
	doubtful                              *stripe.Doubtful
	newCluster                            bool
	erased                                *stripe.Erasure
	remembered                            stripe.LogEnd
}

func (a *Archive) list(ctx context.Context, reason stripe.ListFor) (l listing, _ error) {
	added := a.tally.added.Load()
	found, err := a.storage.List(ctx, reason)
	if err != nil {
		return l, fmt.Errorf("list the archive: %w", err)
	}
	a.tally.recount(found.All, added)
	for _, stored := range found.All {
		f := file{name: name(stored.Ref.ID.Blob()), File: stored}
		signed := f.name == a.signed(f.name)
		if f.tagged = !signed && f.name == a.tagged(f.name); !f.Sure && !signed && !f.tagged {
			continue
		}
		switch f.kind() {
		case segmentKind, mergedKind:
			l.segments = append(l.segments, f)
		case checkpointKind:
			l.checkpoints = append(l.checkpoints, f)
		case pieceKind:
			l.pieces = append(l.pieces, f)
		case claimKind:
			if a.isClaim(f.name) {
				l.claims = append(l.claims, f)
			}
		default:
			if f.Sure {
				return l, fmt.Errorf("the archive has a file %v, which this version of regrow does not know", f.Ref.ID)
			}
		}
	}
	slices.SortFunc(l.segments, byIndex)
	slices.SortFunc(l.checkpoints, byIndex)
	l.newCluster, l.erased, l.doubtful, l.remembered = found.NewCluster, found.Erased, found.Doubtful, found.Remembered
	return l, nil
}

func byIndex(a, b file) int { return cmp.Or(cmp.Compare(a.index(), b.index()), byLast(a, b)) }

func byLast(a, b file) int {
	return cmp.Or(cmp.Compare(a.last(), b.last()), order(a.Whole, b.Whole), cmp.Compare(a.index(), b.index()), a.Ref.ID.Compare(b.Ref.ID))
}

// order puts false first.
func order(a, b bool) int {
	if a == b {
		return 0
	} else if a {
		return 1
	}
	return -1
}

func those(files []file, test func(file) bool) []file {
	return slices.DeleteFunc(slices.Clone(files), func(f file) bool { return !test(f) })
}

func isWhole(f file) bool { return f.Whole }
func isSure(f file) bool  { return f.Sure }

func (a *Archive) seal(n name, value any) []byte {
	plain := format.Encode(value)
	nonce := a.mac("nonce", slices.Concat(n[:], a.mac("content", plain)))[:a.cipher.NonceSize()]
	return a.cipher.Seal(slices.Concat(plain[:1], nonce), nonce, plain[1:], slices.Concat(plain[:1], n[:]))
}

func (a *Archive) put(ctx context.Context, n name, value any) error {
	_, err := a.store(ctx, n, value, stripe.Need{})
	return err
}

func (a *Archive) store(ctx context.Context, n name, value any, need stripe.Need) (stored stripe.Stored, err error) {
	a.tally.add(n)
	need.Urgent = n.kind() == segmentKind || n.kind() == claimKind
	if stored, err = a.storage.Put(ctx, stripe.Blob(n), a.seal(n, value), need); err != nil {
		return stored, fmt.Errorf("store %v: %w", n, err)
	}
	return stored, nil
}

func (a *Archive) get(ctx context.Context, f file, into any) error {
	sealed, err := a.storage.Get(ctx, f.File)
	if err == nil {
		err = a.open(f.name, sealed, into)
	}
	if err != nil {
		return fmt.Errorf("read %v: %w", f, err)
	}
	return nil
}

func (a *Archive) open(n name, sealed []byte, into any) error {
	start := 1 + a.cipher.NonceSize()
	if len(sealed) < start {
		return ErrUnreadable
	}
	version := sealed[:1:1]
	plain, err := a.cipher.Open(version, sealed[1:start], sealed[start:], slices.Concat(version, n[:]))
	if err != nil {
		return ErrUnreadable
	}
	return format.Decode(plain, into)
}

func (a *Archive) delete(ctx context.Context, files []file) error {
	if len(files) == 0 {
		return nil
	}
	refs := make([]stripe.Ref, len(files))
	for i, f := range files {
		refs[i] = f.Ref
	}
	if err := a.storage.Delete(ctx, refs); err != nil {
		return err
	}
	a.audit.noteDeleted(refs)
	return nil
}

// DeleteFailed deletes the storage's Failed attempts, if it has any and confirm succeeds.
func (a *Archive) DeleteFailed(ctx context.Context, confirm func(context.Context) error) error {
	refs := a.storage.Failed()
	if len(refs) == 0 {
		return nil
	} else if err := confirm(ctx); err != nil {
		return err
	}
	return a.storage.Delete(ctx, refs)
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

package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	memDir   = "/disk/node"
	anyEpoch = ^volume.Epoch(0)
)

func options(fs vfs.FS, capacity int64) Options {
	return Options{Cluster: "cluster", Node: "node", Capacity: capacity, FS: fs}
}

func open(t testing.TB, dir string, o Options) *Store {
	t.Helper()
	s, err := Open(dir, o)
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantErr(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

func slotOf(v int) volume.Slot {
	return volume.Slot{Volume: volume.ID(v), Position: uint8(v * 7 % 128)}
}

func stripeOf(n int) (id stripe.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(n)+1)
	return id
}

// fragment makes the n-th fragment of a volume. Its bytes follow from its name and its manifest,
// which holds the version, so that whatever a store returns can be checked.
func fragment(v, n, version, length int) Fragment {
	f := Fragment{Slot: slotOf(v), Stripe: stripeOf(n), PartSize: max(1, length/(1+n%64))}
	f.Manifest = binary.BigEndian.AppendUint64(nil, uint64(version))
	f.Data = contents(keyOf(f.Slot, f.Stripe), f.Manifest, length)
	return f
}

func contents(k key, manifest []byte, length int) []byte {
	var seed [32]byte
	copy(seed[copy(seed[:], k[:]):], manifest)
	data := make([]byte, length)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

// whereIs gives a fragment's place, and the path of its segment.
func whereIs(t testing.TB, s *Store, f Fragment) (place, string) {
	t.Helper()
	p, err := s.find(keyOf(f.Slot, f.Stripe))
	must(t, err)
	return p, s.folder.path(p.segment.name(f.Slot))
}

var errWrongBytes = errors.New("the store returned wrong bytes")

// readBack reads a whole fragment, checks it, and returns its version.
func readBack(s *Store, k key, length int) (int, error) {
	manifest, err := s.Manifest(k.slot(), k.stripe())
	if err != nil {
		return 0, err
	}
	data := make([]byte, length)
	if err := s.Read(data, k.slot(), k.stripe(), length, []Span{{0, length}}); err != nil {
		return 0, err
	}
	if !bytes.Equal(data, contents(k, manifest, length)) {
		return 0, errWrongBytes
	}
	return int(binary.BigEndian.Uint64(manifest)), nil
}

func wantStored(t testing.TB, s *Store, frags ...Fragment) {
	t.Helper()
	for _, f := range frags {
		version, err := readBack(s, keyOf(f.Slot, f.Stripe), len(f.Data))
		if want := int(binary.BigEndian.Uint64(f.Manifest)); err != nil || version != want {
			t.Fatalf("stripe %v: version %d, want %d: %v", f.Stripe, version, want, err)
		}
	}
}

// listed pages through every slot, and checks the lists against Slots.
func listed(s *Store) (map[key]int, error) {
	lengths := map[key]int{}
	for _, want := range s.Slots() {
		got := SlotUsage{Slot: want.Slot}
		for after := (stripe.ID{}); ; {
			page, err := s.List(want.Slot, after, 7)
			if err != nil {
				return nil, err
			}
			if len(page) == 0 {
				break
			}
			for _, e := range page {
				if e.ID.Compare(after) <= 0 {
					return nil, fmt.Errorf("%v is listed after %v", e.ID, after)
				}
				after, lengths[keyOf(want.Slot, e.ID)] = e.ID, int(e.Length)
				got.Fragments, got.Bytes = got.Fragments+1, got.Bytes+int64(e.Length)
				got.Digest += e.ID.Hash()
			}
		}
		if got != want {
			return nil, fmt.Errorf("the list holds %+v, but Slots says %+v", got, want)
		}
	}
	return lengths, nil
}

// settle does at once what the janitor would do soon.
func settle(s *Store) error {
	for range 10000 {
		if more, err := s.tidy(); !more {
			return err
		}
	}
	return errors.New("upkeep does not come to an end")
}

// du is what the folder takes on the disk.
func du(t testing.TB, dir string) (total int64) {
	t.Helper()
	must(t, filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				total += allocatedSize(info)
			}
		}
		return nil
	}))
	return total
}

// promises is what a store has confirmed to its callers.
type promises struct {
	versions map[key]int // the store holds this version or a later one
	seals    map[volume.ID]volume.Epoch
}

func (p promises) clone() promises { return promises{maps.Clone(p.versions), maps.Clone(p.seals)} }

// check says whether the store keeps the promises, and can read all that it lists.
func (p promises) check(s *Store) error {
	lengths, err := listed(s)
	if err != nil {
		return err
	}
	for k, length := range lengths {
		if version, err := readBack(s, k, length); err != nil || version < p.versions[k] {
			return fmt.Errorf("listed fragment %x has version %d, confirmed %d: %v", k, version, p.versions[k], err)
		}
	}
	for k := range p.versions {
		if lengths[k] == 0 {
			return fmt.Errorf("confirmed fragment %x is gone", k)
		}
	}
	for v, epoch := range p.seals {
		if err := s.Write(epoch-1, fragment(int(v), 0, 0, 1)); !errors.Is(err, ErrSealed) {
			return fmt.Errorf("the seal of volume %d at %d is gone: %v", v, epoch, err)
		}
	}
	return nil
}

// A workload makes random calls, and keeps track of what they promise.
type workload struct {
	rng     *rand.Rand
	version int
	// promise is called with a change to the promises: before a deletion, and after anything else.
	promise func(func(*promises))
}

func newPromises() promises { return promises{map[key]int{}, map[volume.ID]volume.Epoch{}} }

func (w *workload) step(s *Store) error {
	v := 1 + w.rng.IntN(3)
	switch choice := w.rng.IntN(20); {
	case choice < 11:
		return w.write(s, v)
	case choice < 15:
		var ids []stripe.ID
		for range 1 + w.rng.IntN(12) {
			id := stripeOf(w.rng.IntN(24))
			ids = append(ids, id)
			w.promise(func(p *promises) { delete(p.versions, keyOf(slotOf(v), id)) })
		}
		return s.Delete(slotOf(v), ids...)
	case choice < 16:
		w.promise(func(p *promises) {
			maps.DeleteFunc(p.versions, func(k key, _ int) bool { return k.slot() == slotOf(v) })
		})
		return s.DropSlot(slotOf(v), anyEpoch)
	case choice < 18:
		w.version++
		err := s.Seal(volume.ID(v), volume.Epoch(w.version))
		if err == nil {
			w.promise(func(p *promises) { p.seals[volume.ID(v)] = volume.Epoch(w.version) })
		}
		return err
	default:
		return settle(s)
	}
}

func (w *workload) write(s *Store, v int) (err error) {
	w.version++
	frags := make([]Fragment, 1+w.rng.IntN(5))
	for i := range frags {
		sizes := []int{100, 5000, 50000}
		frags[i] = fragment(v, w.rng.IntN(24), w.version, 1+w.rng.IntN(sizes[w.rng.IntN(len(sizes))]))
	}
	if w.rng.IntN(2) == 0 {
		err = s.Install(context.Background(), frags...)
	} else {
		err = s.Write(volume.Epoch(w.version), frags...)
	}
	for f := range slices.Values(frags) {
		if err == nil {
			w.promise(func(p *promises) { p.versions[keyOf(f.Slot, f.Stripe)] = w.version })
		}
	}
	return err
}

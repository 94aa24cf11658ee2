package stripe

import (
	"bytes"
	"crypto/rand"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
)

var testKey = KeyOf([32]byte{1})

func sealed(f Framing, id ID, object []byte) ([]byte, Extent) {
	label := Label{Bucket: "b", Key: "k", Length: uint32(len(object)), Last: true, Framing: f, MACKey: testKey.ID()}
	data := make([]byte, label.RunSize(len(object)))
	for i, block := range slices.Collect(slices.Chunk(object, BlockSize)) {
		copy(data[label.Room()+i*f.Stride():], block)
	}
	return data, label.Extent(Ref{ID: id}, 0, testKey.SealRun(id, data, 0, label))
}

func TestAnyBlocksOfARunOpen(t *testing.T) {
	t.Run("checksummed", func(t *testing.T) { openAnyBlocks(t, Checksummed) })
	t.Run("authenticated", func(t *testing.T) { openAnyBlocks(t, Authenticated) })
}

func openAnyBlocks(t *testing.T, f Framing) {
	id := NewBlob(3, time.Now()).Stripe(7)
	for _, size := range []int{1, BlockSize - 1, BlockSize, BlockSize + 1, 3*BlockSize + 5} {
		object := make([]byte, size)
		rand.Read(object)
		data, e := sealed(f, id, object)
		if l, first, err := ParseRun(id, data, 0); err != nil || l.Key != "k" || int(l.Length) != size || first != int(e.Offset) {
			t.Fatalf("%d bytes: label %+v, %v", size, l, err)
		}
		for last := range (size + BlockSize - 1) / BlockSize {
			for first := range last + 1 {
				offset, length := e.Blocks(first, last)
				if f == Authenticated && !testKey.Vouches(e, first, data[offset:offset+length], nil) {
					t.Fatalf("%d bytes: blocks %d to %d lack their MACs", size, first, last)
				}
				got, err := f.Open(id, offset, bytes.Clone(data[offset:offset+length]))
				if err != nil || !bytes.Equal(got, object[first*BlockSize:min(size, (last+1)*BlockSize)]) {
					t.Fatalf("%d bytes, blocks %d to %d: %v", size, first, last, err)
				}
			}
		}
	}
}

func TestBlocksOfAnotherStripeOrPlaceDoNotOpen(t *testing.T) {
	blob := NewBlob(0, time.Now())
	data, e := sealed(Authenticated, blob.Stripe(0), make([]byte, 2*BlockSize))
	offset, length := e.Blocks(0, 0)
	block := func() []byte { return bytes.Clone(data[offset : offset+length]) }
	flipped := block()
	flipped[100] ^= 1
	_, otherStripe := e.Framing.Open(blob.Stripe(1), offset, block())
	_, otherPlace := e.Framing.Open(e.Stripe, offset+e.Framing.Stride(), block())
	_, rotten := e.Framing.Open(e.Stripe, offset, flipped)
	_, zeros := e.Framing.Open(e.Stripe, offset, make([]byte, length))
	for i, err := range []error{otherStripe, otherPlace, rotten, zeros} {
		if !errors.Is(err, ErrChecksum) {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestAMACHoldsOnlyForItsKeyItsBytesAndItsPlace(t *testing.T) {
	data, e := sealed(Authenticated, ID{1}, make([]byte, 2*BlockSize))
	block, elsewhere := e.Framing.Frames(data[e.Offset:], 1, 1), e
	elsewhere.Stripe = ID{2}
	if KeyOf([32]byte{2}).Vouches(e, 1, block, nil) || testKey.Vouches(e, 0, block, nil) || testKey.Vouches(elsewhere, 1, block, nil) {
		t.Error("a block passes under another key, or in another place")
	}
	label, _, _ := ParseRun(e.Stripe, data, 0)
	block[0] ^= 1
	SealRun(e.Stripe, data, 0, *label) // as a node can
	if err := e.Framing.Check(e.Stripe, int(e.Offset), data[e.Offset:]); err != nil || testKey.Vouches(e, 0, data[e.Offset:], nil) {
		t.Errorf("a forged block should have its checksum, and not its MAC: %v", err)
	}
}

func FuzzManifest(f *testing.F) {
	f.Add((&Manifest{PartSize: 9, Shape: code.Shape{Profile: "local", Sites: 4, PerSite: 10, Word: 5}}).Marshal())
	f.Add((&Manifest{PartSize: 9, Shape: code.Shape{Profile: "mbr", Sites: 4, PerSite: 10}, Digests: []Digest{1, 2}}).Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := ParseManifest(b); err == nil && !reflect.DeepEqual(m.Marshal(), b) {
			t.Fatalf("%x came back as %x", b, m.Marshal())
		}
	})
}

func FuzzRun(f *testing.F) {
	data, _ := sealed(Authenticated, ID{}, []byte("hello"))
	f.Add(data, uint16(0))
	f.Fuzz(func(t *testing.T, b []byte, offset uint16) {
		if l, first, err := ParseRun(ID{}, b, int(offset)); err == nil && l != nil && first > len(b) {
			t.Fatal("the first block starts after the end")
		}
		Checksummed.Open(ID{}, int(offset), b)
		Authenticated.Open(ID{}, int(offset), b)
	})
}

func TestProofsFollowTheDigestsAndAreOptional(t *testing.T) {
	local := code.Shape{Profile: "local", Sites: 4, PerSite: 4}
	shapes := []code.Shape{local, local.Winding(), local.Copies(), {Profile: "local", Sites: 4, PerSite: 10, Word: 2}}
	for i, shape := range slices.Repeat(shapes, 3) {
		m, fragment := &Manifest{PartSize: 1, Shape: shape, BLAKE3: i >= len(shapes), Encrypted: i >= 2*len(shapes)}, []byte{1}
		m.Describe(slices.Repeat([][]byte{fragment}, shape.Sites*shape.Width()))
		with := m.Marshal()
		if got, err := ParseManifest(with); err != nil || !reflect.DeepEqual(got, m) || !got.Proves(5, fragment) {
			t.Errorf("%+v came back as %+v: %v", m, got, err)
		}
		m.Digests[5] = DigestOf([]byte{2})
		if m.Proves(5, []byte{2}) {
			t.Errorf("%v: a digest is enough", shape)
		}
		old, err := ParseManifest(with[:len(with)-8*len(m.Proofs)])
		if err != nil || len(old.Digests) != len(m.Digests) || !old.Proves(5, fragment) || old.Proves(5, []byte{2}) {
			t.Errorf("as 0.1.0 wrote it, it is %+v: %v", old, err)
		}
	}
}

// Stored manifests depend on these.
func TestProofsKeepTheirValues(t *testing.T) {
	fragment := slices.Repeat([]byte("regrow"), 10_000)
	for _, c := range []struct {
		version byte
		proof   Proof
	}{{formatVersion, 0xd438777b1a971a20}, {blake3Version, 0x60e5ba0aaba63403}} {
		m := &Manifest{ID: ID{1}, PartSize: 1, Shape: code.Shape{Profile: "rs", Sites: 3, PerSite: 3}, BLAKE3: c.version == blake3Version}
		m.Describe(slices.Repeat([][]byte{fragment}, 9))
		if m.Marshal()[0] != c.version || m.Proofs[2] != c.proof {
			t.Errorf("version %d has the proof %#x", m.Marshal()[0], m.Proofs[2])
		}
	}
}

package stripe

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"
)

func findTestKey(id KeyID) (Key, error) {
	if id != testKey.ID() {
		return Key{}, NoKey(id)
	}
	return testKey, nil
}

type hashless struct{ bytes.Buffer }

func (*hashless) Check() error { return nil }

func TestAnyRangeOfAnyFramingReadsBack(t *testing.T) {
	for f := range Framing(len(trailers)) {
		for _, size := range []int{1, BlockSize - 1, BlockSize, BlockSize + 1, 3*BlockSize + 5} {
			object := make([]byte, size)
			rand.Read(object)
			data, e := sealed(f, ID{1}, object)
			for _, from := range []int{0, size / 2, size - 1} {
				framed := e.Framing.Frames(data[e.Offset:], from/BlockSize, BlocksIn(size)-1)
				var fed hashless
				if err := testKey.Feed(&fed, e, from/BlockSize, framed); err != nil || !bytes.Equal(fed.Bytes(), object[from-from%BlockSize:]) {
					t.Errorf("framing %d, %d bytes from %d are fed wrongly: %v", f, size, from, err)
				}
				framed, got := bytes.Clone(framed), make([]byte, size-from)
				err := testKey.Decrypt(e, from/BlockSize, framed)
				if f.ReadAt(got, framed, from%BlockSize); err != nil || !bytes.Equal(got, object[from:]) {
					t.Errorf("framing %d, %d bytes from %d: %v", f, size, from, err)
				}
			}
			if got, err := KeyFinder(findTestKey).Open(e, data[e.Offset:]); err != nil || !bytes.Equal(got, object) {
				t.Errorf("framing %d, %d bytes: %v", f, size, err)
			}
		}
	}
}

func TestAnEncryptedRunShowsNothingAndNeedsNoKeyToBeChecked(t *testing.T) {
	text := bytes.Repeat([]byte("plain text "), 4000)
	label := Label{Bucket: "the-bucket", Key: "the-name", Meta: []byte("the-header"), Length: uint32(len(text)), Framing: Encrypted, MACKey: testKey.ID()}
	for _, l := range []Label{label, DirectoryOf([]Label{label, label})} {
		data := bytes.Repeat([]byte("plain text "), 5000)[:l.RunSize(int(l.Length))]
		first := testKey.SealRun(ID{1}, data, 0, l)
		if bytes.Contains(data, []byte("plain")) || bytes.Contains(data, []byte("the-")) {
			t.Error("the run shows its bytes or its label")
		}
		if err := Encrypted.Check(ID{1}, first, data[first:]); err != nil {
			t.Error(err)
		}
		if _, _, err := ParseRun(ID{1}, data, 0); !errors.Is(err, ErrNoKey) || errors.Is(err, ErrChecksum) {
			t.Errorf("without the key: %v", err)
		}
		if got, at, err := KeyFinder(findTestKey).ParseRun(ID{1}, data, 0); err != nil || got.Bucket != l.Bucket || got.Key != l.Key || at != first {
			t.Errorf("with the key: %+v, %v", got, err)
		}
	}
}

func TestNoTwoBlocksShareAKeyStreamEvenUnderOneID(t *testing.T) {
	seen := map[string]bool{}
	for range 3 {
		data, e := sealed(Encrypted, ID{1}, make([]byte, 3*BlockSize))
		for i := range 3 {
			seen[string(e.Framing.Frames(data[e.Offset:], i, i)[:16])] = true
		}
	}
	if len(seen) != 9 {
		t.Errorf("9 blocks of zeros begin in %d ways", len(seen))
	}
}

func TestATagHoldsOnlyForItsKeyItsBytesAndItsPlace(t *testing.T) {
	data, e := sealed(Encrypted, ID{1}, make([]byte, 2*BlockSize))
	elsewhere := e
	elsewhere.Stripe = ID{2}
	passes := func(k Key, e Extent, number, flip int) bool {
		block := bytes.Clone(e.Framing.Frames(data[e.Offset:], 1, 1))
		if flip >= 0 {
			block[flip] ^= 1
		}
		offset, _ := e.Blocks(number, number)
		Encrypted.WriteChecksums(e.Stripe, offset, block) // as a node can
		return k.Vouches(e, number, block, nil) || k.Feed(new(hashless), e, number, block) == nil || k.Decrypt(e, number, block) == nil
	}
	if !passes(testKey, e, 1, -1) {
		t.Fatal("a true block fails")
	}
	if passes(KeyOf([32]byte{2}), e, 1, -1) || passes(testKey, e, 0, -1) || passes(testKey, elsewhere, 1, -1) {
		t.Error("a block passes under another key, or in another place")
	}
	for _, flip := range []int{0, BlockSize, BlockSize + tagSize} {
		if passes(testKey, e, 1, flip) {
			t.Errorf("a block passes with byte %d changed", flip)
		}
	}
	renamed := Label{Key: "another", Length: e.Length, Framing: Encrypted, MACKey: testKey.ID()}
	data = make([]byte, renamed.RunSize(int(e.Length)))
	SealRun(e.Stripe, data, 0, renamed)
	if _, _, err := KeyFinder(findTestKey).ParseRun(e.Stripe, data, 0); !errors.Is(err, ErrTag) {
		t.Errorf("a plain label in front of encrypted blocks gives %v", err)
	}
}

func BenchmarkFramings(b *testing.B) {
	for name, f := range map[string]Framing{"authenticated": Authenticated, "encrypted": Encrypted} {
		const size = 1 << 20
		data, e := sealed(f, ID{1}, make([]byte, size))
		b.Run(name+"/verify", func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				if !testKey.Vouches(e, 0, data[e.Offset:], nil) {
					b.Fatal("it does not read back")
				}
			}
		})
		b.Run(name+"/seal", func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				testKey.SealRun(e.Stripe, data, 0, Label{Bucket: "b", Key: "k", Length: size, Framing: f, MACKey: testKey.ID()})
			}
		})
	}
}

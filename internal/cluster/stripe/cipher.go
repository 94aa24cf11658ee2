package stripe

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
)

// An Encrypted run is sealed with AES-256-GCM under a key of its own, which HKDF makes of a Key, a random salt and the stripe's id.
// The nonce is the offset in the stripe. Each attempt at a stripe draws a new salt, so no nonce is used twice even if an id is.
//
//	label  version (1) | length (4) | KeyID (4) | sealed CBOR, padded | tag (16) | salt (12) | checksum (4)
//	block  sealed bytes | tag (16) | salt (12) | checksum (4)
//
// Each block repeats the salt, so that a range needs neither its label nor a longer record in the catalog.
// The checksums are of what is stored, so nodes, repair and the caches need no key.
const (
	tagSize, saltSize, keyIDSize = 16, 12, 4
	sealSize                     = tagSize + saltSize
)

// ErrTag is an ErrChecksum that a forger can cause too.
var ErrTag = fmt.Errorf("%w: it does not have its authentication tag", ErrChecksum)

// AllEncrypted is true of no extents too.
func AllEncrypted(extents []Extent) bool {
	return !slices.ContainsFunc(extents, func(e Extent) bool { return e.Framing != Encrypted })
}

// runCipher seals or opens the pieces of one run. A piece is some bytes, and then their tag and salt. It is for one goroutine.
type runCipher struct {
	key   Key
	id    ID
	salt  [saltSize]byte
	aead  cipher.AEAD // of that salt, or nil
	nonce [12]byte
}

func newSalt() []byte {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	return salt
}

// prepare makes the cipher for a salt, unless that was the last one, and the nonce for an offset.
func (c *runCipher) prepare(salt []byte, offset int) {
	binary.BigEndian.PutUint64(c.nonce[4:], uint64(offset))
	if c.aead != nil && bytes.Equal(c.salt[:], salt) {
		return
	}
	key := must(hkdf.Key(sha256.New, c.key.secret[:], salt, "regrow: the blocks of stripe "+string(c.id[:]), 32))
	c.salt, c.aead = [saltSize]byte(salt), must(cipher.NewGCM(must(aes.NewCipher(key))))
}

// must is for calls that fail only if a constant size is wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// seal encrypts a piece in place.
func (c *runCipher) seal(piece, salt []byte, offset int) {
	c.prepare(salt, offset)
	c.aead.Seal(piece[:0], c.nonce[:], piece[:len(piece)-sealSize], nil)
	copy(piece[len(piece)-saltSize:], salt)
}

// open appends a piece's bytes to dst, which may be piece[:0].
func (c *runCipher) open(dst, piece []byte, offset int) ([]byte, error) {
	if len(piece) < sealSize {
		return nil, ErrTag
	}
	sealed, salt := piece[:len(piece)-saltSize], piece[len(piece)-saltSize:]
	c.prepare(salt, offset)
	plain, err := c.aead.Open(dst, c.nonce[:], sealed, nil)
	if err != nil {
		return nil, ErrTag
	}
	return plain, nil
}

// encryptRun is SealRun for an Encrypted label.
func (k Key) encryptRun(id ID, data []byte, offset int, l Label) int {
	const f = Encrypted
	first, salt := offset+l.Room(), newSalt()
	head := beginHead(data[offset:first-sumSize], encryptedVersion)
	binary.BigEndian.PutUint32(head[labelHead:], uint32(k.id))
	copy(head[labelHead+keyIDSize:], l.marshal())
	(&runCipher{key: k, id: id}).seal(head[labelHead+keyIDSize:], salt, offset)
	binary.BigEndian.PutUint32(data[first-sumSize:], checksum(id, offset, head))

	run := data[first:][:f.Size(int(l.Length))]
	inParallel(f.count(run), len(run), func(from, to int) bool {
		c := runCipher{key: k, id: id}
		for at := from * f.Stride(); at < to*f.Stride(); at += f.Stride() {
			end := f.sumAt(run, at)
			c.seal(run[at:end], salt, first+at)
			binary.BigEndian.PutUint32(run[end:], checksum(id, first+at, run[at:end]))
		}
		return true
	})
	return first
}

// openBlocks decrypts the blocks that lay at offset in a stripe, if they match their tags. It keeps the result only if inPlace is set.
// Otherwise they are kept as they are, so their checksums must match too.
func (k Key) openBlocks(id ID, offset int, framed []byte, inPlace bool) bool {
	const f = Encrypted
	return inParallel(f.count(framed), len(framed), func(from, to int) bool {
		c, scratch := runCipher{key: k, id: id}, scratchBlocks.Get().(*[BlockSize]byte)
		defer scratchBlocks.Put(scratch)
		for at := from * f.Stride(); at < to*f.Stride(); at += f.Stride() {
			if f.blockEnd(framed, at) <= at || !inPlace && !f.matches(id, offset, framed, at) {
				return false
			}
			dst := scratch[:0]
			if inPlace {
				dst = framed[at:at]
			}
			if _, err := c.open(dst, framed[at:f.sumAt(framed, at)], offset+at); err != nil {
				return false
			}
		}
		return true
	})
}

var scratchBlocks = sync.Pool{New: func() any { return new([BlockSize]byte) }}

// Decrypt verifies whole blocks of an extent, from the first on, and turns them into the object's bytes where they lie. It leaves
// those of other framings alone. After an error they are lost.
func (k Key) Decrypt(e Extent, first int, framed []byte) error {
	if offset, _ := e.Blocks(first, first); e.Framing == Encrypted && !k.openBlocks(e.Stripe, offset, framed, true) {
		return ErrTag
	}
	return nil
}

// Feed gives the object's bytes in such blocks to a Verifier, once they are checked, and leaves them as they are.
func (k Key) Feed(to Verifier, e Extent, first int, framed []byte) (err error) {
	f, c, scratch := e.Framing, runCipher{key: k, id: e.Stripe}, scratchBlocks.Get().(*[BlockSize]byte)
	defer scratchBlocks.Put(scratch)
	offset, _ := e.Blocks(first, first)
	for at := 0; at < len(framed); at += f.Stride() {
		block := framed[at:f.sumAt(framed, at)]
		if f == Encrypted {
			if block, err = c.open(scratch[:0], block, offset+at); err != nil {
				return err
			}
		}
		_, _ = to.Write(block) // Check tells of any failure
	}
	return nil
}

// KeyFinder gives the key with some id, or an ErrNoKey. Nil has no keys.
type KeyFinder func(KeyID) (Key, error)

func (find KeyFinder) key(id KeyID) (Key, error) {
	if find == nil {
		return Key{}, NoKey(id)
	}
	return find(id)
}

// openLabel gives the CBOR in what follows an encrypted label's length.
func (find KeyFinder) openLabel(id ID, offset int, sealed []byte) ([]byte, error) {
	if len(sealed) < keyIDSize {
		return nil, ErrTag
	}
	key, err := find.key(KeyID(binary.BigEndian.Uint32(sealed)))
	if err != nil {
		return nil, err
	}
	return (&runCipher{key: key, id: id}).open(nil, sealed[keyIDSize:], offset)
}

// Open checks all the blocks of an extent, and gives the object's bytes in their memory.
func (find KeyFinder) Open(e Extent, framed []byte) ([]byte, error) {
	if e.Framing != Encrypted {
		return e.Framing.Open(e.Stripe, int(e.Offset), framed)
	}
	key, err := find.key(e.Key)
	if err != nil {
		return nil, err
	} else if err := key.Decrypt(e, 0, framed); err != nil {
		return nil, err
	}
	return e.Framing.Unframe(framed), nil
}

package stripe

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// A sealed secret is a KeyID (4), and then a nonce, the secret and a tag, as cipher.NewGCMWithRandomNonce writes them.

// secretCipher has a key for each name, so a secret opens under no other.
func (k Key) secretCipher(name string) cipher.AEAD {
	key := must(hkdf.Key(sha256.New, k.secret[:], nil, "regrow: the secret of "+name, 32))
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key))))
}

// SealSecret encrypts a short text that is kept outside any stripe.
func (k Key) SealSecret(name, secret string) []byte {
	return k.secretCipher(name).Seal(binary.BigEndian.AppendUint32(nil, uint32(k.id)), nil, []byte(secret), nil)
}

// SealerOf names the key that has sealed a secret. It is zero, which no key has, if the text is too short.
func SealerOf(sealed []byte) KeyID {
	if len(sealed) < keyIDSize {
		return 0
	}
	return KeyID(binary.BigEndian.Uint32(sealed))
}

var errSecret = errors.New("a sealed secret is damaged")

// OpenSecret undoes SealSecret.
func (find KeyFinder) OpenSecret(name string, sealed []byte) (string, error) {
	if len(sealed) < keyIDSize {
		return "", errSecret
	}
	key, err := find.key(SealerOf(sealed))
	if err != nil {
		return "", err
	}
	secret, err := key.secretCipher(name).Open(nil, nil, sealed[keyIDSize:], nil)
	if err != nil {
		return "", errSecret
	}
	return string(secret), nil
}

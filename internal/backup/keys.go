package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
)

// ErrOtherRootKey means that a backup's S3 keys cannot be decrypted. All else in it can be read.
var ErrOtherRootKey = errors.New("the backup's S3 keys are encrypted under another pki/root-key.json")

// RootSecret gives the secret of the first S3 key, under which a backup's S3 keys are encrypted. Gateways and operators have
// it already, and it may do all that those keys may.
type RootSecret func() (string, error)

func (read RootSecret) cipher() (cipher.AEAD, error) {
	rootSecret, err := read()
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, []byte(rootSecret), nil, "regrow backup: S3 keys", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// DecryptKeys sets AccessKeys.
func (h *Header) DecryptKeys(rootSecret RootSecret) error {
	if h.EncryptedKeys == nil {
		return nil
	}
	aead, err := rootSecret.cipher()
	if err != nil {
		return err
	}
	plain, err := aead.Open(nil, nil, h.EncryptedKeys, nil)
	if err != nil {
		return ErrOtherRootKey
	}
	return Decoding.Unmarshal(plain, &h.AccessKeys)
}

package backup

import (
	"errors"
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
)

func TestOnlyItsOwnRootKeyOpensABackupsKeys(t *testing.T) {
	root := func(secret string) RootSecret { return func() (string, error) { return secret, nil } }
	var h Header
	if err := h.encryptKeys([]*catalog.AccessKey{{ID: "id", Secret: "secret"}}, root("own")); err != nil {
		t.Fatal(err)
	}
	if err := h.DecryptKeys(root("other")); !errors.Is(err, ErrOtherRootKey) || len(h.AccessKeys) > 0 {
		t.Errorf("another root key gives %v, %v", h.AccessKeys, err)
	}
	if err := h.DecryptKeys(root("own")); err != nil || len(h.AccessKeys) != 1 || h.AccessKeys[0].Secret != "secret" {
		t.Errorf("its own gives %v, %v", h.AccessKeys, err)
	}
}

func (h *Header) encryptKeys(keys []*catalog.AccessKey, rootSecret RootSecret) error {
	if len(keys) == 0 {
		return nil
	}
	aead, err := rootSecret.cipher()
	if err != nil {
		return err
	}
	plain, err := Encoding.Marshal(keys)
	h.EncryptedKeys = aead.Seal(nil, nil, plain, nil)
	return err
}

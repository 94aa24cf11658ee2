package pki

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

const archiveKeyBytes = 32

// ArchiveKeyFile names the file whose key encrypts what the ledgers keep on the nodes. Unlike the root key it is never replaced.
func ArchiveKeyFile(f Folder) string { return filepath.Join(string(f), "archive-key") }

func (f Folder) initArchiveKey() error {
	if !missing(ArchiveKeyFile(f)) {
		return nil
	}
	key := make([]byte, archiveKeyBytes)
	rand.Read(key)
	return write(ArchiveKeyFile(f), []byte(hex.EncodeToString(key)+"\n"), secretMode)
}

// ArchiveKey reads that key.
func ArchiveKey(f Folder) ([]byte, error) {
	text, err := os.ReadFile(ArchiveKeyFile(f))
	if err != nil {
		return nil, fmt.Errorf("read the archive key: %w; copy it from where `regrow init` was run", err)
	}
	key, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(key) != archiveKeyBytes {
		return nil, fmt.Errorf("%s is not a key of %d bytes in hex; copy it again from where `regrow init` was run", ArchiveKeyFile(f), archiveKeyBytes)
	}
	return key, nil
}

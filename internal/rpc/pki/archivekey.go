package pki

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const archiveKeyBytes = 32

// ArchiveKeyFile names the file whose key encrypts what the ledgers keep on the nodes. Unlike the root key it is never replaced.
func ArchiveKeyFile(f Folder) string { return filepath.Join(string(f), "archive-key") }

// initArchiveKey comes before the first ledger's certificate. After that a key that is missing may be in use, and is not made anew.
func (f Folder) initArchiveKey(c *topology.Cluster) error {
	certified := func(p *topology.Process) bool { return Certified(f, p.Name) }
	if !c.OnLedgers() || !missing(ArchiveKeyFile(f)) || slices.ContainsFunc(c.Ledgers.Members, certified) {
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

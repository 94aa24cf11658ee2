package pki

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/keyring"
)

const keyRingVersion = 1

type keyRingFile struct {
	Version int `json:"version"`
	keyring.Ring
}

// KeyRingFile names the file that holds the keys of the data.
func KeyRingFile(f Folder) string { return filepath.Join(string(f), "keyring") }

// ReadKeyRing gives an empty ring if there is no such file.
func ReadKeyRing(path, cluster string) (keyring.Ring, error) {
	empty := keyring.Ring{Cluster: cluster}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return empty, nil
	} else if err != nil {
		return empty, fmt.Errorf("read the key ring: %w", err)
	}
	var file keyRingFile
	if err = json.Unmarshal(text, &file); err == nil && file.Version != keyRingVersion {
		err = fmt.Errorf("it is not a key ring of version %d", keyRingVersion)
	}
	ring := empty
	if err == nil {
		ring, err = empty.Merge(file.Ring)
	}
	if err != nil {
		return empty, fmt.Errorf("%s: %w; move it aside, and put a sound copy in its place or have `regrow keyring sync` fetch one", path, err)
	}
	return ring, nil
}

// WriteKeyRing replaces the file.
func WriteKeyRing(path string, r keyring.Ring) error {
	text, err := json.MarshalIndent(keyRingFile{keyRingVersion, r}, "", "  ")
	if err != nil {
		return err
	}
	return write(path, append(text, '\n'), secretMode)
}

// AmendKeyRing changes the folder's ring, and writes it only if it then differs.
func AmendKeyRing(f Folder, cluster string, change func(keyring.Ring) (keyring.Ring, error)) (keyring.Ring, error) {
	had, err := ReadKeyRing(KeyRingFile(f), cluster)
	if err != nil {
		return had, err
	}
	next, err := change(had)
	if err != nil || next.Equal(had) {
		return had, err
	}
	return next, WriteKeyRing(KeyRingFile(f), next)
}

// InitKeyRing gives the folder's ring a key for new data, and the key that follows from the first S3 key.
// It may draw a key for a cluster whose ring this folder has lost. That does no harm, since rings are merged.
func InitKeyRing(f Folder, cluster string) error {
	access, secret, err := RootKey(f)
	if err != nil {
		return err
	}
	_, err = AmendKeyRing(f, cluster, func(r keyring.Ring) (keyring.Ring, error) {
		r, err := r.Merge(keyring.OfRootKey(cluster, MACSecret(access, secret), time.Now()))
		if err != nil {
			return r, err
		}
		return r.WithOwnKey(time.Now())
	})
	return err
}

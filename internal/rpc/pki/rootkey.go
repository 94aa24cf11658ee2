package pki

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
)

const rootKeyVersion = 1

type rootKey struct {
	Version int    `json:"version"`
	Access  string `json:"access_key"`
	Secret  string `json:"secret_key"`
}

func (f folder) createRootKey() error {
	key := rootKey{Version: rootKeyVersion, Access: "RG" + rand.Text()[:18], Secret: (rand.Text() + rand.Text())[:40]}
	data, err := json.MarshalIndent(key, "", "  ")
	if err != nil {
		return err
	}
	return write(f.rootKey(), append(data, '\n'), secretMode)
}

// RootKeyFile names the file that holds the first S3 key.
func RootKeyFile(clusterFile string) string { return folderOf(clusterFile).rootKey() }

// RootKey reads the first S3 key, which may do everything.
func RootKey(clusterFile string) (access, secret string, err error) {
	path := RootKeyFile(clusterFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return "", "", fmt.Errorf("read the first S3 key: %w; copy it from where `regrow init` was run", err)
	}
	var key rootKey
	if json.Unmarshal(data, &key) != nil || key.Version != rootKeyVersion || key.Access == "" || key.Secret == "" {
		return "", "", fmt.Errorf("%s is not a key file of version %d; copy it again from where `regrow init` was run",
			path, rootKeyVersion)
	}
	return key.Access, key.Secret, nil
}

package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const rootKeyVersion = 1

type rootKey struct {
	Version int    `json:"version"`
	Access  string `json:"access_key"`
	Secret  string `json:"secret_key"`
}

func (f Folder) createRootKey() error {
	key := rootKey{Version: rootKeyVersion, Access: "RG" + rand.Text()[:18], Secret: (rand.Text() + rand.Text())[:40]}
	data, err := json.MarshalIndent(key, "", "  ")
	if err != nil {
		return err
	}
	return write(f.rootKey(), append(data, '\n'), secretMode)
}

// RootKeyFile names the file that holds the first S3 key.
func RootKeyFile(f Folder) string { return f.rootKey() }

// RootKey reads the first S3 key, which may do everything.
func RootKey(f Folder) (access, secret string, err error) {
	path := RootKeyFile(f)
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

func (f Folder) login() string {
	return filepath.Join(string(f), "identity", string(topology.Console), "login")
}

// loginOf needs no salt and no slow hash, since the secret is 200 random bits.
func loginOf(access, secret string) []byte {
	return fmt.Appendf(nil, "sha256:%x\n", sha256.Sum256(fmt.Appendf(nil, "%q %q", access, secret)))
}

func writeLogin(f Folder) error {
	access, secret, err := RootKey(f)
	if err != nil {
		return err
	}
	return write(f.login(), loginOf(access, secret), secretMode)
}

// Login gives the console its test of the first S3 key. The key itself would let it delete everything.
func Login(f Folder) (fits func(access, secret string) bool, err error) {
	want, err := os.ReadFile(f.login())
	if err != nil {
		return nil, fmt.Errorf("read the console's login: %w; run `regrow init` where the authority is kept, "+
			"and copy pki/identity/console to this machine", err)
	}
	return func(access, secret string) bool {
		return subtle.ConstantTimeCompare(loginOf(access, secret), want) == 1
	}, nil
}

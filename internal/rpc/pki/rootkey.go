package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const rootKeyVersion = 1

type rootKey struct {
	Version int    `json:"version"`
	Access  string `json:"access_key"`
	Secret  string `json:"secret_key"`
}

// initRootKey makes the first S3 key if there is none, and notes it among the used ones before the login forgets the last.
func (f Folder) initRootKey() error {
	used, err := f.logins()
	if err == nil && missing(f.rootKey()) {
		err = f.createRootKey(used)
	}
	if err != nil {
		return err
	}
	access, secret, err := RootKey(f)
	if err != nil {
		return err
	}
	login := loginOf(access, secret)
	used = append(slices.DeleteFunc(used, func(old string) bool { return old == login }), login)
	if err := write(f.usedKeys(), []byte(strings.Join(used, "\n")+"\n"), secretMode); err != nil {
		return err
	}
	return write(f.login(), []byte(login+"\n"), secretMode)
}

// createRootKey draws a key of another band than the earlier ones. Gateways would take their MACs for forged.
func (f Folder) createRootKey(earlier []string) error {
	earlier = earlier[max(0, len(earlier)-(stripe.Bands-1)):]
	var key rootKey
	for taken := true; taken; {
		key = rootKey{Version: rootKeyVersion, Access: "RG" + rand.Text()[:18], Secret: (rand.Text() + rand.Text())[:40]}
		taken = slices.ContainsFunc(earlier, func(old string) bool { return bandOf(old) == bandOf(loginOf(key.Access, key.Secret)) })
	}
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
func loginOf(access, secret string) string {
	return fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(MACSecret(access, secret))))
}

// Login gives the console its test of the first S3 key. The key itself would let it delete everything.
func Login(f Folder) (fits func(access, secret string) bool, err error) {
	want, err := os.ReadFile(f.login())
	if err != nil {
		return nil, fmt.Errorf("read the console's login: %w; run `regrow init` where the authority is kept, "+
			"and copy pki/identity/console to this machine", err)
	}
	return func(access, secret string) bool {
		return subtle.ConstantTimeCompare([]byte(loginOf(access, secret)+"\n"), want) == 1
	}, nil
}

// MACSecret is what gateways derive the key of the MACs from. Its band follows from the same hash as the console's login,
// so the band of a key that was removed is still known, even if 0.1.0 made it.
func MACSecret(access, secret string) string { return fmt.Sprintf("%q %q", access, secret) }

func (f Folder) usedKeys() string { return filepath.Join(string(f), "root-key.used") }

// logins gives those of all the first S3 keys that the folder has had, the oldest first.
func (f Folder) logins() (all []string, _ error) {
	for _, path := range []string{f.usedKeys(), f.login()} {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, login := range strings.Fields(string(text)) {
			if !slices.Contains(all, login) {
				all = append(all, login)
			}
		}
	}
	return all, nil
}

func bandOf(login string) int {
	var hash [sha256.Size]byte
	sum, _ := hex.DecodeString(strings.TrimPrefix(login, "sha256:")) // a garbled line only rules out some other band
	copy(hash[:], sum)
	return stripe.BandOf(hash)
}

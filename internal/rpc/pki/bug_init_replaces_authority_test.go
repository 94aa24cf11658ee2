package pki

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// deploy/README.md has the operator back up pki/authority, which holds only keys. With that put back on a new machine,
// every command says "run `regrow init`", and init "never replaces a key that works". It may refuse, or make the
// authorities' certificates again, but the keys that the running cluster trusts must stay.
func TestInitKeepsTheAuthoritiesKeysWhenTheirCertificatesAreMissing(t *testing.T) {
	bug.Known(t, "init_replaces_authority")
	file, c := newCluster(t, "x", true)
	keys := Beside(file)
	before := map[purpose][]byte{}
	for _, p := range []purpose{forCluster, forEtcd, forS3} {
		before[p] = must(os.ReadFile(keys.signer(p)))
	}
	must(0, os.RemoveAll(filepath.Join(string(keys), "trust")))

	_, err := Init(keys, c, true)
	for p, key := range before {
		if !bytes.Equal(must(os.ReadFile(keys.signer(p))), key) {
			t.Errorf("the key of the %s authority was overwritten, and Init gave the error %v", p, err)
		}
	}
}

package security_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func filesWith(c *labtest.Cluster, ledgers []labtest.Process, text string) (paths []string) {
	for _, p := range ledgers {
		c.Must(filepath.WalkDir(p.Dir, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				paths = append(paths, path)
			}
			return nil
		}))
	}
	return paths
}

func TestASecretFromBeforeAnUpgradeLeavesTheLedgersFiles(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		key, ledgers := catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket: catalog.ReadOnly}), c.Processes("ledger", "")
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.CreateAccessKey(t.Context(), key) })
		c.Stored = fixture.PutEach(t, c, "before/", 1)
		c.Lab("restart", labtest.Names(ledgers)...)
		c.Healed()
		if filesWith(c, ledgers, key.Secret) == nil {
			t.Fatal("no file has the secret to begin with")
		}
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		ring, err := operator.SyncKeyRing(t.Context(), nil)
		c.Must(err)
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.SealSecrets(t.Context(), ring.NewestKeys()) }) // as the job prune would
		away := ledgers[0].Name
		c.Lab("kill", away)
		c.Stored = append(c.Stored, fixture.PutEach(t, c, "meanwhile/", 1)...)
		time.Sleep(250 * time.Second)
		if left := filesWith(c, ledgers[1:], key.Secret); left != nil {
			t.Errorf("it is still in %v", left)
		}
		c.Lab("start", away) // which the others' logs have left behind
		c.Healed()
		c.Verify(c.Clients)
	})
}

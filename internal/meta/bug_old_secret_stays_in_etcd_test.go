package meta

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestASecretThatWasReplacedLeavesAnIdleMembersFiles(t *testing.T) {
	bug.Known(t, "old_secret_stays_in_etcd")
	const secret = "A PLAIN SECRET OF AN EARLIER RELEASE"
	g := startGroup(t, 0)
	client := g.dialMember(0)
	must(client.Put(t.Context(), "key", secret))
	sealed := must(client.Put(t.Context(), "key", "sealed"))
	must(client.Compact(t.Context(), sealed.Header.Revision, clientv3.WithCompactPhysical()))
	g.stop(0)
	g.start(0)
	g.awaitServing(0)
	_ = filepath.WalkDir(g.folder(0), func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(secret)) {
			t.Errorf("it is still in %s", path)
		}
		return nil
	})
}

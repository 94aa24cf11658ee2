package metadata_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestExternalEtcd(t *testing.T) {
	endpoint := "http://" + etcdtest.Start(t).Endpoints()[0]
	c := labtest.Start(t, "--etcd", endpoint, "--catalog-groups", "2")
	if members := c.Processes("meta", ""); len(members) > 0 {
		t.Fatalf("the lab runs its own etcd too: %v", labtest.Names(members))
	}
	c.Fill(100e6, labtest.Mixed)
	traffic := c.Load(c.Clients)
	c.Lab("destroy", c.Nodes(c.Sites[0])[0])
	c.Healed()
	traffic.StopClean()
	c.Lab("down")
	c.Lab("up")
	c.Verify(c.Clients)
}

func TestEtcdMembersCatchUpFromOldAndEmptyDisks(t *testing.T) {
	c := labtest.Start(t)
	members := slices.DeleteFunc(c.Processes("meta", ""), func(p labtest.Process) bool {
		return !strings.HasPrefix(p.Name, "catalog1-")
	})
	old, empty := members[0], members[1]
	c.Fill(20e6, labtest.Mixed)
	copied := filepath.Join(t.TempDir(), "old")
	c.Lab("kill", old.Name)
	c.Must(os.CopyFS(copied, os.DirFS(old.Dir)))
	c.Lab("start", old.Name)
	c.Fill(20e6, labtest.Mixed)

	traffic := c.Load(c.Clients)
	c.Lab("destroy", old.Name, empty.Name)
	c.Must(os.CopyFS(old.Dir, os.DirFS(copied)))
	c.Lab("start", old.Name, empty.Name)

	// Once two others can be spared, the majority is these two and one more.
	others := labtest.Names(members[3:])
	c.Eventually("a write that needs both their votes", func() error {
		c.Lab("pause", others...)
		err := c.Clients[0].Put(t.Context(), load.Object{Key: "probe", Size: 10})
		if err != nil {
			c.Lab("resume", others...)
			time.Sleep(fixture.DeadAfter) // they need a majority to rejoin
		}
		return err
	})
	traffic.Stop()
	c.Verify(c.Clients)
}

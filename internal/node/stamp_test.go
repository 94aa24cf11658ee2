package node

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestADiskKeepsToItsStamp(t *testing.T) {
	files := vfs.NewCrashableMem()
	start := func(change func(*topology.Cluster, *topology.Process)) error {
		self := &topology.Process{Name: "n"}
		c := &topology.Cluster{
			Name: "test", Sites: []*topology.Site{{Name: "a"}, {Name: "b"}, {Name: "c"}},
			Groups: []*topology.Group{{Name: "map"}, {Name: "one"}, {Name: "two"}},
		}
		change(c, self)
		_, err := checkStamp(Config{Cluster: func() *topology.Cluster { return c }, Self: self, Dir: "/", FS: files, Log: slog.New(slog.DiscardHandler)})
		return err
	}
	guards := func() {
		t.Helper()
		if err := start(func(c *topology.Cluster, _ *topology.Process) { c.Profile = "mbr" }); err != nil {
			t.Fatal(err)
		}
		files = files.CrashClone(vfs.CrashCloneCfg{})
		if err := start(func(c *topology.Cluster, _ *topology.Process) { c.Sites = append(c.Sites, &topology.Site{Name: "d"}) }); err != nil {
			t.Fatal(err)
		}
		for what, change := range map[string]func(*topology.Cluster, *topology.Process){
			"other sites reordered": func(c *topology.Cluster, _ *topology.Process) { c.Sites[1], c.Sites[2] = c.Sites[2], c.Sites[1] },
			"a site inserted": func(c *topology.Cluster, _ *topology.Process) {
				c.Sites = slices.Insert(c.Sites, 2, &topology.Site{Name: "d"})
			},
			"groups reordered": func(c *topology.Cluster, _ *topology.Process) { c.Groups[1], c.Groups[2] = c.Groups[2], c.Groups[1] },
			"a group removed":  func(c *topology.Cluster, _ *topology.Process) { c.Groups = c.Groups[:2] },
			"the node moved":   func(_ *topology.Cluster, p *topology.Process) { p.Site = 1 },
		} {
			if err := start(change); !errors.Is(err, topology.ErrStamp) {
				t.Errorf("with %s: %v", what, err)
			}
		}
	}
	guards()
	rotten, err := files.OpenReadWrite("/"+stampFile, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	rotten.WriteAt([]byte{0xff}, 9)
	rotten.Close()
	guards()
}

func TestADiskOfAnotherClusterOfTheSameNameIsRefused(t *testing.T) {
	c := Config{Dir: "/", FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)}
	for range 2 {
		if err := checkAuthority(c, "ours"); err != nil {
			t.Fatal(err)
		}
	}
	err := checkAuthority(c, "theirs")
	if err == nil || !strings.HasSuffix(err.Error(), "remove /authority-ours") {
		t.Fatal(err)
	}
	if err := errors.Join(c.FS.Remove("/authority-ours"), checkAuthority(c, "theirs")); err != nil {
		t.Fatal(err)
	}
}

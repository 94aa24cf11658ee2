package topology_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// "Every command that can change a cluster is sent to all its gateways." Given only FILE, apply finds the cluster beside it.
func TestApplyWithOnlyItsFileIsLogged(t *testing.T) {
	if os.Getenv("REGROW_CLUSTER") != "" {
		t.Skip("REGROW_CLUSTER names the cluster")
	}
	c := labtest.Start(t, "--sites", "3", "--nodes-per-site", "4", "--racks-per-site", "4", "--fragments-per-site", "4", "--profile", "mbr",
		"--gateways-per-site", "1", "--rtt", "0", "--node-memory", "512MB", "--dead-after", "5m")
	file := filepath.Join(c.Dir, "cluster.yaml")
	text, err := os.ReadFile(file)
	c.Must(err)
	c.Must(os.WriteFile(file, bytes.Replace(text, []byte("grace_period: 1m0s"), []byte("grace_period: 40s"), 1), 0o644))
	out, err := labtest.Regrow(t, "apply", file, "--yes")
	if c.Must(err); !bytes.Contains(out, []byte("Applied version 2")) {
		t.Fatalf("apply said:\n%s", out)
	}
	c.Run("repair", "pause")

	logged := c.Run("log", "commands")
	if !bytes.Contains(logged, []byte("regrow repair pause")) {
		t.Fatalf("no command is logged:\n%s", logged)
	} else if !bytes.Contains(logged, []byte("regrow apply")) {
		t.Errorf("the grace period was shortened, and the log of commands has only:\n%s", logged)
	}
}

// Two members are replaced, and the new ones are not started yet. The three that are left are all that the group has,
// so a second change may take none of them, also while the gateways have yet to be restarted.
func TestApplyCountsNoMemberThatWasNeverStarted(t *testing.T) {
	c := labtest.Start(t, append(strings.Fields(fixture.SmallAndSlowToFree), "--node-memory", "512MB")...)
	kept := fixture.PutSmall(t, c, "kept", 5)[0]
	replace := func(members ...string) error {
		path := filepath.Join(c.Dir, "cluster.yaml")
		text := string(c.Run("topology"))
		for _, name := range members {
			text = strings.Replace(text, `name: "`+name+`"`, `name: "new-`+name+`"`, 1)
		}
		c.Must(os.WriteFile(path, []byte(text), 0o600))
		_, err := c.Try("apply", path, "--yes")
		return err
	}
	down := func(n int) func(*report.Status) bool {
		return func(s *report.Status) bool {
			return slices.ContainsFunc(s.Metadata, func(g report.Group) bool { return g.Name == "catalog1" && len(g.Down) >= n })
		}
	}
	if replace("catalog1-1", "catalog1-2", "catalog1-3") == nil {
		t.Fatal("three of five were replaced at once")
	}
	c.Must(replace("catalog1-1", "catalog1-2"))
	c.Await("the two have ended", down(2))
	if replace("catalog1-3") == nil {
		c.Await("the third has ended", down(3))
		t.Errorf("a third member was taken, and a read now gives %v", c.Clients[0].Get(t.Context(), kept))
	}
}

// An apply has put its edition in the map, and was cut short before it issued a new node's certificate.
func TestAnApplyThatWasCutShortIsFinishedByRunningItAgain(t *testing.T) {
	c := labtest.Start(t, "--sites", "3", "--nodes-per-site", "4", "--racks-per-site", "4", "--fragments-per-site", "4", "--profile", "mbr",
		"--gateways-per-site", "1", "--rtt", "0", "--node-memory", "512MB", "--dead-after", "5m")
	node := c.Nodes("a")[0]
	c.Must(os.RemoveAll(filepath.Join(string(c.PKI()), "identity", node)))
	c.Run("apply", filepath.Join(c.Dir, "cluster.yaml"), "--yes")
	if _, err := pki.Load(c.PKI(), node); err != nil {
		t.Error(err)
	}
}

func TestRenewingFromAnOlderFolderGoesByTheLatestTopology(t *testing.T) {
	c := labtest.Start(t, append(strings.Fields(fixture.SmallAndSlowToFree), "--node-memory", "512MB")...)
	older, path := filepath.Join(t.TempDir(), "cluster.yaml"), filepath.Join(c.Dir, "cluster.yaml")
	c.Must(os.CopyFS(string(pki.Beside(older)), os.DirFS(string(c.PKI()))))
	host, _, _ := strings.Cut(c.Processes("node", "a")[0].Addr, ":") // the lab's own, since its healers will call the node
	rack := "    racks:\n      - {name: new, nodes: [{name: added, addr: \"" + host + ":7000\", capacity: 1GB}]}\n"
	c.Must(os.WriteFile(path, []byte(strings.Replace(string(c.Run("topology")), "    racks:\n", rack, 1)), 0o600))
	c.Eventually("the node is added", func() error {
		_, err := c.Try("apply", path, "--yes")
		return err
	})
	c.Eventually("the older folder has its certificate", func() error { // healers that are starved may answer too late
		_, err := labtest.Regrow(t, "certs", "renew", "--within", "1h", "--cluster", older)
		if c.Must(err); !pki.Certified(pki.Beside(older), "added") {
			return errors.New("it was left out")
		}
		return nil
	})
}

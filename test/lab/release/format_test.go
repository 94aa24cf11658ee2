package release_test

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/ops/migrate"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func wantNewestFormat(t *testing.T, c *labtest.Cluster) {
	t.Helper()
	if now, err := edition.Read(c.PKI()); err != nil || now.Edition.ClusterFormat() != release.Supported.Newest {
		t.Fatalf("the cluster is not at the newest format (%v)", err)
	}
}

// loseTheLog leaves the ledgers running on empty disks.
func loseTheLog(t *testing.T, c *labtest.Cluster) {
	ledgers := labtest.Names(c.Processes("ledger", ""))
	c.Lab("destroy", ledgers...)
	fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return id.Ledger() })
	c.Lab("start", ledgers...)
}

// runUntilItWorks is for a command that refuses while the ledgers have yet to find that they cannot start.
func runUntilItWorks(c *labtest.Cluster, command ...string) string {
	var out []byte
	c.Eventually(command[0]+" succeeds", func() (err error) {
		out, err = c.Try(command...)
		return err
	})
	return string(out)
}

// digests has one for each file in a lab's folders for keys and data, but for the processes' copies of the topology.
func digests(c *labtest.Cluster) map[string][sha256.Size]byte {
	all := map[string][sha256.Size]byte{}
	for _, folder := range []string{"pki", "data"} {
		c.Must(filepath.WalkDir(filepath.Join(c.Dir, folder), func(path string, e fs.DirEntry, err error) error {
			if err != nil || e.IsDir() || folder == "data" && e.Name() == "topology" {
				return err
			}
			content, err := os.ReadFile(path)
			all[path] = sha256.Sum256(content)
			return err
		}))
	}
	return all
}

func process(t *testing.T, p *topology.Process, dir, keys string) []string {
	return []string{labtest.Binary(t), string(p.Role), "--name", p.Name, "--dir", dir, "--pki", keys}
}

// The steps are those of CHANGELOG.md.
func TestAStoppedClusterOfAnOldFormatIsMigratedByOneCommand(t *testing.T) {
	c, cluster := unpack(t, releases+unfinished+".tar.xz")
	keys, site := string(c.PKI()), cluster.Sites[0]
	c.Must(os.Remove(pki.KeyRingFile(c.PKI()))) // which the new certificates came with
	stale := filepath.Join(t.TempDir(), "pki")
	c.Must(os.CopyFS(stale, os.DirFS(keys)))
	before := digests(c)

	for _, p := range []*topology.Process{site.Nodes[0], site.Gateways[0], site.Healers[0], cluster.Ledgers.Members[0], cluster.Groups[0].Members[0]} {
		refuses(t, "run `regrow migrate`", process(t, p, filepath.Join(c.Dir, "data", p.Name), keys)...)
	}
	for _, command := range [][]string{{"status"}, {"upgrade", "finish"}, {"key", "create", "--read", labtest.Bucket}} {
		refused(t, c, "run `regrow migrate`", command...)
	}
	running, err := net.Listen("tcp", route.Local(site.Nodes[3].Addr))
	c.Must(err)
	refused(t, c, "must be stopped to be migrated. These are running: "+site.Nodes[3].Name, "migrate")
	c.Must(running.Close())
	refuses(t, "no key to write with", "sh", "-c", `ulimit -f 0; exec "$0" migrate --dir "$1"`, labtest.Binary(t), c.Dir) // as on a full disk
	if !maps.Equal(before, digests(c)) {
		t.Fatal("a refusal has changed a file")
	}

	fixture.KillAtEachStep(t, c, "migrate")
	wantNewestFormat(t, c)
	if out := c.Run("migrate"); !strings.Contains(string(out), "already") {
		t.Errorf("another run says %s", out)
	}
	startAsItIs(c, cluster)
	c.Up()
	checkOf(t, c)()
	if out := c.Run("migrate"); !strings.Contains(string(out), "Nothing was moved") {
		t.Errorf("a run beside the cluster says %s", out)
	}

	// A machine gets a new disk, and still has the pki/trust of its first install.
	c.Lab("kill", site.Healers[0].Name)
	disk := t.TempDir()
	command := process(t, site.Healers[0], disk, stale)
	late := exec.Command(command[0], command[1:]...)
	c.Must(late.Start())
	defer late.Wait()
	defer late.Process.Kill()
	c.Eventually("it listens", func() error {
		conn, err := net.Dial("tcp", route.Local(site.Healers[0].Addr))
		if err == nil {
			conn.Close()
		}
		return err
	})
}

// Before format 3 the later of two loads won, and so undid what had been acknowledged after the first.
func TestAfterAMigrationALoadThatStalledUndoesNothing(t *testing.T) {
	c, _ := unpack(t, releases+"0.2.1.tar.xz")
	ctx, backup, later := t.Context(), filepath.Join(c.Dir, "backup"), load.Object{Key: "later", Size: 10}
	contentsOf(c)
	c.Up()
	loseTheLog(t, c)
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	stalled := false
	stall := func(step string, _, _ int) {
		if step == "storing the first checkpoint" && !stalled {
			stalled = true
			runUntilItWorks(c, "restore", "--backup", backup, "--accept-loss")
			c.Run("restore")
			runUntilItWorks(c, "bucket", "confirm", labtest.Bucket)
			c.Eventually("a PUT and a delete", func() error {
				return errors.Join(c.Clients[0].Put(ctx, later), c.Clients[0].Delete(ctx, c.Stored[0].Key))
			})
		}
	}
	c.Eventually("a load has stalled", func() error {
		_, err := migrate.Run(ctx, operator, migrate.Options{Backup: backup, AcceptLoss: true, Dir: filepath.Join(t.TempDir(), "late"), Progress: stall})
		if !stalled {
			return cmp.Or(err, errors.New("it has loaded nothing"))
		} else if !strings.Contains(fmt.Sprint(err), "nothing was given up") {
			t.Errorf("the late load gives %v", err)
		}
		return nil
	})
	c.Lab("restart", labtest.Names(c.Processes("ledger", ""))...)
	c.Must(fixture.SettledRead(t, c, c.Clients[0], later))
	if err := fixture.SettledRead(t, c, c.Clients[0], c.Stored[0]); load.StatusOf(err) != http.StatusNotFound {
		t.Errorf("the deleted object gives %v", err)
	}
	// A load that stalls after its last look is passed by its generation, and by no clock: see package archive's tests.
	c.Must(operator.WithMetadata(ctx, func(cluster recovery.Cluster) error {
		survey, err := cluster.Survey(ctx)
		if err == nil && !survey.Of.Epoch.IsGeneration() {
			err = errors.New("the load has begun no generation")
		}
		return err
	}))
}

package release_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// In this recording 0.1.1 had two catalog groups. The folder "earlier" has catalog2's members as they were before it was sent
// 40 objects, and the one part of an upload that is still open. It then took a backup, and after that a key was revoked.
const twoGroups = "testdata/two-groups-0.1.1.tar.xz"

var openUpload = load.Object{Key: "open", Seed: 1, Size: 5000}

func TestAnOperatorMovesTheCatalogToLedgers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"and may be broken off at any moment":         migrateByTheSteps,
		"after runs that left no key, or half a list": migrateAfterTornRuns,
		"from a backup, which widens no access":       migrateFromAnOlderBackup,
	} {
		t.Run(name, func(t *testing.T) { t.Run("0.1.1", test) }) // one at a time, since they have the same addresses
	}
}

// addLedgers edits the cluster file.
func addLedgers(c *labtest.Cluster, cluster *topology.Cluster) (file string, names []string) {
	host, _, _ := strings.Cut(cluster.Sites[0].Nodes[0].Addr, ":")
	text := strings.Replace(cluster.Edition.File(), "copies_up_to: 1024", "copies_up_to: 1KiB", 1) // a spelling that is now refused
	text += "ledgers:\n  memory: 256MiB\n  capacity: 1GiB\n  members:\n"
	for i, site := range "abcda" {
		names = append(names, fmt.Sprint("ledger-", i))
		text += fmt.Sprintf("    - {name: ledger-%d, site: %c, addr: \"%s:2990%[1]d\", catalog: \"%[3]s:2991%[1]d\"}\n", i, site, host)
	}
	file = filepath.Join(c.Dir, "cluster.yaml")
	c.Must(os.WriteFile(file, []byte(text), 0o600))
	return file, names
}

func serveFromLedgers(c *labtest.Cluster, ledgers []string) {
	c.Lab("start", ledgers...)
	c.Lab("restart", fixture.GatewaysAndHealers(c)...)
	c.Up()
	c.Healed()
	c.Verify(c.Clients)
}

func refused(t *testing.T, c *labtest.Cluster, why string, command ...string) {
	t.Helper()
	refuses(t, why, slices.Concat([]string{labtest.Binary(t)}, command, []string{"--dir", c.Dir})...)
}

func wantRevoked(t *testing.T, c *labtest.Cluster, has contents) {
	keyed := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: has.Key.ID, SecretKey: has.Key.Secret})
	defer keyed.Close()
	if err := keyed.Get(t.Context(), c.Stored[1]); load.StatusOf(err) != http.StatusForbidden {
		t.Errorf("a key that was revoked after the backup gets %v", err)
	}
}

// swapEarlier has catalog2's members change folders with their copies.
func swapEarlier(c *labtest.Cluster, cluster *topology.Cluster) {
	var members []string
	for _, m := range cluster.Groups[2].Members {
		members = append(members, m.Name)
	}
	c.Lab("kill", members...)
	for _, name := range members {
		own, other := filepath.Join(c.Dir, "data", name), filepath.Join(c.Dir, "earlier", name)
		c.Must(errors.Join(os.Rename(own, other+"-next"), os.Rename(other, own), os.Rename(other+"-next", other)))
	}
	c.Lab("start", members...)
	awaitGroups(c)
}

// completeOpenUpload finds the upload and its part as a client would that has forgotten them.
func completeOpenUpload(t *testing.T, c *labtest.Cluster) {
	find := func(element string, r load.Request) string {
		answer, err := c.Clients[0].Do(t.Context(), r)
		c.Must(err)
		defer answer.Body.Close()
		body, _ := io.ReadAll(answer.Body)
		found := regexp.MustCompile("<" + element + ">([^<]+)").FindSubmatch(body)
		if found == nil {
			t.Fatalf("no %s in %s", element, body)
		}
		return string(found[1])
	}
	upload := url.Values{"uploadId": {find("UploadId", load.Request{Method: http.MethodGet, Query: url.Values{"uploads": {""}}})}}
	tag := find("ETag", load.Request{Method: http.MethodGet, Key: openUpload.Key, Query: upload})
	parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + tag + "</ETag></Part></CompleteMultipartUpload>"
	find("ETag", load.Request{Method: http.MethodPost, Key: openUpload.Key, Query: upload, Body: strings.NewReader(parts), Size: int64(len(parts))})
	c.Stored = append(c.Stored, openUpload)
}

// refusesWhatItCannotFinish has the gateways of two sites unable to store a key, and then stopped.
func refusesWhatItCannotFinish(t *testing.T, c *labtest.Cluster) {
	gateways := labtest.Names(slices.Concat(c.Processes("gateway", "c"), c.Processes("gateway", "d")))
	writable := func(s *report.Status) bool { return s.WritesRefused == "" }
	c.Await("the nodes take writes", writable)
	for _, name := range gateways {
		ring := filepath.Join(c.Dir, "data", name, "keyring")
		c.Must(errors.Join(os.RemoveAll(ring), os.MkdirAll(filepath.Join(ring, "in the way"), 0o700)))
	}
	refused(t, c, "need its key on disk, and these lack it: "+gateways[0], "migrate")
	c.Lab("kill", gateways...)
	c.Await("the nodes take no writes", func(s *report.Status) bool { return !writable(s) })
	refused(t, c, "could not be stored", "migrate")
	if now, err := edition.Read(c.PKI()); err != nil || now.OnLedgers() || now.Edition.ClusterFormat() != release.FirstFormat {
		t.Fatalf("a migration that cannot finish has changed the topology (%v)", err)
	}
	for _, name := range gateways {
		c.Must(os.RemoveAll(filepath.Join(c.Dir, "data", name, "keyring")))
	}
	c.Lab("start", gateways...)
	c.Await("the nodes take writes again", writable)
}

// The steps are those of CHANGELOG.md.
func migrateByTheSteps(t *testing.T) {
	c, cluster := unpack(t, twoGroups)
	has := contentsOf(c)
	c.Must(os.Remove(pki.KeyRingFile(c.PKI()))) // which the new certificates came with
	refused(t, c, "Start them with this release", "migrate")
	startAsItIs(c, cluster)
	c.Await("the step to take", func(s *report.Status) bool {
		return !s.Healthy && strings.Contains(fmt.Sprint(s.Problems), "regrow migrate")
	})
	refused(t, c, "has no `ledgers`", "migrate")
	file, ledgers := addLedgers(c, cluster)
	refused(t, c, "regrow migrate", "apply", file, "--yes")
	swapEarlier(c, cluster)
	refused(t, c, "catalog2: it may have gone back", "migrate")
	swapEarlier(c, cluster)
	refusesWhatItCannotFinish(t, c)

	fixture.KillAtEachStep(t, c, "migrate")
	wantNewestFormat(t, c)
	serveFromLedgers(c, ledgers)
	wantRevoked(t, c, has)
	fixture.AwaitWrites(t, c)
	completeOpenUpload(t, c)
	churn := fixture.StartChurn(t, c.Clients, 2, 10*time.Millisecond)
	churn.AwaitMore(c, 100)
	if out := c.Run("migrate"); !strings.Contains(string(out), "Nothing was moved") {
		t.Errorf("another run says %s", out)
	}
	churn.Verify(c.Clients)
	fixture.EraseMembers(c, "")
	fixture.RestoreMetadata(c)
	c.Healed()
	churn.Verify(c.Clients)
	c.Verify(c.Clients)
}

func migrateAfterTornRuns(t *testing.T) {
	c, cluster := unpack(t, twoGroups)
	contentsOf(c)
	// The first run died between making the topology, and the ledgers' key and certificates.
	file, ledgers := addLedgers(c, cluster)
	text, _ := os.ReadFile(file)
	text = regexp.MustCompile(`audit_every: \w+`).ReplaceAll(text, []byte("audit_every: 2s"))
	last, err := edition.Read(c.PKI())
	c.Must(err)
	next := last.Edition.Next(string(text))
	next.Format = release.Supported.Newest
	next, err = edition.Sign(c.PKI(), next)
	c.Must(errors.Join(err, edition.Save(c.PKI(), next)))
	startAsItIs(c, cluster)
	c.Run("migrate")
	// The gateway died with the second, when the checkpoint's list had reached only its own site.
	fixture.FreeAsHealers(t, c, func(id stripe.ID, site topology.SiteID, _ code.Position) bool {
		return id[0] == stripe.FirstLedgerByte+2 && site != 0
	})
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	for _, g := range cluster.Groups[1:] { // a torn run would have left no mark
		etcd, err := operator.DialEtcd(g, 0)
		c.Must(err)
		defer etcd.Close()
		_, err = etcd.Delete(t.Context(), "moved")
		c.Must(err)
	}
	c.Run("migrate")
	serveFromLedgers(c, ledgers)

	c.Await("the old release's verdicts are freed", func(*report.Status) (gone bool) {
		gone = true
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool {
			gone = gone && (!id.Reserved() || id.Ledger())
			return false
		})
		return gone
	})
	c.Verify(c.Clients)
}

func migrateFromAnOlderBackup(t *testing.T) {
	c, cluster := unpack(t, twoGroups)
	has, backup := contentsOf(c), filepath.Join(c.Dir, "backup")
	startAsItIs(c, cluster)
	_, ledgers := addLedgers(c, cluster)
	refused(t, c, "still has its catalog", "migrate", backup, "--accept-loss")
	fixture.EraseMembers(c, "")
	awaitGroups(c)
	whole, err := os.ReadFile(backup)
	c.Must(err)
	whole[len(whole)/4] ^= 1
	c.Must(os.WriteFile(backup+"-flipped", whole, 0o600))
	refused(t, c, "--accept-loss", "migrate", backup)
	refused(t, c, "damaged", "migrate", backup+"-flipped", "--accept-loss")
	refused(t, c, "it is empty", "migrate", "--accept-loss")
	if out := c.Run("migrate", backup, "--accept-loss"); !strings.Contains(string(out), fmt.Sprint("Moved ", len(has.Objects), " objects")) {
		t.Errorf("it says %s", out)
	}
	serveFromLedgers(c, ledgers)
	wantRevoked(t, c, has)
	fixture.AwaitWrites(t, c)
	completeOpenUpload(t, c)
	c.Must(errors.Join(c.Clients[0].Get(t.Context(), openUpload), c.Clients[0].Delete(t.Context(), c.Stored[0].Key)))
}

// The group that orders the log keeps its rows from before the migration for good.
func TestAMigratedClusterThatLosesItsLogLoadsItsBackupAndTrustsNoOldRow(t *testing.T) {
	c, _ := unpack(t, releases+"0.1.1.tar.xz")
	ctx, has, backup := t.Context(), contentsOf(c), filepath.Join(c.Dir, "later-backup")
	c.Up()
	newer := load.Object{Key: "newer", Size: 3000}
	c.Eventually("it takes writes", func() error { return c.Clients[0].Put(ctx, newer) })
	c.Run("key", "revoke", has.Key.ID)
	c.Run("backup", backup)

	loseTheLog(t, c)
	refused(t, c, "regrow restore --backup FILE", "migrate")
	refused(t, c, "later than this backup", "restore", "--backup", filepath.Join(c.Dir, "backup"), "--accept-loss")
	runUntilItWorks(c, "restore", "--backup", backup, "--accept-loss")
	c.Run("restore")
	c.Must(fixture.SettledRead(t, c, c.Clients[0], newer))
	wantRevoked(t, c, has)

	loseTheLog(t, c)
	if out := runUntilItWorks(c, "migrate", "--accept-loss"); !strings.Contains(out, "no S3 key works for now") {
		t.Errorf("taking the old rows again, it says %s", out)
	}
	c.Run("restore")
	c.Must(fixture.SettledRead(t, c, c.Clients[0], c.Stored[1]))
	wantRevoked(t, c, has)
}

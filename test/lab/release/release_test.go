package release_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const releases = "testdata/releases/"

// recordings has one more than there are releases: a lab of 0.2.1 that 0.3.0 ran and filled, without `regrow upgrade finish`.
var recordings = append(slices.Clone(release.Published), unfinished)

const unfinished = "0.3.0-unfinished"

// contents says what a recorded lab holds.
type contents struct {
	Objects []load.Object
	Deleted string
	Key     struct { // that may read only the second of them
		ID     string `json:"access_key"`
		Secret string `json:"secret_key"`
	}
	WriteOnce load.Object // in a bucket that is also public, and has a CORS rule and a quota
	Topology  topology.Version
	Locked    *fixture.Version // see lockedBucket
}

const writeOnceBucket, allowedOrigin = "write-once", "https://map.example"

func run(t *testing.T, command ...string) []byte {
	t.Helper()
	command = labtest.OnOwnCores(t, command)
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = new(strings.Builder)
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, cmd.Stderr)
	}
	return out
}

// record stores something of each kind in a lab, and packs its disks. Of the lab's keys it takes only the
// first S3 key, which opens the backup, and the archive key, which opens the ledgers' log.
func record(t *testing.T) {
	c := labtest.Start(t, "--nodes-per-site", "12", "--racks-per-site", "6", "--rtt", "0", "--copies-up-to", "2KiB")
	ctx, client, has := t.Context(), c.Clients[0], contents{Deleted: "deleted", WriteOnce: load.Object{Key: "kept", Size: 100}}
	put := func(o load.Object) {
		c.Eventually("", func() error { return client.Put(ctx, o) })
		has.Objects = append(has.Objects, o)
	}
	for i, profile := range []string{"rs", "msr", "mbr", "hybrid", "local"} {
		fixture.ApplyEdit(c, func(text string) string {
			return regexp.MustCompile(`(?m)^profile: .*`).ReplaceAllString(text, "profile: "+profile)
		})
		has.Topology = topology.Version(i + 2)
		c.Await("all run the profile", fixture.AllRun(uint64(has.Topology)))
		o := load.Object{Key: profile, Size: 20_000}
		c.Eventually("it is in use", func() error {
			if err := client.Put(ctx, o); err != nil {
				return err
			} else if out := c.Run("explain", labtest.Bucket+"/"+o.Key, "--json"); !strings.Contains(string(out), `"profile": "`+profile+`"`) {
				return errors.New(string(out))
			}
			return nil
		})
		has.Objects = append(has.Objects, o)
	}
	put(load.Object{Key: "empty"})
	put(load.Object{Key: "copied", Size: 1000})
	put(load.Object{Key: "in parts", Size: 6e6, Thin: true, Parts: load.Together})
	once := fixture.ClientOf(c, writeOnceBucket, load.Credentials{})
	defer once.Close()
	c.Must(errors.Join(client.Put(ctx, load.Object{Key: has.Deleted, Size: 3000}), client.Delete(ctx, has.Deleted), once.CreateBucket(ctx)))
	c.Run("bucket", "write-once", writeOnceBucket, "--yes")
	c.Must(once.Put(ctx, has.WriteOnce))
	c.Run("bucket", "public", writeOnceBucket)
	c.Run("bucket", "quota", writeOnceBucket, "1KB")
	cors := "<CORSConfiguration><CORSRule><AllowedOrigin>" + allowedOrigin + "</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
	c.Must(configure(t, once, "cors", cors))
	has.Locked = recordLocked(t, c)
	c.Must(json.Unmarshal(c.Run("key", "create", "--read", labtest.Bucket+"/"+has.Objects[1].Key, "--json"), &has.Key))
	c.Healed()
	c.Run("backup", filepath.Join(c.Dir, "backup"))
	c.Lab("down")

	text, _ := json.Marshal(has)
	c.Must(os.WriteFile(filepath.Join(c.Dir, "contents.json"), text, 0o600))
	c.Must(os.Rename(string(c.PKI()), filepath.Join(c.Dir, "public")))
	c.Must(os.WriteFile(filepath.Join(c.Dir, "lab.json"), []byte(`{"version": 1}`), 0o600))
	run(t, "tar", "--create", "--sparse", "--hole-detection=raw", "--owner=0", "--group=0", "--xz", "--file", releases+release.Version+".tar.xz",
		"--directory", c.Dir, "data", "backup", "public/trust", "public/root-key.json", "public/archive-key", "public/keyring",
		`--transform=s,^public/\(root-key\|archive-key\|keyring\),pki/\1,`, "contents.json", "lab.json")
	c.Must(os.Rename(filepath.Join(c.Dir, "public"), string(c.PKI())))
}

func TestWhatEachReleaseStoredIsRead(t *testing.T) {
	// REGROW_TEST_RECORD saves what later releases must still read. It is off because it overwrites this version's recording. Set it
	// once, when making a release. See journal/releases.md.
	if os.Getenv("REGROW_TEST_RECORD") != "" {
		record(t)
		return
	}
	t.Parallel()
	// A recording has its addresses, so each of these ends before the next lab starts on it.
	for name, test := range map[string]func(*testing.T, string){
		"from its groups": readRelease, "with its metadata lost": recoverRelease, "with no repair": readWithoutRepair,
		"encrypted on request": encryptRelease,
	} {
		t.Run(name, func(t *testing.T) {
			for _, version := range recordings {
				t.Run(version, func(t *testing.T) { test(t, releases+version+".tar.xz") })
			}
		})
	}
}

// unpack gives the lab of a recording, which is down, with the topology that it ran.
func unpack(t *testing.T, recording string) (*labtest.Cluster, *topology.Cluster) {
	return unpackEdited(t, recording, func(text string) string { return text })
}

func unpackEdited(t *testing.T, recording string, edit func(clusterFile string) string) (*labtest.Cluster, *topology.Cluster) {
	labtest.Alone(t, recording) // whose addresses are fixed
	c := labtest.Prepare(t)
	run(t, "tar", "--extract", "--no-same-owner", "--file", recording, "--directory", c.Dir)
	cluster, err := edition.Read(pki.Folder(filepath.Join(c.Dir, "public")))
	c.Must(err)
	_, err = pki.Init(c.PKI(), cluster, false) // new certificates, which have not expired
	c.Must(err)
	text := edit(cluster.Edition.File())
	signed, err := edition.Sign(c.PKI(), cluster.Edition.Next(text))
	c.Must(errors.Join(err, edition.Save(c.PKI(), signed), os.WriteFile(filepath.Join(c.Dir, "cluster.yaml"), []byte(text), 0o600)))
	marks, _ := filepath.Glob(filepath.Join(c.Dir, "data", "*", "authority-*"))
	for _, mark := range marks { // as an operator does who replaces the authorities
		c.Must(os.Remove(mark))
	}
	return c, cluster
}

func contentsOf(c *labtest.Cluster) (has contents) {
	text, _ := os.ReadFile(filepath.Join(c.Dir, "contents.json"))
	c.Must(json.Unmarshal(text, &has))
	c.Stored = has.Objects
	return has
}

// startAsItIs starts the processes of a topology. Unlike `lab up` it migrates nothing.
func startAsItIs(c *labtest.Cluster, cluster *topology.Cluster) {
	names := []string{lab.Link}
	for _, p := range cluster.Processes() {
		names = append(names, p.Name)
	}
	c.Lab("start", names...)
	awaitGroups(c)
}

// awaitGroups waits until every etcd group answers.
func awaitGroups(c *labtest.Cluster) {
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	for _, g := range operator.Cluster().Groups {
		etcd, err := operator.DialEtcd(g, 0)
		c.Must(err)
		defer etcd.Close()
		c.Eventually("", func() error {
			_, err := etcd.Get(etcd.Ctx(), "any")
			return err
		})
	}
}

// checkOf gives a function that demands all that a release's recording holds.
func checkOf(t *testing.T, c *labtest.Cluster) func() {
	has := contentsOf(c)
	keyed := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: has.Key.ID, SecretKey: has.Key.Secret})
	once := fixture.ClientOf(c, writeOnceBucket, load.Credentials{})
	t.Cleanup(load.Clients{keyed, once}.Close)
	return func() {
		t.Helper()
		fixture.AwaitWrites(t, c)
		c.Verify(c.Clients)
		c.Must(errors.Join(keyed.Get(t.Context(), has.Objects[1]), once.Get(t.Context(), has.WriteOnce)))
		if names, err := c.Clients[0].List(t.Context(), has.Deleted); err != nil || len(names) > 0 || once.Delete(t.Context(), has.WriteOnce.Key) == nil {
			t.Errorf("a deleted object is listed (%v, %v), or a write-once one could be deleted", names, err)
		}
		if err := keyed.Get(t.Context(), has.Objects[0]); load.StatusOf(err) != http.StatusForbidden {
			t.Errorf("outside its prefix, the key gets %v", err)
		}
		if err := once.Put(t.Context(), load.Object{Key: "large", Size: 2000}); !strings.Contains(fmt.Sprint(err), "QuotaExceeded") {
			t.Errorf("a write past the quota gets %v", err)
		}
		if has.Locked != nil {
			checkLocked(t, c, has.Locked)
		}
		unsigned, _ := http.NewRequest(http.MethodGet, c.File().Gateways[0].URL+"/"+writeOnceBucket+"/"+has.WriteOnce.Key, nil)
		unsigned.Header.Set("Origin", allowedOrigin)
		answer, err := http.DefaultClient.Do(unsigned)
		c.Must(err)
		defer answer.Body.Close()
		if answer.StatusCode != http.StatusOK || answer.Header.Get("Access-Control-Allow-Origin") != allowedOrigin {
			t.Errorf("a browser with no key gets %s, %v", answer.Status, answer.Header)
		}
	}
}

// recoverRelease has only what the release left on the nodes, and its backup.
func recoverRelease(t *testing.T, file string) {
	c, cluster := unpack(t, file)
	lost, backup := slices.Clone(cluster.Ledgers.Members), filepath.Join(c.Dir, "backup")
	for _, g := range cluster.Groups {
		lost = append(lost, g.Members...)
	}
	for _, m := range lost {
		c.Must(os.RemoveAll(filepath.Join(c.Dir, "data", m.Name)))
	}
	if cluster.OnLedgers() { // so the nodes have its log
		c.Run("migrate")
		startAsItIs(c, cluster)
		c.Run("restore", backup)
	} else {
		if _, err := c.Try("lab", "up"); err == nil {
			t.Fatal("a lab with no catalog has come up")
		}
		awaitGroups(c)
		c.Run("migrate", backup, "--accept-loss")
	}
	c.Up()
	checkOf(t, c)()
}

func readRelease(t *testing.T, file string) {
	c, cluster := unpack(t, file)
	if want := contentsOf(c).Topology; cluster.Edition.Version != want {
		t.Fatalf("its topology is version %d, want %d", cluster.Edition.Version, want)
	}
	c.Up()
	check := checkOf(t, c)
	check()
	listed, err := c.Clients[0].List(t.Context(), "")
	want := int64(len(listed) + 1) // with the write-once one
	if contentsOf(c).Locked != nil {
		want += 2 // its version and the marker
	}
	if ledgers := c.Healed().Metadata[1]; err != nil || !ledgers.Ledgers || ledgers.Objects != want {
		t.Errorf("%d objects are listed (%v), and the status has %+v", len(listed), err, ledgers)
	}
	var read struct{ Degraded []string }
	if err := json.Unmarshal(c.Run("check", "--read", "--json"), &read); err != nil || len(read.Degraded) > 0 {
		t.Errorf("a check that reads finds %v degraded: %v", read.Degraded, err)
	}

	// The restore then meets what both releases have stored.
	finishUpgrade(t, c)
	check()
	fixture.EraseMembers(c, "")
	fixture.RestoreMetadata(c)
	check()
	c.VerifyAtTolerance(c.Sites[0]) // the parities too are as they were
}

// encryptRelease has all that a release stored written again.
func encryptRelease(t *testing.T, file string) {
	c, cluster := unpack(t, file)
	c.Up()
	check := checkOf(t, c)
	finishUpgrade(t, c)
	var left admin.Exposure
	c.Must(json.Unmarshal(c.Run("encrypt", "--start", "--json"), &left))
	if cluster.Edition.ClusterFormat() >= release.ThirdFormat {
		if left.Exposed > 0 {
			t.Fatalf("what was stored encrypted gives %+v", left)
		}
	} else if !left.Asked || left.Exposed <= int64(len(c.Stored)) {
		t.Fatalf("with %d objects and a write-once one, it begins with %+v", len(c.Stored), left)
	}
	c.Eventually("all is encrypted", func() error {
		if c.Must(json.Unmarshal(c.Run("encrypt", "--json"), &left)); left.Exposed > 0 || left.Asked {
			return fmt.Errorf("%+v", left)
		}
		return nil
	})
	check()
}

// readWithoutRepair has no object written or freed, since repair may rightly complete one that it meets half-way. So whatever it
// rebuilds, beside the ledgers' new log, is a fragment that a node could not serve.
func readWithoutRepair(t *testing.T, file string) {
	c, _ := unpackEdited(t, file, func(text string) string {
		return regexp.MustCompile(`(reclaim_after|abandon_after|grace_period|audit_every|pack_after): \w+`).ReplaceAllString(text, "$1: 400000h")
	})
	contentsOf(c)
	c.Up()
	c.Healed()
	c.Verify(c.Clients)
	c.Run("check", "--read")
	if r := c.Healed().Repair; r.RebuiltBytes > r.RebuiltLogBytes {
		t.Errorf("repair counts %+v", r.Totals)
	}
}

func finishUpgrade(t *testing.T, c *labtest.Cluster) {
	var raised struct {
		From release.Format `json:"from_format"`
		To   release.Format `json:"format"`
	}
	was, err := edition.Read(c.PKI())
	c.Must(err)
	c.Await("all have checked in", fixture.AllRun(uint64(was.Edition.Version)))
	c.Must(json.Unmarshal(c.Run("upgrade", "finish", "--json"), &raised))
	recorded, err := edition.Read(pki.Folder(filepath.Join(c.Dir, "public")))
	c.Must(err)
	from := recorded.Edition.ClusterFormat()
	if from < release.Supported.Oldest { // so it has been migrated
		from = release.Supported.Newest
	}
	if raised.From != from || raised.To != release.Supported.Newest {
		t.Errorf("it was recorded at format %d, and has gone from %d to %d", recorded.Edition.ClusterFormat(), raised.From, raised.To)
	}
	now, err := edition.Read(c.PKI())
	c.Must(err)
	c.Await("all are at the new format", fixture.AllRun(uint64(now.Edition.Version)))
}

// The steps are those of docs/operations.md.
func TestAnUpgradeFailsNoRequestAndRepairsNothing(t *testing.T) {
	c := labtest.Start(t, "--nodes-per-site", "14", "--racks-per-site", "7", "--rtt", "0")
	next := labtest.NextBinary(t)
	var want report.Runs
	c.Must(json.Unmarshal(run(t, next, "version", "--json"), &want))
	upgraded := func(s *report.Status) (n int) {
		for _, site := range s.Sites {
			for _, r := range site.Running {
				if r.Version == want.Version && r.Commit == want.Commit {
					n += r.Count
				}
			}
		}
		return n
	}
	if n := upgraded(c.Await("all have checked in", fixture.AllRun(1))); n > 0 {
		t.Fatalf("%d processes run %+v already", n, want)
	}
	done, raises := 0, want.Formats.Newest > release.Supported.Newest
	upgrade := func(names ...string) {
		t.Helper()
		run(t, slices.Concat([]string{next, "lab", "restart", "--dir", c.Dir}, names)...)
		done += len(names)
		c.Await(fmt.Sprint(names, " are upgraded"), func(s *report.Status) bool {
			return s.Healthy && upgraded(s) == done && fixture.MembersUp(5)(s)
		})
	}
	c.Fill(40e6, labtest.Mixed)
	traffic := c.Load(c.Clients)

	for _, site := range c.Sites {
		for n := range 7 {
			nodes := c.Rack(site, n)
			rack := fmt.Sprintf("%s/%[1]s-rack%d", site, n+1)
			c.Run("maintenance", rack, "--for", "1h")
			if n == 0 { // as a machine that reboots, for longer than dead_after
				c.Lab("kill", nodes...)
				time.Sleep(8 * time.Second)
			}
			upgrade(nodes...)
			c.Run("maintenance", rack, "--end")
		}
	}
	// As behind a load balancer, clients leave a gateway before it restarts.
	for i := range 2 {
		var others load.Clients
		for _, site := range c.Sites {
			others = append(others, c.At(site)[1-i])
		}
		last := traffic
		traffic = c.Load(others)
		last.StopClean()
		for _, site := range c.Sites {
			upgrade(c.Processes("gateway", site)[i].Name)
		}
	}
	for _, p := range slices.Concat(c.Processes("healer", ""), c.Processes("ledger", ""), c.Processes("meta", "")) {
		if raises {
			refuses(t, "stays at format", next, "upgrade", "finish", "--dir", c.Dir)
		}
		upgrade(p.Name)
	}
	run(t, next, "upgrade", "finish", "--dir", c.Dir)
	if raises {
		old, node := labtest.Binary(t), c.Rack(c.Sites[0], 0)[0]
		c.Program = next
		c.Await("all are at the new format", fixture.AllRun(2))
		refuses(t, "install the release that the cluster runs", old, "status", "--dir", c.Dir)
		refuses(t, "install the release that the cluster runs", old, "node", "--name", node, "--dir", t.TempDir(), "--pki", string(c.PKI()))
	}
	traffic.StopClean()
	s := c.Healed()
	t.Logf("repair counts %+v", s.Repair.Totals)
	// A segment of the ledgers' log that meets a node as it stops is stored again elsewhere, and repair completes the first try.
	// That crosses a link only if a whole site lacks it, as the plan then says. Sites may compare their lists for it.
	const lists = 20e3
	if r := s.Repair; r.RebuiltBytes > r.RebuiltLogBytes || r.CrossSiteBytes > min(r.PlannedCrossSiteBytes, r.RebuiltLogBytes)+lists || s.ThreeSiteBytes > 0 {
		t.Errorf("repair counts %+v, and %d bytes are on three sites", s.Repair.Totals, s.ThreeSiteBytes)
	}
	fixture.AtMost(t, "bytes of objects between sites", float64(s.Repair.CrossSiteBytes-s.Repair.CrossSiteLogBytes), 0)
	c.Verify(c.Clients)
}

// refuses runs a command that must fail, and say why.
func refuses(t *testing.T, why string, command ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
		t.Fatalf("%s: %v\n%s", command, err, out)
	}
}

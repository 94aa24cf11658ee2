package topology_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The operator has a pki folder of their own here, so the machines' copy of the topology stays at version 1.
func TestATopologyIsReviewedSpreadAndKept(t *testing.T) {
	c := labtest.Start(t, "--nodes-per-site", "16", "--racks-per-site", "8", "--rtt", "0")
	fixture.PutSmall(t, c, "before", 5)
	c.Fill(5e6, labtest.Mixed)
	file := filepath.Join(t.TempDir(), "cluster.yaml")
	c.Must(os.CopyFS(string(pki.Beside(file)), os.DirFS(string(c.PKI()))))
	operator := func(args ...string) (string, error) {
		out, err := labtest.Regrow(t, append(args, "--cluster", file)...)
		return string(out), err
	}
	first, err := operator("topology")
	c.Must(err)
	apply := func(text string, flags ...string) (string, error) {
		c.Must(os.WriteFile(file, []byte(text), 0o600))
		return operator(append([]string{"apply", file, "--yes"}, flags...)...)
	}
	c.Await("all run the first version", fixture.AllRun(1))

	for racks, want := range map[string]string{`a-rack1`: "still slots on a-node001", `.-rack[12]`: "volumes would be unreadable"} {
		out, err := apply(fixture.Without(first, racks))
		if err == nil || !strings.Contains(strings.Join(strings.Fields(out), " "), want) {
			t.Fatalf("without %s: %v\n%s", racks, err, out)
		}
	}
	if out, _ := operator("status", "--json"); !strings.Contains(out, string(report.NotApplied)) {
		t.Errorf("the edited file goes unmentioned:\n%s", out)
	}

	second := strings.NewReplacer("repair_share: 0.5", "repair_share: 0.25", "region: us-east-1", "region: us-east-1\nbackups: {every: 9h}",
		"cache: 0", "cache: 1MB").Replace(first)
	_, err = apply(second)
	c.Must(err)
	gateways := labtest.Names(c.Processes("gateway", ""))
	if s := c.Await("the gateways wait for a restart", fixture.AllRun(2, gateways...)); s.Links[0].RepairBudget != s.Links[0].Rate/4 || s.Repair.RebuiltBytes > s.Repair.RebuiltLogBytes {
		t.Errorf("the first link is %+v, and repair counts %+v", s.Links[0], s.Repair.Totals)
	}

	third := strings.Replace(second, "every: 9h", "every: 8h", 1)
	if _, err := apply(third, "--offline"); err == nil || !strings.Contains(err.Error(), "leave out --offline") {
		t.Errorf("offline, with the map up: %v", err)
	}

	// With no metadata and no healer, all that a gateway can have started from is its own folder.
	members, healers := labtest.Names(c.Processes("meta", "")), labtest.Names(c.Processes("healer", ""))
	c.Lab("kill", slices.Concat(members, healers, gateways, c.Nodes("a"))...)
	c.Lab("start", slices.Concat(gateways, c.Nodes("a"))...)
	c.Await("a gateway runs the second version", func(s *report.Status) bool { return s.Topology == 2 })
	if _, err := apply(third, "--offline"); err == nil || !strings.Contains(err.Error(), "a healer in most sites") {
		t.Errorf("offline, with no healer: %v", err)
	}
	c.Lab("start", healers...)
	if out, err := apply(third, "--offline"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	c.Lab("start", members...)
	c.Await("all run the third version", fixture.AllRun(3))

	// The map has missed it, as one that was restored would have. Then a gateway's certificate forges a later one.
	cluster, err := topology.Load(file)
	c.Must(err)
	id, err := pki.Load(c.PKI(), gateways[0])
	c.Must(err)
	etcd, err := etcdclient.Dial(cluster, cluster.Groups[0], 0, id, slog.New(slog.DiscardHandler))
	c.Must(err)
	defer etcd.Close()
	m := fixture.AwaitEdition(t, c, 3)
	forged := m.Edition
	forged.Version = 9
	c.Must(clustermap.SetEdition(t.Context(), etcd, m, forged))
	fixture.AwaitEdition(t, c, 3)

	// A rack can be abandoned on purpose, and its nodes then end by themselves.
	c.Healed()
	rack := c.Rack("a", 0)
	_, err = apply(fixture.Without(third, "a-rack1"), "--abandon", strings.Join(rack, ","))
	c.Must(err)
	c.Await("the rack is rebuilt", func(s *report.Status) bool { return fixture.AllRun(4)(s) && s.Healthy && s.Repair.RebuiltBytes > 0 })
	c.Eventually("its nodes have ended", func() error {
		if n := c.Logged(edition.ErrRemoved.Error()); n != len(rack) {
			return fmt.Errorf("%d of %v have", n, rack)
		}
		return nil
	})
	if out, err := apply(third); err == nil || !strings.Contains(out, "was in use") {
		t.Errorf("their names come back: %v\n%s", err, out)
	}
	c.Verify(c.Clients)
}

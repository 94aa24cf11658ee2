package metadata_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/route"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// siteOfTwo is the one that has two members of the group.
func siteOfTwo(c *labtest.Cluster, group string) string {
	return c.Sites[slices.IndexFunc(c.Sites, func(site string) bool { return len(membersIn(c, group, site)) == 2 })]
}

func membersIn(c *labtest.Cluster, group, site string) []string {
	return slices.DeleteFunc(labtest.Names(c.Processes("meta", site)), func(name string) bool { return !strings.HasPrefix(name, group+"-") })
}

// The catalog keeps one member, which has missed the last writes, and the map keeps two.
func TestGroupsAreReformedAfterLosingASiteAndMore(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	ctx, site := t.Context(), siteOfTwo(c, "catalog1")
	others := slices.DeleteFunc(slices.Clone(c.Sites), func(s string) bool { return s == site })
	fixture.PutSmall(t, c, "kept", 20)
	deleted := fixture.PutSmall(t, c, "deleted", 200)
	c.Stored = c.Stored[:20]
	_, keyed := fixture.NewKey(t, c)
	if _, err := c.Try("reform", "--all"); err != nil || c.Logged("re-formed") > 0 {
		t.Fatalf("sound groups were re-formed, or the error is %v", err)
	}
	for _, o := range deleted {
		c.Must(c.At(others[0])[0].Delete(ctx, o.Key)) // through the survivor, which so has applied them
	}
	survivor := membersIn(c, "catalog1", others[0])[0]
	c.Lab("kill", survivor)
	fixture.PutSmall(t, c, "missed", 50)

	everything := labtest.Names(c.Processes("", site))
	lost := slices.DeleteFunc(membersIn(c, "catalog1", ""), func(name string) bool { return name == survivor })
	inSite := membersIn(c, "map", site)
	elsewhere := slices.DeleteFunc(membersIn(c, "map", ""), func(name string) bool { return slices.Contains(inSite, name) })
	lost = slices.Compact(slices.Sorted(slices.Values(slices.Concat(lost, everything, elsewhere[:3-len(inSite)]))))
	c.Lab("kill", lost...)
	var starting sync.WaitGroup // which waits for it to serve
	defer starting.Wait()
	starting.Go(func() { _, _ = c.Try("lab", "start", survivor) })

	var r recovery.Report
	c.Eventually("the groups are re-formed", func() error {
		out, err := c.Try("reform", "--all", "--json")
		if err != nil && strings.Contains(err.Error(), "none has a sound log") { // the survivor is still starting
			return err
		}
		c.Must(err)
		return json.Unmarshal(out, &r)
	})
	if !r.Remapped() {
		t.Fatalf("%+v", r)
	}
	check := func(clients load.Clients) {
		t.Helper()
		for _, client := range clients {
			c.Eventually("", func() error { return client.Put(ctx, load.Object{Key: "probe"}) })
		}
		c.Verify(clients)
		for i, o := range deleted {
			if err := clients[i%len(clients)].Get(ctx, o); load.StatusOf(err) != http.StatusNotFound {
				t.Fatalf("%s was deleted, and gives %v", o.Key, err)
			}
		}
	}
	check(c.At(others...))
	after := load.Object{Key: "after", Seed: 1, Size: 3000}
	c.Must(c.At(others[0])[0].Put(ctx, after))
	c.Stored = append(c.Stored, after)
	c.Lab("restart", survivor) // still the only voter

	// The lost members would be a majority. They hear of the new group, and must then wait for it.
	c.Lab("start", lost...)
	c.Await("all members have joined", fixture.MembersUp(5))
	c.Healed()
	check(c.Clients)
	c.Eventually("the S3 key works", func() error { return keyed.Get(ctx, after) })
	c.Lab("kill", survivor)
	check(c.Clients)
}

// The writes under way reach two sites, and so cannot be decoded. The site that stays silent might have completed them.
func TestWritesThatWereCutShortDoNotStopAReform(t *testing.T) {
	t.Parallel()
	t.Run("every volume holds a stripe", func(t *testing.T) { reformAfterCutWrites(t, true) })
	t.Run("some may hold none", func(t *testing.T) { reformAfterCutWrites(t, false) })
}

func reformAfterCutWrites(t *testing.T, fillAll bool) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	site := siteOfTwo(c, "catalog1")
	others := slices.DeleteFunc(slices.Clone(c.Sites), func(s string) bool { return s == site })
	fixture.AwaitWrites(t, c)
	c.Eventually("filled", func() error {
		c.Fill(20e6, load.Sizes{Large: 500 << 10})
		if unwritten := c.Unwritten(); fillAll && len(unwritten) > 0 {
			return fmt.Errorf("volumes %v hold nothing", unwritten)
		}
		return nil
	})
	writing := c.At(others[0]).Start(t.Context(), load.Mix{Seed: 99, WriteRate: 30, Prefix: "live", Sizes: load.Sizes{Large: 200 << 10}})
	stalled := slices.Concat(c.Nodes(site), c.Nodes(others[1]))
	awaitStripeIn(t, c, others[0], time.Now())
	c.Lab("pause", stalled...)
	awaitStripeIn(t, c, others[0], time.Now()) // which the paused nodes cannot have taken
	c.Lab("kill", slices.Concat(labtest.Names(c.Processes("", site)), c.Nodes(others[1]), membersIn(c, "catalog1", others[2]))...)
	c.Lab("start", c.Nodes(others[1])...)

	c.Run("reform", "--all")
	r := fixture.RestoreMetadata(c, "--lost-objects", "--dry-run")
	if c.Stored = append(c.Stored, writing.Stop().Acknowledged()...); r.Partial == 0 {
		t.Errorf("no write was cut short: %+v", r)
	}
	for _, client := range c.At(others...) {
		c.Eventually("", func() error { return client.Put(t.Context(), load.Object{Key: "probe"}) })
	}
	c.Verify(c.At(others...))
}

// awaitStripeIn returns once a node of a site holds a client's stripe that was begun after some time.
func awaitStripeIn(t *testing.T, c *labtest.Cluster, site string, after time.Time) {
	from := stripe.NewBlob(0, after.Add(time.Millisecond)).Stripe(0)
	c.Must(fixture.WithMetadata(t, c, func(cluster recovery.Cluster) error {
		own := cluster.File.Site(site)
		c.Eventually("a new stripe", func() error {
			for _, h := range census.Take(t.Context(), []*topology.Site{own}, cluster.Via).Holdings {
				q := &protocol.ListRequest{Slot: h.Slot, After: from}
				l, err := protocol.List.Call(t.Context(), cluster.Via(own.ID), wire.Control, h.Node, q)
				if err == nil && slices.ContainsFunc(l.Entries, func(e stripe.Entry) bool { return !e.ID.Reserved() }) {
					return nil
				}
			}
			return fmt.Errorf("site %s has none", site)
		})
		return nil
	}))
}

// No member that is left is restarted, since the group would stop meanwhile.
func TestALostSitesMembersAreSeatedElsewhere(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	site := siteOfTwo(c, "catalog1")
	others := slices.DeleteFunc(slices.Clone(c.Sites), func(s string) bool { return s == site })
	fixture.PutSmall(t, c, "before", 20)
	lost := membersIn(c, "catalog1", site)
	next := slices.Concat(membersIn(c, "catalog1", others[0]), membersIn(c, "catalog1", others[1]))
	c.Lab("kill", lost...)

	// Each new member takes the ports of the one that it replaces, on the address of a member in its own site.
	file, err := topology.Load(filepath.Join(c.Dir, "cluster.yaml"))
	c.Must(err)
	fixture.ApplyEdit(c, func(text string) string {
		for i, name := range lost {
			ip, _, _ := net.SplitHostPort(route.Local(file.Process(next[i]).Addr))
			at := func(addr string) string {
				_, port, _ := net.SplitHostPort(addr)
				return route.LabHost("new-"+name, ip) + ":" + port
			}
			old := file.Process(name)
			entry := fmt.Sprintf("{name: new-%s, addr: %q, peer: %q, site: %s}", name, at(old.Addr), at(old.PeerAddr), others[i])
			text = regexp.MustCompile(`\{name: "`+name+`".*\}`).ReplaceAllLiteralString(text, entry)
		}
		return text
	})
	for _, name := range lost {
		c.Lab("start", "new-"+name)
	}
	c.Await("the new members have joined", fixture.MembersUp(5))

	c.Lab("kill", next...) // which leaves one of the first five
	fixture.PutSmall(t, c, "after", 20)
	c.Verify(c.Clients)
}

func TestOneCommandRunsAllOfAMachinesMembers(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndSlowToFree)...)
	members, machine := labtest.Names(c.Processes("meta", "a")), t.TempDir()
	for _, dir := range append([]string{"../trust"}, members...) {
		c.Must(os.CopyFS(filepath.Join(machine, "pki/identity", dir), os.DirFS(filepath.Join(c.Dir, "pki/identity", dir))))
	}
	c.Lab("kill", members...)
	cmd := exec.Command(labtest.Binary(t), "meta", "--all", "--pki", filepath.Join(machine, "pki"), "--dir", filepath.Join(c.Dir, "data"))
	c.Must(cmd.Start())
	defer cmd.Process.Kill()
	c.Await("they all serve", fixture.MembersUp(5))

	children := func() (pids []string) {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", cmd.Process.Pid))
		for _, list := range lists {
			text, _ := os.ReadFile(list)
			pids = append(pids, strings.Fields(string(text))...)
		}
		return pids
	}
	first := children()
	if len(first) != len(members) {
		t.Fatalf("it runs %d processes for %v", len(first), members)
	}
	pid, _ := strconv.Atoi(first[0])
	c.Must(syscall.Kill(pid, syscall.SIGKILL))
	c.Await("the one that was killed serves again", func(s *report.Status) bool {
		return !slices.Contains(children(), first[0]) && len(children()) == len(members) && fixture.MembersUp(5)(s)
	})
	c.Must(errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()))
	if s := c.Status(); s.Metadata[0].MembersUp+s.Metadata[2].MembersUp != 10-len(members) {
		t.Errorf("after it has stopped: %+v", s.Metadata)
	}
}

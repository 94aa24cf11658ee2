package role

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/edition"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

const twoMembersOnOneMachine = `
version: 1
name: x
profile: rs
fragments_per_site: 3
sites:
  - name: a
    gateways: [{name: ga, addr: "203.0.113.1:1", s3: "203.0.113.1:2"}]
    healers: [{name: ha, addr: "203.0.113.1:3"}]
    racks: [{name: r, nodes: [{name: "a{1..3}", addr: "203.0.113.1:{11..13}", capacity: 1GB}]}]
  - name: b
    gateways: [{name: gb, addr: "203.0.113.2:1", s3: "203.0.113.2:2"}]
    healers: [{name: hb, addr: "203.0.113.2:3"}]
    racks: [{name: r, nodes: [{name: "b{1..3}", addr: "203.0.113.2:{11..13}", capacity: 1GB}]}]
  - name: c
    gateways: [{name: gc, addr: "203.0.113.3:1", s3: "203.0.113.3:2"}]
    healers: [{name: hc, addr: "203.0.113.3:3"}]
    racks: [{name: r, nodes: [{name: "c{1..3}", addr: "203.0.113.3:{11..13}", capacity: 1GB}]}]
etcd:
  map:
    members:
      - {name: map-1, site: a, addr: "127.0.0.1:21", peer: "127.0.0.1:22"}
      - {name: map-2, site: b, addr: "203.0.113.2:21", peer: "203.0.113.2:22"}
      - {name: map-3, site: c, addr: "203.0.113.3:21", peer: "203.0.113.3:22"}
  catalog:
    - name: catalog1
      members:
        - {name: catalog1-1, site: a, addr: "127.0.0.1:23", peer: "127.0.0.1:24"}
        - {name: catalog1-2, site: b, addr: "203.0.113.2:23", peer: "203.0.113.2:24"}
        - {name: catalog1-3, site: c, addr: "203.0.113.3:23", peer: "203.0.113.3:24"}
`

// A member has its address and its identity on this machine, but the certificate is half copied, belongs to root, or has
// run out. The member cannot run, and the unit's log is where the operator looks for the reason.
func TestAMemberWhoseCertificateCannotBeLoadedIsNotPassedOverInSilence(t *testing.T) {
	bug.Known(t, "member_is_skipped_silently")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	keys := pki.Folder(t.TempDir())
	c, err := topology.Parse("cluster.yaml", []byte(twoMembersOnOneMachine))
	must(err)
	_, err = pki.Init(keys, c, false)
	must(err)
	first, err := edition.Sign(keys, 0, []byte(twoMembersOnOneMachine))
	must(err)
	must(edition.Save(keys, first))
	must(os.Truncate(filepath.Join(string(keys), "identity", "catalog1-1", "cluster.pem"), 300))

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var log bytes.Buffer
	var mu sync.Mutex
	var started []string
	err = RunMembers(ctx, keys, t.TempDir(), slog.New(slog.NewTextHandler(&log, nil)), func(ctx context.Context, name string) *exec.Cmd {
		mu.Lock()
		defer mu.Unlock()
		started = append(started, name)
		return exec.CommandContext(ctx, "sleep", "60")
	})
	if err == nil && !slices.Contains(started, "catalog1-1") && !strings.Contains(log.String(), "catalog1-1") {
		t.Errorf("only %v ran, and nothing says why catalog1-1 did not; the log is %q", started, log.String())
	}
}

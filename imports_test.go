package regrow_test

import (
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/regrow-archive/regrow/"

type kind int

const (
	pure        kind = iota // decides, and touches no network, disk or etcd
	described               // topology, whose types the pure packages use although it also reads the cluster file
	edge                    // does I/O
	scaffolding             // builds and measures clusters, and is no part of a running one
	command
)

// layers lists every package, from the bottom up. One may import only from the lines above its own.
var layers = []struct {
	kind     kind
	packages string
}{
	{pure, "code/internal/gf code/internal/simplex release ledger/consensus"},
	{pure, "code base/units base/versioned cluster/health base/buffer base/pace base/random meta/guard deploy"},
	{pure, "cluster/bill meta/tenure"},
	{pure, "cluster/report"},
	{described, "cluster/topology"},
	{pure, "cluster/volume gateway/memory gateway/admission"},
	{pure, "cluster/stripe"},
	{pure, "cluster/disktime cluster/keyring cluster/lineage gateway/popularity"},
	{pure, "cluster/placement"},
	{pure, "cluster/outlook"},
	{pure, "cluster/maintenance"},
	{pure, "healer/schedule healer/spares healer/progress ops/forecast ops/monitor"},
	{pure, "healer/core ops/change"},

	{edge, "base/detach base/diskwatch base/diskerr node/drive etcd/access etcd/ledgerapi gateway/diskcache gateway/underway"},
	{edge, "etcd/fence node/queue node/witness ledger/lsm"},
	{edge, "ledger/kv"},
	{edge, "base/atomicfile rpc/route rpc/failover ops/web node/store catalog ops/metrics ledger/wal"},
	{edge, "rpc/pki meta/disk ops/explain ops/importer ops/undelete logbook gateway/checksum ledger/etcdapi ledger/archive"},
	{edge, "ledger rpc/wire etcd/etcdport gateway/s3 ops/console"},
	{edge, "rpc/protocol etcd/etcdclient meta"},
	{edge, "control/billing control/clock control/ringkeeper control/edition stripeio/gather stripeio/listing stripeio/census clustermap"},
	{edge, "jobs ledger/nodes"},
	{edge, "backup gateway/dispute gateway/notify jobs/backlog jobs/lifecycle"},
	{edge, "healer/reclaim check gateway/certwatch"},
	{edge, "node gateway/relay gateway/object healer ops/recovery"},
	{edge, "gateway/recode"},
	{edge, "gateway ops/admin ledger/server"},
	{edge, "role ops/migrate"},

	{scaffolding, "ledger/ledgertest test/reference"},
	{scaffolding, "testbed/bug testbed/scalehook testbed/disk testbed/thin testbed/phantom testbed/link testbed/sim/network testbed/bench/load testbed/bench/keys etcd/etcdtest rpc/wire/wiretest"},
	{scaffolding, "testbed/syncs"},
	{scaffolding, "testbed/lab testbed/sim/etcd testbed/simulate"},
	{scaffolding, "testbed/sim testbed/bench/grey"},
	{scaffolding, "test/labtest"},
	{scaffolding, "testbed/bench testbed/bench/faults"},
	{scaffolding, "test/fixture"},
	{command, "cmd/regrow testbed/mutate testbed/stock"},
}

// impure is what a pure package may not import, with all that lies under it.
var impure = []string{
	"net", "os", "syscall", "io/fs", "io/ioutil", "path/filepath", "crypto/tls", "golang.org/x/sys", "golang.org/x/net",
	"go.etcd.io", "google.golang.org/grpc", "github.com/cockroachdb/pebble", "github.com/versity",
}

func shortName(path string) string {
	return strings.TrimPrefix(strings.TrimPrefix(path, module), "internal/")
}

// imports gives what each package imports on any system, leaving out its tests.
func imports(t *testing.T) map[string][]string {
	all, everywhere := map[string][]string{}, build.Default
	everywhere.UseAllFiles = true
	err := filepath.WalkDir(".", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		if name := entry.Name(); name == "testdata" || dir != "." && name[0] == '.' {
			return fs.SkipDir
		}
		if p, _ := everywhere.ImportDir(dir, 0); len(p.GoFiles) > 0 {
			all[shortName(filepath.ToSlash(dir))] = p.Imports
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func TestImportsRunOneWay(t *testing.T) {
	all, layerOf := imports(t), map[string]int{}
	for i, l := range layers {
		for name := range strings.FieldsSeq(l.packages) {
			if _, exists := all[name]; !exists {
				t.Errorf("there is no package %s; take it out of the layers", name)
			}
			layerOf[name] = i
		}
	}
	for name, paths := range all {
		layer, declared := layerOf[name]
		if !declared {
			t.Errorf("give package %s its place in the layers", name)
			continue
		}
		for _, path := range paths {
			if strings.HasPrefix(path, module) && layerOf[shortName(path)] >= layer {
				t.Errorf("%s imports %s, which is not in an earlier layer", name, shortName(path))
			}
			under := func(root string) bool { return strings.HasPrefix(path+"/", root+"/") }
			if layers[layer].kind == pure && slices.ContainsFunc(impure, under) {
				t.Errorf("%s is pure, but imports %s", name, path)
			}
			if strings.HasPrefix(name, "code") && strings.HasPrefix(path, module+"internal/") {
				t.Errorf("%s is for others to import, but imports %s", name, path)
			}
		}
	}
}

// The roles that keep the metadata are built on its clients and records, which know nothing of them.
func TestTheMetadatasClientsImportNoneOfItsServers(t *testing.T) {
	client, server := regexp.MustCompile(`^(etcd/|catalog$|clustermap$)`), regexp.MustCompile(`^(ledger|meta)(/|$)`)
	for name, paths := range imports(t) {
		for _, path := range paths {
			if client.MatchString(name) && server.MatchString(shortName(path)) {
				t.Errorf("%s imports %s", name, shortName(path))
			}
		}
	}
}

// With this order, the test above also keeps I/O out of what the pure packages import, and scaffolding out of the roles.
func TestPurePackagesComeFirstAndScaffoldingLast(t *testing.T) {
	for i, l := range layers[1:] {
		if above := layers[i].kind; above >= edge && l.kind < above {
			t.Errorf("%s come too late", l.packages)
		}
	}
}

// The one binary holds the testbed, but the commands that run or operate a cluster cannot reach its fakes.
func TestOnlyTheCommandsForOneMachineUseTheScaffolding(t *testing.T) {
	forOneMachine := regexp.MustCompile(`^(lab|bench|demo)(_\w+)?\.go$`)
	files, _ := filepath.Glob("cmd/regrow/*.go")
	if len(files) == 0 {
		t.Fatal("the commands have moved")
	}
	for _, name := range files {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			if strings.Contains(spec.Path.Value, "/internal/testbed/") && !forOneMachine.MatchString(filepath.Base(name)) {
				t.Errorf("%s imports %s", name, spec.Path.Value)
			}
		}
	}
}

// A command that opens its client offline goes by a topology that may be out of date. These find the latest in ways of their own.
func TestOnlyNamedCommandsDoWithoutTheLatestTopology(t *testing.T) {
	want := []string{"apply.go", "certs.go", "console.go", "log.go", "migrate.go", "reform.go", "status.go", "upgrade.go"}
	var offline []string
	files, _ := filepath.Glob("cmd/regrow/*.go")
	for _, name := range files {
		if !strings.HasSuffix(name, "_test.go") && strings.Contains(document(t, name), "admin.Open") {
			offline = append(offline, filepath.Base(name))
		}
	}
	if !slices.Equal(offline, want) {
		t.Errorf("the commands in %v open a client offline, want those in %v; the others call admin.Connect", offline, want)
	}
}

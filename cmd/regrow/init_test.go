package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// Running it again is the way to replace keys, so it must not depend on today's rules of spelling.
func TestInitTakesTheTextThatTheClusterIsSignedWith(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := initCmd{Cluster: filepath.Join(t.TempDir(), "cluster.yaml")}
	text, err := os.ReadFile("../../internal/cluster/topology/testdata/small.yaml")
	must(err)
	must(os.WriteFile(c.Cluster, text, 0o600))
	must(c.Run())

	text = append(text, "copies_up_to: 65536\n"...)
	signed, err := edition.Sign(pki.Beside(c.Cluster), topology.Edition{EditionID: topology.EditionID{Version: 2}, Text: string(text)})
	must(err)
	must(edition.Save(pki.Beside(c.Cluster), signed))
	must(os.WriteFile(c.Cluster, text, 0o600))
	must(c.Run())
}

// That is how 0.2.0's manual said to replace the authorities.
func TestInitAsksForTheOldTopologyIfAllOfTrustWasRemoved(t *testing.T) {
	c := initCmd{Cluster: filepath.Join(t.TempDir(), "cluster.yaml")}
	keys := pki.Beside(c.Cluster)
	text, err := os.ReadFile("../../internal/cluster/topology/testdata/small.yaml")
	if err := errors.Join(err, os.WriteFile(c.Cluster, text, 0o600), c.Run(), os.Remove(pki.EditionFile(keys)), c.Run()); err != nil {
		t.Fatalf("after a first run that ended before it signed: %v", err)
	}
	unfinished, err := edition.Sign(keys, topology.Edition{EditionID: topology.EditionID{Version: 2}, Text: string(text), Format: release.FirstFormat})
	if err := errors.Join(err, os.RemoveAll(filepath.Join(string(keys), "authority")), os.RemoveAll(filepath.Join(string(keys), "trust"))); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := c.Run(); err == nil || !strings.Contains(err.Error(), pki.EditionFile(keys)) {
			t.Fatalf("with nothing to tell the cluster's format, init gives %v", err)
		}
	}
	if err := errors.Join(edition.Save(keys, unfinished), c.Run()); err != nil {
		t.Fatal(err)
	}
	if now, err := edition.Read(keys); err != nil || now.Edition.Format != release.FirstFormat {
		t.Errorf("the format was not kept (%v)", err)
	}
}

func TestNewAuthoritiesFinishNoUpgrade(t *testing.T) {
	c := initCmd{Cluster: filepath.Join(t.TempDir(), "cluster.yaml")}
	keys := pki.Beside(c.Cluster)
	text, err := os.ReadFile("../../internal/cluster/topology/testdata/small.yaml")
	if err := errors.Join(err, os.WriteFile(c.Cluster, text, 0o600), c.Run()); err != nil {
		t.Fatal(err)
	}
	unfinished, err := edition.Sign(keys, topology.Edition{EditionID: topology.EditionID{Version: 2}, Text: string(text), Format: release.FirstFormat})
	err = errors.Join(err, edition.Save(keys, unfinished), os.RemoveAll(filepath.Join(string(keys), "authority")))
	certificates, _ := filepath.Glob(filepath.Join(string(keys), "trust", "*.crt"))
	for _, file := range certificates {
		err = errors.Join(err, os.Remove(file))
	}
	if err := errors.Join(err, c.Run()); err != nil {
		t.Fatal(err)
	}
	now, err := edition.Read(keys)
	if err != nil {
		t.Fatal(err)
	}
	if e := now.Edition; e.Version != 1 || e.Format != release.FirstFormat {
		t.Errorf("version %d is at format %d", e.Version, e.Format)
	}
}

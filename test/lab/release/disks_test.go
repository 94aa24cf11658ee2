package release_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// No healer runs here, so repair cannot hide a fragment that this release fails to read, however small.
func TestEveryFragmentThatAReleaseStoredIsRead(t *testing.T) {
	for _, version := range recordings {
		dir, total := t.TempDir(), 0
		run(t, "tar", "--extract", "--no-same-owner", "--file", releases+version+".tar.xz", "--directory", dir)
		cluster, err := edition.Read(pki.Folder(filepath.Join(dir, "public")))
		if err != nil {
			t.Fatal(err)
		}
		for _, site := range cluster.Sites {
			for _, node := range site.Nodes {
				folder := filepath.Join(dir, "data", node.Name)
				stored := recordsIn(t, folder)
				if read := readAll(t, folder, store.Options{Cluster: cluster.Name, Node: node.Name, Capacity: node.Capacity}); read != stored {
					t.Errorf("%s stored %d fragments on %s, and %d are read", version, stored, node.Name, read)
				}
				total += stored
			}
		}
		if total == 0 {
			t.Errorf("%s stored no fragment", version)
		}
	}
}

// recordsIn goes by the mark at the start of each record. A node zeroes those that it erases.
func recordsIn(t *testing.T, folder string) (records int) {
	files, _ := filepath.Glob(filepath.Join(folder, "*.seg"))
	for _, file := range files {
		content, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		records += bytes.Count(content, []byte("rgf\x02"))
	}
	return records
}

func readAll(t *testing.T, folder string, o store.Options) (fragments int) {
	s, err := store.Open(folder, o)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for _, held := range slices.Concat(s.Slots(), s.Spares()) {
		entries, err := s.List(held.Slot, stripe.ID{}, 1000)
		for _, e := range entries {
			_, lacking := s.Manifest(held.Slot, e.ID)
			length := int(e.Length)
			err = errors.Join(err, lacking, s.Read(make([]byte, length), held.Slot, e.ID, length, []store.Span{{Length: length}}))
		}
		if err != nil {
			t.Errorf("%s: %v", o.Node, err)
		}
		fragments += len(entries)
	}
	return fragments
}

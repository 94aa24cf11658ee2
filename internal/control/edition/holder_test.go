package edition

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var small = string(must(os.ReadFile("../../cluster/topology/testdata/small.yaml")))

// found makes an authority, and version 1.
func version(v topology.Version) topology.Edition {
	return topology.Edition{EditionID: topology.EditionID{Version: v}, Format: release.Supported.Newest}
}

func found(t *testing.T) pki.Folder {
	keys := pki.Folder(t.TempDir())
	must(pki.Init(keys, &topology.Cluster{Name: "small"}, false))
	must(0, Save(keys, must(Sign(keys, version(0).Next(small)))))
	return keys
}

func open(keys pki.Folder, dir string) *Holder {
	return must(Open(keys, dir, slog.New(slog.DiscardHandler)))
}

func keep(t *testing.T, h *Holder, e topology.Edition) {
	must(0, h.Take(e))
	must(0, h.Flush(t.Context()))
}

func TestOnlyALaterGenuineEditionIsTaken(t *testing.T) {
	keys := found(t)
	sign := func(last topology.Version, text string) topology.Edition {
		return must(Sign(keys, version(last).Next(text)))
	}
	h, second, third := open(keys, t.TempDir()), sign(1, small), sign(2, small)
	must(0, h.Take(third))
	altered, renumbered := sign(3, small), second
	raised, forgetful := sign(3, small), third.Next(small)
	raised.Format, forgetful.Removed = release.Supported.Newest+1, []string{"stolen"}
	forgetful = must(Sign(keys, forgetful))
	forgetful.Removed = nil
	altered.Text, renumbered.Version = small+"timing: {grace_period: 1s}\n", 9

	for name, c := range map[string]struct {
		topology.Edition
		complaint string
		yields    bool // in the cluster map, to the holder's
	}{
		"none":                         {topology.Edition{}, "", true},
		"an earlier one":               {second, "", true},
		"the same":                     {third, "", false},
		"a second one of that version": {sign(2, small+"cache: 1GiB\n"), "", true},
		"an altered one":               {altered, "not signed", true},
		"a renumbered one":             {renumbered, "not signed", true},
		"another authority's":          {must(Sign(found(t), version(3).Next(small))), "not signed", true},
		"one with another format":      {raised, "not signed", true},
		"one that has lost a name":     {forgetful, "not signed", true},
		"a later format's":             {must(Sign(keys, raised)), "install the release that the cluster runs", false},
		"another cluster's":            {sign(3, strings.Replace(small, "name: small", "name: other", 1)), "made with the name small", false},
		"a later release's":            {sign(3, small+"new_setting: 1\n"), "new_setting", false},
	} {
		err := h.Take(c.Edition)
		if !h.Cluster().Edition.Same(third) || (err != nil) != (c.complaint != "") || err != nil && !strings.Contains(err.Error(), c.complaint) {
			t.Errorf("%s: runs version %d, and says %v", name, h.Cluster().Edition.Version, err)
		}
		if outdated := c.complaint != "" && !c.yields; errors.Is(h.Consider(c.Edition), ErrOutdated) != outdated {
			t.Errorf("%s: outdated is not %v", name, outdated)
		}
		if h.Supersedes(c.Edition) != c.yields {
			t.Errorf("%s: yields is not %v", name, c.yields)
		}
	}
}

func TestAProcessStartsFromTheLatestSoundCopy(t *testing.T) {
	keys, dir := found(t), t.TempDir()
	starts := func(when string, want topology.Version) {
		t.Helper()
		if got := open(keys, dir).Cluster().Edition.Version; got != want {
			t.Errorf("%s: version %d, want %d", when, got, want)
		}
	}
	starts("on an empty folder", 1)
	keep(t, open(keys, dir), must(Sign(keys, version(2).Next(small))))
	starts("after a change", 3)
	if got := open(found(t), dir).Cluster().Edition.Version; got != 1 {
		t.Errorf("under a new authority: version %d", got)
	}
	must(0, Save(keys, must(Sign(keys, version(3).Next(small+"new_setting: 1\n")))))
	starts("with a later release's pki/trust", 3)
	must(0, Save(keys, must(Sign(keys, version(4).Next(small)))))
	starts("with a later pki/trust", 5)
	must(0, Save(keys, must(Sign(keys, version(0).Next(small)))))
	starts("with an old pki/trust copied back", 5)
	must(0, Save(keys, must(Sign(keys, version(4).Next(small)))))
	must(0, write(filepath.Join(dir, ownFile), must(Sign(keys, version(5).Next(small+"new_setting: 1\n")))))
	if _, err := Open(keys, dir, slog.Default()); err == nil || !strings.Contains(err.Error(), "release that last ran") {
		t.Errorf("after a later release: %v", err)
	}
	must(0, os.WriteFile(filepath.Join(dir, ownFile), []byte("rot"), 0o600))
	starts("with its own copy damaged", 5)
	must(0, os.Remove(pki.EditionFile(keys)))
	starts("with its own copy mended", 5)
	if _, err := Open(keys, t.TempDir(), slog.Default()); err == nil || !strings.Contains(err.Error(), "copy pki/trust") {
		t.Errorf("with no copy: %v", err)
	}
}

func TestAProgramDoesNotStartAtAFormatThatItDoesNotKnow(t *testing.T) {
	for _, trusted := range []bool{false, true} {
		keys, dir, raised := found(t), t.TempDir(), version(2).Next(small)
		keep(t, open(keys, dir), must(Sign(keys, version(1).Next(small))))
		raised.Format = release.Supported.Newest + 1
		path := filepath.Join(dir, ownFile)
		if trusted {
			path = pki.EditionFile(keys)
		}
		must(0, write(path, must(Sign(keys, raised))))
		if _, err := Open(keys, dir, slog.Default()); !errors.Is(err, release.ErrIncompatible) {
			t.Errorf("with %s at a later format: %v", path, err)
		}
	}
}

func TestAProcessNeverRunsAnOldFormat(t *testing.T) {
	keys, dir := found(t), t.TempDir()
	at := func(last topology.Version, format release.Format) topology.Edition {
		e := version(last).Next(small)
		e.Format = format
		return must(Sign(keys, e))
	}
	run := func() error {
		_, err := OpenToRun(t.Context(), keys, dir, "", nil, 0, slog.New(slog.DiscardHandler))
		return err
	}
	ran := at(4, release.SecondFormat)
	if err := open(keys, dir).Take(ran); !errors.Is(err, release.ErrOldFormat) {
		t.Errorf("a process that serves takes an old format: %v", err)
	}
	must(0, errors.Join(Save(keys, at(2, release.SecondFormat)), write(filepath.Join(dir, ownFile), ran)))
	if err := run(); !strings.Contains(fmt.Sprint(err), "run `regrow migrate`") {
		t.Errorf("before a migration it gives %v", err)
	}
	must(0, Save(keys, at(3, release.Supported.Newest)))
	if err := run(); !strings.Contains(fmt.Sprint(err), "Copy "+filepath.Join(dir, ownFile)) {
		t.Errorf("after a migration from a folder that was behind it gives %v", err)
	}
	must(0, Save(keys, at(5, release.Supported.Newest)))
	must(0, run())
}

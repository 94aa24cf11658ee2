package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAStreamRemovesWhatKilledOnesLeftAndNothingElse(t *testing.T) {
	dir := t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	err := Stream(at("running"), 0o600, func(w io.Writer) error {
		killed := w.(*os.File).Name() + "0" // named as a Stream's file is, and with no lock
		return errors.Join(os.WriteFile(killed, nil, 0o600), os.WriteFile(at(".next.1"), nil, 0o600),
			Stream(at("next"), 0o600, func(io.Writer) error { return nil }))
	})
	left, _ := filepath.Glob(at("*"))
	if err != nil || !slices.Equal(left, []string{at(".next.1"), at("next"), at("running")}) {
		t.Errorf("it gives %v, and leaves %v", err, left)
	}
}

package pki

import (
	"crypto/rand"
	"crypto/subtle"
	"os"
	"path/filepath"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Viewer is the name of the console's own login, which opens nothing else.
const Viewer = "viewer"

// ViewerFile names the file with its password. That needs no hash: whoever reads it has the console's certificate beside it.
func ViewerFile(f Folder) string {
	return filepath.Join(string(f), "identity", string(topology.Console), "password")
}

func (f Folder) initViewer() error {
	if !missing(ViewerFile(f)) {
		return nil
	}
	return write(ViewerFile(f), []byte(rand.Text()+"\n"), secretMode)
}

// IsViewer reads the file each time, so a new password counts at once. Without the file, nobody is.
func IsViewer(f Folder, name, password string) bool {
	text, _ := os.ReadFile(ViewerFile(f))
	want := strings.TrimSpace(string(text))
	return strings.EqualFold(name, Viewer) && want != "" && subtle.ConstantTimeCompare([]byte(password), []byte(want)) == 1
}

package migrate

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
)

func TestAnUploadThatWasCompletedDuringTheBackupIsNotOpen(t *testing.T) {
	open, completed := &catalog.Entry{Upload: &catalog.Upload{ID: "a"}}, &catalog.Entry{Upload: &catalog.Upload{ID: "b"}}
	object := &catalog.Entry{Object: &catalog.Object{Upload: "b"}}
	var c contents
	for _, e := range []*catalog.Entry{nil, open, completed, object} {
		c.note(e)
	}
	if !c.wants(open) || c.wants(completed) || !c.wants(object) || c.wants(nil) {
		t.Errorf("it takes these uploads for open: %v", c.open)
	}
}

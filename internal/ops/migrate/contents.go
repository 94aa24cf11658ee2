package migrate

import (
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// contents is what a first reading of a backup has shown. A group's uploads come before its objects.
type contents struct {
	newestObject time.Time
	open         map[string]bool // by upload. One that was completed while the backup ran is there as an object too
}

func (c *contents) note(e *catalog.Entry) {
	switch {
	case e == nil:
	case e.Upload != nil:
		if c.open == nil {
			c.open = make(map[string]bool)
		}
		c.open[e.Upload.ID] = true
	default:
		delete(c.open, e.Object.Upload)
		if e.Object.Modified.After(c.newestObject) {
			c.newestObject = e.Object.Modified
		}
	}
}

// wants says that an entry is to be loaded.
func (c *contents) wants(e *catalog.Entry) bool {
	return e != nil && (e.Upload == nil || c.open[e.Upload.ID])
}

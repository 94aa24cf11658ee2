package logbook

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A copy reads its source. An operator who asks who has read an object must find it.
func TestASearchForAnObjectFindsTheCopiesThatReadIt(t *testing.T) {
	bug.Known(t, "search_misses_copies")
	b := book(t.TempDir(), 1<<30)
	stop := run(t, b)
	b.Add(Changes, Entry{Who: "thief", Op: "CopyObject", Bucket: "scratch", Key: "x", Source: "imagery/2027/tile.tif", Status: 200, Result: "OK"})
	stop()
	found, err := b.Search(t.Context(), &Query{Kinds: []Kind{Changes, Reads}, Bucket: "imagery", Prefix: "2027/tile.tif", Limit: 50})
	if err != nil || len(found.Entries) != 1 {
		t.Errorf("the search for imagery/2027/tile.tif found %+v, %v", found.Entries, err)
	}
}

package report

// ThinMargin is the margin at or below which a stripe is in danger: a site that is out leaves two.
const ThinMargin = 1

// The kinds of problem that the check from the catalog to the disks finds.
const (
	Unreadable  Kind = "unreadable"
	InDanger    Kind = "in-danger"
	Unreachable Kind = "unreachable"

	UnreferencedObjects  Kind = "unreferenced-objects"
	ConflictingWriteOnce Kind = "conflicting-write-once"
	ErasingWriteOnce     Kind = "erasing-write-once"
	ReplacedWriteOnce    Kind = "replaced-write-once"

	UnreferencedWriteOnce Kind = "unreferenced-write-once"
)

// Check is what that check knows. It names only some objects of each kind, at least 100, as BUCKET/KEY.
type Check struct {
	Unreadable   []string `json:"unreadable"`
	InDanger     []string `json:"in_danger"`
	Unreachable  []string `json:"unreachable"`        // for want of nodes that do not answer, and may still have their disks
	Unreferenced []string `json:"unreferenced"`       // on the nodes but not in the catalog, and so to be erased
	WriteOnce    []string `json:"erasing_write_once"` // of which some stripe is to be erased
	Passes       []Pass   `json:"passes"`
}

// Pass is how far one site has come, as of the last minute.
type Pass struct {
	Site     string `json:"site"`
	Checked  int64  `json:"checked"`                    // objects, in the pass under way
	Finished int64  `json:"last_finished_ms,omitempty"` // the pass before, in Unix milliseconds
}

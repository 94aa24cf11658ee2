package stripe

// Written is what a write has left on the nodes.
type Written struct {
	// Extents hold its bytes. After an error there is one of them if the write may be whole all the same, and otherwise none.
	Extents []Extent
	// Stray says that the nodes may have one more whole copy, in an unknown stripe. No release can name that.
	Stray bool
}

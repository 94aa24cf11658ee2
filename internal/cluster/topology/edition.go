package topology

import (
	"cmp"
	"fmt"
	"slices"
)

// Version counts a cluster's editions, from 1.
type Version uint64

// EditionID orders editions. The zero value is before them all.
type EditionID struct {
	Version Version
	Made    int64 // Unix nanoseconds
}

// After says that a replaces b. Two editions get one version only if the second was made without sight of the cluster
// map. The first then wins, as it would have there.
func (a EditionID) After(b EditionID) bool {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(b.Made, a.Made)) > 0
}

// Edition is the text of a cluster file that has been applied. It never changes.
type Edition struct {
	EditionID
	Text      string
	Signature []byte // of Signed, by the cluster's authority
}

// Signed gives the bytes that the signature is of.
func (e Edition) Signed() []byte {
	return fmt.Appendf(nil, "regrow topology %d %d\n%s", e.Version, e.Made, e.Text)
}

// Same compares all of two editions, so it tells one from a forgery of it.
func (e Edition) Same(o Edition) bool {
	return e.EditionID == o.EditionID && e.Text == o.Text && slices.Equal(e.Signature, o.Signature)
}

// Parse does not check the signature.
func (e Edition) Parse() (*Cluster, error) {
	c, err := Parse(fmt.Sprint("topology version ", e.Version), []byte(e.Text))
	if err == nil {
		c.Edition = e
	}
	return c, err
}

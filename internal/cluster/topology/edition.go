package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/release"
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

	Format release.Format `cbor:",omitzero"`
	// A removed name must never return, since its certificate would work again. Here they are signed, and outlast
	// any operator's folder and the cluster map.
	Removed []string `cbor:",omitempty"`
}

// Next is the edition, still to be dated and signed, that follows e with this cluster file. A new cluster begins at the newest format.
func (e Edition) Next(text string) Edition {
	next := Edition{EditionID: EditionID{Version: e.Version + 1}, Text: text, Format: e.ClusterFormat(), Removed: e.RemovedNames()}
	if e.Version == 0 {
		next.Format = release.Supported.Newest
	}
	return next
}

// An edition that 0.1.0 or 0.1.1 signed cannot be rewritten without the authority's key. So it is passed on as it is, and
// read through these four methods. It has no Format, and lists the removed names in a last comment of its text.
const removedComment = "\n# regrow has removed: "

// ClusterFormat is the format that the cluster is at.
func (e Edition) ClusterFormat() release.Format { return max(e.Format, release.FirstFormat) }

// File is the cluster file as its author wrote it.
func (e Edition) File() string {
	file, _ := e.contents()
	return file
}

// RemovedNames gives the names that earlier editions had.
func (e Edition) RemovedNames() []string {
	_, removed := e.contents()
	return removed
}

// Signed gives the bytes that the signature is of.
func (e Edition) Signed() []byte {
	if e.Format == 0 {
		return fmt.Appendf(nil, "regrow topology %d %d\n%s", e.Version, e.Made, e.Text)
	}
	return fmt.Appendf(nil, "regrow topology %d %d format %d removed %+q\n%s", e.Version, e.Made, e.Format, e.Removed, e.Text)
}

func (e Edition) contents() (file string, removed []string) {
	if e.Format != 0 {
		return e.Text, slices.Clone(e.Removed)
	}
	at := strings.LastIndex(e.Text, removedComment)
	if at < 0 || strings.Contains(strings.TrimSpace(e.Text[at+len(removedComment):]), "\n") {
		return e.Text, nil
	}
	return e.Text[:at], strings.Fields(e.Text[at+len(removedComment):])
}

// IfAfter gives the edition if it is later than id, and otherwise an empty one.
func (e Edition) IfAfter(id EditionID) *Edition {
	if e.After(id) {
		return &e
	}
	return new(Edition)
}

// Same compares all of two editions, so it tells one from a forgery of it.
func (e Edition) Same(o Edition) bool {
	same := e.EditionID == o.EditionID && e.Text == o.Text && e.Format == o.Format
	return same && slices.Equal(e.Removed, o.Removed) && slices.Equal(e.Signature, o.Signature)
}

// Parse does not check the signature.
func (e Edition) Parse() (*Cluster, error) {
	c, err := parseSigned(fmt.Sprint("topology version ", e.Version), []byte(e.Text))
	if err == nil {
		c.Edition = e
	}
	return c, err
}

// CheckFormat is nil if this program's processes may run the topology. They may run one of 0.1 at any format, since they then have
// no catalog to serve, and `regrow migrate` needs them to move it.
func (c *Cluster) CheckFormat() error {
	if !c.OnLedgers() {
		return nil
	}
	return release.CheckCluster(c.Edition.ClusterFormat())
}

// Formats are those at which this program works while it runs the edition.
func (e Edition) Formats() release.Formats { return release.Supported.From(e.ClusterFormat()) }

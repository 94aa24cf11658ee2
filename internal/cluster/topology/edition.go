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
}

// A removed name must never return, since its certificate would work again. So an edition ends with a comment that lists
// them, where they are signed, and outlast any operator's folder and the cluster map.
const removedMark = "\n# regrow has removed: "

func cutRemoved(text string) (authored string, names []string) {
	at := strings.LastIndex(text, removedMark)
	if at < 0 || strings.Contains(strings.TrimSpace(text[at+len(removedMark):]), "\n") {
		return text, nil
	}
	return text[:at], strings.Fields(text[at+len(removedMark):])
}

// Authored is a cluster file without that comment.
func Authored(text string) string {
	authored, _ := cutRemoved(text)
	return authored
}

// WithRemoved is a cluster file whose comment has these names and no others.
func WithRemoved(text string, names []string) string {
	if len(names) == 0 {
		return Authored(text)
	}
	return Authored(text) + removedMark + strings.Join(names, " ") + "\n"
}

// Removed gives the names that earlier editions had.
func (e Edition) Removed() []string {
	_, names := cutRemoved(e.Text)
	return names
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
	c, err := parseSigned(fmt.Sprint("topology version ", e.Version), []byte(e.Text))
	if err == nil {
		c.Edition = e
	}
	return c, err
}

// Formats are those at which this program works while it runs the edition.
func (e *Edition) Formats() release.Formats { return release.Supported.From(release.FirstFormat) }

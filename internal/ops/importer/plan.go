package importer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// imported is what the version's copy will say of it.
func (v version) imported(source uint64) catalog.Imported {
	return catalog.Imported{Date: v.LastModified.UnixMilli(), Mark: v.mark(), Source: source}
}

func (v version) mark() uint64 {
	return hashOf(cmp.Or(v.VersionId, catalog.NullVersion), v.ETag, v.LastModified.UnixMilli())
}

func (s *Source) mark() uint64 { return hashOf(strings.ToLower(s.URL.Host), s.Bucket) }

// hashOf is never zero.
func hashOf(facts ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendln(nil, facts...))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

var (
	errNewerHere = errors.New("a client has changed it here since its last change at the source")
	errConflict  = errors.New("it was written here, and changed at the source after that; to take the source's, erase it here with all its versions")
	errElsewhere = errors.New("it was imported from another bucket or URL; give that --from if it is the same server, or else another --to")
	errWentBack  = errors.New("the version that was imported is gone from the source, and an older one is current there; to take that, erase it here with all its versions")
)

// missing gives those of a key's versions at the source that are still to be copied. here is its newest in the archive, if any,
// and from is the source's mark.
//
// Versions are copied oldest first, so the newest one here says how far that has come. Nothing goes on top of what a client has written.
func missing(source []version, from uint64, here *catalog.Object) ([]version, error) {
	if here == nil {
		return source, nil
	}
	last := here.Headers.Imported
	if last.Mark == 0 && source[len(source)-1].LastModified.After(here.Modified) {
		return nil, errConflict
	} else if last.Mark == 0 {
		return nil, errNewerHere
	}
	if i := slices.IndexFunc(source, func(v version) bool { return v.mark() == last.Mark }); i >= 0 {
		return source[i+1:], nil
	} else if last.Source != from {
		return nil, errElsewhere
	}
	// It has been overwritten or erased there. Some servers give only whole seconds, so its successor may have its date.
	if i := slices.IndexFunc(source, func(v version) bool { return v.LastModified.UnixMilli() >= last.Date }); i >= 0 {
		return source[i:], nil
	}
	return nil, errWentBack
}

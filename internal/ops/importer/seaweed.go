package importer

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"
)

// SeaweedFS 4.18 fills a page of versions in the order of its directories, sorts it, and begins the next after the greatest key. So it
// skips keys that sort earlier than they lie. There are two kinds:
//
//   - Those beside a folder, as a.b/1 is beside a/1. A listing of one folder at a time skips none of these.
//   - A key that others extend with a dot or a lower byte, as img.aux does img. Its versions lie in the directory img.versions, after theirs.
//     It is skipped only if the page's last key extends it, and is then asked for by itself.
//
// A page that is not truncated is right. See journal/import.md.

const errUnlisted keyError = "SeaweedFS cannot list all its versions, since too many other keys begin with it; copy it by hand"

func namesSeaweedFS(h http.Header) bool { return strings.HasPrefix(h.Get("Server"), "SeaweedFS") }

// isSeaweedFS also knows it behind a proxy, by its version ids. To take another server for it only costs requests.
func isSeaweedFS(h http.Header, entries []version) bool {
	return namesSeaweedFS(h) || h.Get("Server") != "regrow" && slices.ContainsFunc(entries, func(v version) bool {
		id, err := hex.DecodeString(v.VersionId)
		return err == nil && len(id) == 16
	})
}

// stemsOf gives the keys that a page of one folder may have skipped, if it ends with last.
func stemsOf(prefix, last string) (stems []string) {
	for i := max(len(prefix), 1); i < len(last); i++ {
		if last[i] <= '.' && last[i-1] != '/' {
			stems = append(stems, last[:i])
		}
	}
	return stems
}

// versionsOfStem gives one that is only unlisted if the source has more than it can show.
func (s *Source) versionsOfStem(ctx context.Context, key string) ([]version, error) {
	page, err := s.listVersions(ctx, key, folderEnd, place{})
	if err != nil {
		return nil, err
	}
	if passedIt := page.next.key >= key+"0"; page.truncated && !passedIt { // which follows the dot and the slash
		if hidden, err := s.has(ctx, key+".versions"); hidden || err != nil {
			return []version{{Key: key, unlisted: true}}, err
		}
	}
	return slices.DeleteFunc(page.entries, func(v version) bool { return v.Key != key }), nil
}

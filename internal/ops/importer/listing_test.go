package importer

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// history reads versions that are written as "ID@SECOND". An id that begins with m is a delete marker's.
func history(key, text string) (all []version) {
	for word := range strings.FieldsSeq(text) {
		id, at, _ := strings.Cut(word, "@")
		second, _ := strconv.ParseInt(at, 10, 64)
		all = append(all, version{isMarker: id[0] == 'm', Key: key, VersionId: id, LastModified: time.Unix(second, 0)})
	}
	return all
}

func ids(versions []version) string {
	var all []string
	for _, v := range versions {
		all = append(all, v.VersionId)
	}
	return strings.Join(all, " ")
}

func TestVersionsComeOldestFirstWhereverPagesEnd(t *testing.T) {
	for _, markersApart := range []bool{false, true} {
		listed := slices.Concat(history("a b+", "m5@9 v4@7 m3@6 v2@3 v1@4"), history("b", "v1@1"), history("c", "m2@1 v1@1"))
		listed[0].IsLatest, listed[5].IsLatest, listed[6].IsLatest = true, true, true
		if !markersApart {
			listed[2].LastModified = listed[1].LastModified // which only their order tells apart
		}
		for size := 1; size <= len(listed); size++ {
			kind := map[bool]string{false: "Version", true: "DeleteMarker"}
			s := sourceOf(func(r *http.Request, _ *http.Response) string {
				q := r.URL.Query()
				from := 1 + slices.IndexFunc(listed, func(v version) bool { return v.Key == q.Get("key-marker") && v.VersionId == q.Get("version-id-marker") })
				entries := slices.Clone(listed[from:min(from+size, len(listed))])
				for i := range entries {
					entries[i].Key = url.QueryEscape(entries[i].Key)
				}
				last := entries[len(entries)-1]
				if markersApart {
					slices.SortStableFunc(entries, func(a, b version) int { return strings.Compare(kind[b.isMarker], kind[a.isMarker]) })
				}
				page := fmt.Sprintf("<EncodingType>url</EncodingType><IsTruncated>%v</IsTruncated><NextKeyMarker>%s</NextKeyMarker>"+
					"<NextVersionIdMarker>%s</NextVersionIdMarker>", from+size < len(listed), last.Key, last.VersionId)
				for _, v := range entries {
					page += fmt.Sprintf("<%s><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%v</IsLatest><LastModified>%s</LastModified></%[1]s>",
						kind[v.isMarker], v.Key, v.VersionId, v.IsLatest, v.LastModified.UTC().Format(time.RFC3339))
				}
				return "<ListVersionsResult>" + page + "</ListVersionsResult>"
			})
			s.versioned = true
			var got []string
			err := s.eachKey(t.Context(), "", func(versions []version) error {
				got = append(got, versions[0].Key+": "+ids(versions))
				return nil
			})
			if slices.Sort(got); err != nil || !slices.Equal(got, []string{"a b+: v1 v2 m3 v4 m5", "b: v1", "c: v1 m2"}) {
				t.Errorf("pages of %d, markers apart %v: %q, %v", size, markersApart, got, err)
			}
		}
	}
}

package importer

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// history reads versions that are written as "ID@SECOND". An id that begins with m is a delete marker's.
func history(key, text string) (all []version) {
	for word := range strings.FieldsSeq(text) {
		id, at, _ := strings.Cut(word, "@")
		second, _ := strconv.ParseInt(at, 10, 64)
		kind := map[bool]string{false: "Version", true: "DeleteMarker"}[id[0] == 'm']
		all = append(all, version{XMLName: xml.Name{Local: kind}, Key: key, VersionId: id, LastModified: time.Unix(second, 0)})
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
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				q := r.URL.Query()
				if !q.Has("versions") {
					fmt.Fprint(w, "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
					return
				}
				from := 1 + slices.IndexFunc(listed, func(v version) bool { return v.Key == q.Get("key-marker") && v.VersionId == q.Get("version-id-marker") })
				entries := slices.Clone(listed[from:min(from+size, len(listed))])
				for i := range entries {
					entries[i].Key = url.QueryEscape(entries[i].Key)
				}
				last := entries[len(entries)-1]
				if markersApart {
					slices.SortStableFunc(entries, func(a, b version) int { return strings.Compare(b.XMLName.Local, a.XMLName.Local) })
				}
				xml.NewEncoder(w).Encode(sourcePage{
					XMLName: xml.Name{Local: "ListVersionsResult"}, IsTruncated: from+size < len(listed), EncodingType: "url",
					NextKeyMarker: last.Key, NextVersionIdMarker: last.VersionId, Entries: entries,
				})
			}))
			address, _ := url.Parse(server.URL)
			s := &Source{URL: address, Bucket: "old", Region: "here", Key: aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}}
			if err := s.Open(t.Context()); err != nil {
				t.Fatal(err)
			}
			var got []string
			err := s.eachKey(t.Context(), "", func(versions []version) error {
				got = append(got, versions[0].Key+": "+ids(versions))
				return nil
			})
			if slices.Sort(got); err != nil || !slices.Equal(got, []string{"a b+: v1 v2 m3 v4 m5", "b: v1", "c: v1 m2"}) {
				t.Errorf("pages of %d, markers apart %v: %q, %v", size, markersApart, got, err)
			}
			server.Close()
		}
	}
}

func TestOnlyWhatFollowsTheLastImportIsMissing(t *testing.T) {
	source := history("k", "v1@10 m2@20 v3@20")
	copyOf := func(text string) *catalog.Object {
		return &catalog.Object{Modified: time.Unix(99, 0), Headers: catalog.Headers{Imported: history("k", text)[0].imported(1)}}
	}
	for name, c := range map[string]struct {
		here *catalog.Object
		want string
		err  error
	}{
		"new":                        {nil, "v1 m2 v3", nil},
		"broken off":                 {copyOf("m2@20"), "v3", nil},
		"done":                       {copyOf("v3@20"), "", nil},
		"erased there, and followed": {copyOf("v9@15"), "m2 v3", nil},
		"erased there":               {copyOf("v9@30"), "", errWentBack},
		"of another source":          {&catalog.Object{Headers: catalog.Headers{Imported: history("k", "v9@15")[0].imported(2)}}, "", errElsewhere},
		"by another URL":             {&catalog.Object{Headers: catalog.Headers{Imported: source[0].imported(2)}}, "m2 v3", nil},
		"written here since":         {&catalog.Object{Modified: time.Unix(21, 0)}, "", errNewerHere},
		"written here before":        {&catalog.Object{Modified: time.Unix(19, 0)}, "", errConflict},
	} {
		if got, err := missing(source, 1, c.here); ids(got) != c.want || err != c.err {
			t.Errorf("%s: got %q, %v", name, ids(got), err)
		}
	}
}

package importer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// seaweed lists two versions of each key as SeaweedFS 4.18 does, in pages of a size.
func seaweed(keys []string, size int) server {
	type entry struct{ key, id string } // a folder has no id
	keys = slices.SortedFunc(slices.Values(keys), func(a, b string) int {
		return slices.Compare(strings.Split(a+".versions", "/"), strings.Split(b+".versions", "/"))
	})
	return func(r *http.Request, answer *http.Response) string {
		answer.Header.Set("Server", "SeaweedFS 30GB 4.18")
		if r.Method == http.MethodHead {
			if !slices.Contains(keys, strings.TrimSuffix(strings.TrimPrefix(r.URL.Path, "/old/"), ".versions")) {
				answer.StatusCode = http.StatusNotFound
			}
			return ""
		}
		q := r.URL.Query()
		var page []entry
		var versions int
		for _, key := range keys {
			rest, within := strings.CutPrefix(key, q.Get("prefix"))
			folder, _, inFolder := strings.Cut(rest, "/")
			folder = q.Get("prefix") + folder + "/"
			for _, id := range []string{"v1", "v2"} {
				switch {
				case !within || versions > size:
				case inFolder && q.Has("delimiter"):
					if folder > q.Get("key-marker") && !slices.Contains(page, entry{key: folder}) {
						page = append(page, entry{key: folder})
					}
				case key > q.Get("key-marker") || key == q.Get("key-marker") && id > q.Get("version-id-marker"):
					page, versions = append(page, entry{key, id}), versions+1
				}
			}
		}
		slices.SortStableFunc(page, func(a, b entry) int { return strings.Compare(a.key, b.key) })
		var text string
		if len(page) > size {
			page = page[:size]
			text = fmt.Sprintf("<IsTruncated>true</IsTruncated><NextKeyMarker>%s</NextKeyMarker><NextVersionIdMarker>%s</NextVersionIdMarker>", page[size-1].key, page[size-1].id)
		}
		for _, e := range page {
			if e.id == "" {
				text += "<CommonPrefixes><Prefix>" + e.key + "</Prefix></CommonPrefixes>"
			} else {
				text += "<Version><Key>" + e.key + "</Key><VersionId>" + e.id + "</VersionId></Version>"
			}
		}
		return "<ListVersionsResult>" + text + "</ListVersionsResult>"
	}
}

func TestEachKeyOfSeaweedFSIsListedWholeOrNamed(t *testing.T) {
	var whole, named int
	for seed := range uint64(150) {
		draw, keys := rand.New(rand.NewPCG(seed, 0)), make(map[string]bool)
		for range 25 {
			key := "a"
			for range draw.IntN(4) {
				key += []string{"/a", "/b", ".a", ".z", "-1", "b"}[draw.IntN(6)]
			}
			keys[key] = true
		}
		s := sourceOf(seaweed(slices.Collect(maps.Keys(keys)), 3+draw.IntN(20)))
		s.versioned = true
		err := s.eachKey(t.Context(), "", func(versions []version) error {
			switch key := versions[0].Key; {
			case !keys[key] || !versions[0].unlisted && ids(versions) != "v2 v1":
				return fmt.Errorf("%s comes twice, or with the versions %q", key, ids(versions))
			case versions[0].unlisted:
				named++
			default:
				whole++
			}
			delete(keys, versions[0].Key)
			return nil
		})
		if err != nil || len(keys) > 0 {
			t.Fatalf("seed %d: %v, and it has skipped %v", seed, err, keys)
		}
	}
	if named == 0 || named > whole/10 { // although these pages are tiny
		t.Errorf("%d keys are whole, and %d only named", whole, named)
	}
}

// SeaweedFS dates a version anew when its lock changes.
func TestSeaweedFSsOrderOfVersionsGoesBeforeTheirDates(t *testing.T) {
	listed := history("k", "v3@3 m2@2 v1@9")
	for i := range listed {
		listed[i].inOrder, listed[i].IsLatest = true, i == 0
	}
	if got := ids(oldestFirst(listed)); got != "v1 m2 v3" {
		t.Errorf("got %s", got)
	}
}

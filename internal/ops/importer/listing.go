package importer

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
)

// version is an object, one of its versions or a delete marker, as the source lists it.
type version struct {
	XMLName      xml.Name
	Key          string
	VersionId    string // empty in a bucket that has never had versioning
	IsLatest     bool
	LastModified time.Time
	ETag         string // without quotes
	Size         int64
}

func (v version) isMarker() bool { return v.XMLName.Local == "DeleteMarker" }

// sourcePage serves for ListObjects, which every server has, and for ListObjectVersions.
type sourcePage struct {
	XMLName                                        xml.Name
	IsTruncated                                    bool
	EncodingType                                   string
	NextMarker, NextKeyMarker, NextVersionIdMarker string
	Entries                                        []version `xml:",any"` // and the page's other elements
}

// decode leaves only the entries, with their keys as they are.
func (p *sourcePage) decode() (err error) {
	if p.XMLName.Local != "ListBucketResult" && p.XMLName.Local != "ListVersionsResult" {
		return fmt.Errorf("the source answered a listing with <%s>", p.XMLName.Local)
	}
	p.Entries = slices.DeleteFunc(p.Entries, func(v version) bool {
		return !slices.Contains([]string{"Contents", "Version", "DeleteMarker"}, v.XMLName.Local)
	})
	names := []*string{&p.NextMarker, &p.NextKeyMarker}
	for i := range p.Entries {
		p.Entries[i].ETag, names = strings.Trim(p.Entries[i].ETag, `"`), append(names, &p.Entries[i].Key)
	}
	for _, name := range names {
		if p.EncodingType == "url" && err == nil {
			*name, err = url.QueryUnescape(*name)
		}
	}
	if n := len(p.Entries); n > 0 {
		p.NextMarker = cmp.Or(p.NextMarker, p.Entries[n-1].Key)
	}
	return err
}

// eachKey gives all versions of one key after another, the oldest first.
func (s *Source) eachKey(ctx context.Context, prefix string, visit func([]version) error) error {
	query := url.Values{"prefix": {prefix}, "encoding-type": {"url"}}
	if s.versioned {
		query.Set("versions", "")
	}
	var unfinished []version // of the key at which the last page ended
	for {
		var page sourcePage
		if err := s.document(ctx, "", query, &page); err != nil {
			return fmt.Errorf("cannot list %s: %w", s.Bucket, err)
		} else if err := page.decode(); err != nil {
			return err
		}
		entries := slices.Concat(unfinished, page.Entries)
		slices.SortStableFunc(entries, func(a, b version) int { return strings.Compare(a.Key, b.Key) })
		for unfinished = nil; len(entries) > 0; {
			n := slices.IndexFunc(entries, func(v version) bool { return v.Key != entries[0].Key })
			if n < 0 {
				n = len(entries)
			}
			// A server may add to the marker, so that it is no key.
			if goesOn := entries[0].Key == page.NextKeyMarker || n == len(entries) && unfinished == nil; page.IsTruncated && s.versioned && goesOn {
				unfinished = entries[:n]
			} else if err := visit(oldestFirst(entries[:n])); err != nil {
				return err
			}
			entries = entries[n:]
		}
		if !page.IsTruncated {
			return nil
		}
		before := query.Encode()
		query.Del("version-id-marker")
		if s.versioned {
			query.Set("key-marker", page.NextKeyMarker)
		} else {
			query.Set("marker", page.NextMarker)
		}
		if page.NextVersionIdMarker != "" {
			query.Set("version-id-marker", page.NextVersionIdMarker)
		}
		if query.Encode() == before || cmp.Or(query.Get("marker"), query.Get("key-marker")) == "" {
			return errors.New("the source's listing does not say where it goes on")
		}
	}
}

// oldestFirst orders one key's entries. S3 lists them newest first, but some servers put the delete markers apart. So each kind keeps its
// order, whatever its dates say, and the two are merged by their dates, or at equal dates as they came.
func oldestFirst(listed []version) (ordered []version) {
	var objects, markers []int
	for i, v := range listed {
		if v.isMarker() {
			markers = append(markers, i)
		} else {
			objects = append(objects, i)
		}
	}
	newer := func(i, j int) bool {
		if a, b := listed[i], listed[j]; a.IsLatest != b.IsLatest {
			return a.IsLatest
		}
		return cmp.Or(listed[i].LastModified.Compare(listed[j].LastModified), j-i) > 0
	}
	for len(objects)+len(markers) > 0 {
		next := &objects
		if len(objects) == 0 || len(markers) > 0 && newer(markers[0], objects[0]) {
			next = &markers
		}
		ordered, *next = append(ordered, listed[(*next)[0]]), (*next)[1:]
	}
	slices.Reverse(ordered)
	return ordered
}

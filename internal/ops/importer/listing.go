package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// version is an object, one of its versions or a delete marker, as the source lists it.
type version struct {
	Key          string
	VersionId    string // empty in a bucket that has never had versioning
	IsLatest     bool
	LastModified time.Time
	ETag         string // without quotes
	Size         int64
	isMarker     bool
	noMD5        bool   // whatever its ETag looks like
	formerMark   uint64 // see recognise
	inOrder      bool   // among its key's others, whatever their dates
	isFolder     bool   // it is no version, but stands for all keys that begin with Key
	unlisted     bool   // it is no version, but stands for those of Key: see versionsOfStem
}

const folderEnd = "/"

// place is where a listing goes on.
type place struct{ key, version string }

// sourcePage is one of ListObjects, which every server has, or of ListObjectVersions.
type sourcePage struct {
	entries   []version // in the source's order
	truncated bool
	next      place
	skipsKeys bool // if it is truncated: see seaweed.go
}

func (s *Source) listObjects(ctx context.Context, prefix, _ string, from place) (page sourcePage, _ error) {
	in := &s3.ListObjectsInput{Bucket: &s.Bucket, Prefix: &prefix, EncodingType: types.EncodingTypeUrl, Marker: orNil(from.key)}
	out, err := s.client.ListObjects(ctx, in, expect("ListBucketResult", nil))
	if err != nil {
		return page, fromSource(err)
	}
	page = sourcePage{truncated: aws.ToBool(out.IsTruncated), next: place{key: aws.ToString(out.NextMarker)}}
	for _, o := range out.Contents {
		page.entries = append(page.entries, version{Key: aws.ToString(o.Key), LastModified: aws.ToTime(o.LastModified), ETag: bareETag(o.ETag), Size: aws.ToInt64(o.Size)})
	}
	err = page.decode(out.EncodingType)
	if n := len(page.entries); n > 0 { // which S3 allows, and no server can encode wrongly
		page.next.key = page.entries[n-1].Key
	}
	return page, err
}

func (s *Source) listVersions(ctx context.Context, prefix, delimiter string, from place) (page sourcePage, _ error) {
	in := &s3.ListObjectVersionsInput{
		Bucket: &s.Bucket, Prefix: &prefix, Delimiter: orNil(delimiter), EncodingType: types.EncodingTypeUrl,
		KeyMarker: orNil(from.key), VersionIdMarker: orNil(from.version),
	}
	var order []element // the SDK parts versions from delete markers, and dates in whole seconds could not put them together again
	out, err := s.client.ListObjectVersions(ctx, in, expect("ListVersionsResult", &order))
	if err != nil {
		return page, fromSource(err)
	}
	page = sourcePage{truncated: aws.ToBool(out.IsTruncated), next: place{aws.ToString(out.NextKeyMarker), aws.ToString(out.NextVersionIdMarker)}}
	for _, e := range order {
		var v types.ObjectVersion
		isMarker := e.XMLName.Local == "DeleteMarker"
		switch {
		case isMarker && len(out.DeleteMarkers) > 0:
			m := out.DeleteMarkers[0]
			v, out.DeleteMarkers = types.ObjectVersion{Key: m.Key, VersionId: m.VersionId, IsLatest: m.IsLatest, LastModified: m.LastModified}, out.DeleteMarkers[1:]
		case e.XMLName.Local == "Version" && len(out.Versions) > 0:
			v, out.Versions = out.Versions[0], out.Versions[1:]
		default:
			continue
		}
		page.entries = append(page.entries, version{
			Key: aws.ToString(v.Key), VersionId: aws.ToString(v.VersionId), IsLatest: aws.ToBool(v.IsLatest),
			LastModified: aws.ToTime(v.LastModified), ETag: bareETag(v.ETag), Size: aws.ToInt64(v.Size), isMarker: isMarker,
			inOrder: namesSeaweedFS(headersOf(out.ResultMetadata)),
		})
	}
	for _, folder := range out.CommonPrefixes {
		page.entries = append(page.entries, version{Key: aws.ToString(folder.Prefix), isFolder: true})
	}
	page.skipsKeys = isSeaweedFS(headersOf(out.ResultMetadata), page.entries)
	return page, page.decode(out.EncodingType)
}

func orNil(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}

// decode leaves the keys as they are at the source. Older releases of Ceph encode those of the entries, and not the next marker.
// So a marker that is the page's greatest key already is left alone.
func (p *sourcePage) decode(encoding types.EncodingType) (err error) {
	if encoding != types.EncodingTypeUrl {
		return nil
	}
	var greatest string
	for i := range p.entries {
		if p.entries[i].Key, err = url.QueryUnescape(p.entries[i].Key); err != nil {
			return err
		}
		greatest = max(greatest, p.entries[i].Key)
	}
	if decoded, err := url.QueryUnescape(p.next.key); err == nil && p.next.key != greatest {
		p.next.key = decoded
	}
	return nil
}

// eachKey gives all versions of one key after another, the oldest first.
func (s *Source) eachKey(ctx context.Context, prefix string, visit func([]version) error) error {
	return s.walk(ctx, prefix, "", visit)
}

// walk is eachKey. With a delimiter it lists each folder by itself.
func (s *Source) walk(ctx context.Context, prefix, delimiter string, visit func([]version) error) error {
	list := s.listObjects
	if s.versioned {
		list = s.listVersions
	}
	var unfinished []version // of the key at which the last page ended
	var stems []string       // of that key, which have been visited
	for at := (place{}); ; {
		page, err := list(ctx, prefix, delimiter, at)
		if err == nil && page.truncated && page.skipsKeys && delimiter == "" && at == (place{}) {
			return s.walk(ctx, prefix, folderEnd, visit)
		}
		entries := slices.DeleteFunc(slices.Concat(unfinished, page.entries), func(v version) bool {
			return !strings.HasPrefix(v.Key, prefix) || slices.Contains(stems, v.Key) && !v.isFolder || v.isFolder && v.Key <= max(prefix, at.key)
		})
		if page.truncated && delimiter != "" {
			visited := stems
			stems = stemsOf(prefix, page.next.key)
			for _, stem := range stems {
				if err == nil && !slices.Contains(visited, stem) {
					var own []version
					own, err = s.versionsOfStem(ctx, stem)
					entries = append(slices.DeleteFunc(entries, func(v version) bool { return v.Key == stem }), own...)
				}
			}
		}
		if err != nil {
			return fmt.Errorf("cannot list %s: %w", s.Bucket, err)
		}
		s.noteRandomETags(entries)
		slices.SortStableFunc(entries, func(a, b version) int { return strings.Compare(a.Key, b.Key) })
		for unfinished = nil; len(entries) > 0; {
			n := slices.IndexFunc(entries, func(v version) bool { return v.Key != entries[0].Key })
			if n < 0 {
				n = len(entries)
			}
			// A server may add to the marker, so that it is no key.
			switch goesOn := entries[0].Key == page.next.key || n == len(entries) && unfinished == nil; {
			case entries[0].isFolder:
				err = s.walk(ctx, entries[0].Key, "", visit)
			case page.truncated && s.versioned && goesOn && !slices.Contains(stems, entries[0].Key):
				unfinished = entries[:n]
			default:
				err = visit(oldestFirst(entries[:n]))
			}
			if err != nil {
				return err
			}
			entries = entries[n:]
		}
		if !page.truncated {
			return nil
		} else if page.next == at || page.next.key == "" {
			return errors.New("the source's listing does not say where it goes on")
		}
		at = page.next
	}
}

// noteRandomETags sets noMD5. With --no-compat, MinIO gives most objects a random UUID for an ETag. One MD5 in 64 has that form too,
// so only a page that has mostly such ETags shows it. The bytes play no part, so damage to them cannot switch their proof off.
func (s *Source) noteRandomETags(page []version) {
	const fewest = 4
	isUUID := func(sum []byte) bool { return sum != nil && sum[6]>>4 == 4 && sum[8]>>6 == 2 }
	distinct := make(map[string]bool) // since equal objects have one MD5
	var uuids int
	for _, v := range page {
		if sum, parts := parseETag(v.ETag); sum != nil && parts == 0 && !distinct[v.ETag] {
			if distinct[v.ETag] = true; isUUID(sum) {
				uuids++
			}
		}
	}
	s.randomETags = s.randomETags || uuids >= fewest && 2*uuids > len(distinct)
	for i, v := range page {
		sum, parts := parseETag(v.ETag)
		page[i].noMD5 = s.ReadTwice || s.randomETags && (parts > 0 || isUUID(sum))
	}
}

// oldestFirst orders one key's entries. S3 lists them newest first, but some servers put the delete markers apart. So each kind keeps its
// order, whatever its dates say, and the two are merged by their dates, or at equal dates as they came.
func oldestFirst(listed []version) (ordered []version) {
	var objects, markers []int
	for i, v := range listed {
		if v.isMarker {
			markers = append(markers, i)
		} else {
			objects = append(objects, i)
		}
	}
	newer := func(i, j int) bool {
		if a, b := listed[i], listed[j]; a.IsLatest != b.IsLatest {
			return a.IsLatest
		} else if a.inOrder {
			return i < j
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

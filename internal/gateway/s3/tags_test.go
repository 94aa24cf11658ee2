package s3

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const copySource, taggingHeader = "X-Amz-Copy-Source", "X-Amz-Tagging"

func tagDocument(pairs ...string) []byte {
	text := []byte("<Tagging><TagSet>")
	for i := 0; i < len(pairs); i += 2 {
		text = fmt.Appendf(text, "<Tag><Key>%s</Key><Value>%s</Value></Tag>", pairs[i], pairs[i+1])
	}
	return append(text, "</TagSet></Tagging>"...)
}

func manyTags(n int) (pairs []string) {
	for i := range n {
		pairs = append(pairs, fmt.Sprintf("%0*d", maxTagKey, i), strings.Repeat("語", maxTagValue))
	}
	return pairs
}

var tagText = regexp.MustCompile(`<Key>(.*?)</Key><Value>(.*?)</Value>`)

// tagged is given a path that ends in ? or &.
func (f *fixture) tagged(path, want string) {
	f.Helper()
	var got []string
	for _, m := range tagText.FindAllStringSubmatch(string(f.want(200, "GET", path+"tagging", nil).body), -1) {
		got = append(got, m[1]+"="+m[2])
	}
	if strings.Join(got, ",") != want {
		f.Errorf("%s has the tags %q, want %s", path, got, want)
	}
}

func TestTagsComeWithEveryWriteAndBelongToOneVersion(t *testing.T) {
	t.Parallel()
	f := startLocked(t)
	first := "/k?versionId=" + f.want(200, "PUT", "/k", []byte("bytes"), taggingHeader, "b=x%2By+z&%C3%A9&a=").Header.Get(versionHeader)
	f.tagged("/k?", "a=,b=x+y z,é=")
	f.want(200, "PUT", "/copy", nil, copySource, bucket+"/k")
	f.tagged("/copy?", "a=,b=x+y z,é=")
	f.want(200, "PUT", "/copy", nil, copySource, bucket+"/k", "X-Amz-Tagging-Directive", "REPLACE", taggingHeader, "c=3")
	f.tagged("/copy?", "c=3")
	f.putInParts("/k", taggingHeader, "d=4")
	f.want(200, "PUT", first+"&tagging", tagDocument("e", "5", "f", "6"))
	f.tagged("/k?", "d=4")
	f.tagged(first+"&", "e=5,f=6")
	if count := f.want(200, "HEAD", first, nil).Header.Get("x-amz-tagging-count"); count != "2" {
		t.Errorf("the count is %q", count)
	}
	f.want(204, "DELETE", "/k?tagging", nil)
	f.tagged("/k?", "")
	f.holds("/k", []byte("part"))
	marker := f.want(204, "DELETE", "/k", nil).Header.Get(versionHeader)
	f.tells("NoSuchKey", "", "PUT", "/k?tagging", tagDocument())
	f.tells("MethodNotAllowed", "", "PUT", "/k?tagging&versionId="+marker, tagDocument())
}

func TestBadTagsAreRefused(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.want(200, "PUT", "/k", nil, taggingHeader, "a=1")
	for _, pairs := range [][]string{
		manyTags(maxObjectTags + 1), {"", "v"}, {"a", "1", "a", "2"}, {"aws:x", ""}, {"a&#10;b", ""}, {"a", "&lt;b&gt;"},
		{strings.Repeat("k", maxTagKey+1), ""}, {"k", strings.Repeat("𠀀", maxTagValue/2+1)},
	} {
		f.tells("InvalidTag", "", "PUT", "/k?tagging", tagDocument(pairs...))
	}
	f.tells("MalformedXML", "TagSet", "PUT", "/k?tagging", []byte("<Tagging/>"))
	f.tells("MalformedXML", "no tag in", "PUT", "/k?tagging", []byte("<Tagging><TagSet><tag/></TagSet></Tagging>"))
	f.tells("InvalidTag", "", "PUT", "/k", nil, taggingHeader, "a=%FF")
	f.tells("InvalidArgument", "URL-encoded", "PUT", "/k", nil, taggingHeader, "a=100%")
	f.tells("InvalidArgument", "REPLACE", "PUT", "/k", nil, copySource, bucket+"/other", taggingHeader, "a=2")
	f.must(f.catalog.SetWriteOnce(t.Context(), bucket))
	f.tells("AccessDenied", "keep the tags", "DELETE", "/k?tagging", nil)
	f.tagged("/k?", "a=1")
}

func TestABucketsTagsEndWithIt(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.want(204, "PUT", "?tagging", tagDocument(manyTags(maxBucketTags)...))
	f.tells("InvalidTag", "", "PUT", "?tagging", tagDocument(manyTags(maxBucketTags+1)...))
	f.want(204, "DELETE", "", nil)
	f.tells("NoSuchBucket", "", "GET", "?tagging", nil)
	f.want(200, "PUT", "", nil)
	f.tells("NoSuchTagSet", "", "GET", "?tagging", nil)
	f.want(204, "DELETE", "", nil)
	f.want(200, "PUT", "", []byte("<CreateBucketConfiguration><Tags><Tag><Key>a</Key><Value>1</Value></Tag></Tags></CreateBucketConfiguration>"))
	f.tagged("?", "a=1")
	f.want(204, "DELETE", "?tagging", nil)
	f.tells("NoSuchTagSet", "", "GET", "?tagging", nil)
}

func TestACopyOntoItsOwnKeyThatChangesOnlyHeadersMovesNoData(t *testing.T) {
	t.Parallel()
	f, data := start(t), random(3<<20)
	f.want(200, "PUT", "/k", data, taggingHeader, "a=1")
	before, err := f.catalog.Lookup(t.Context(), bucket, "k")
	f.must(err)
	replace := []string{copySource, bucket + "/k", "X-Amz-Metadata-Directive", "REPLACE", "Cache-Control", "no-store"}
	f.want(200, "PUT", "/k", nil, replace...)
	f.tagged("/k?", "a=1")
	f.want(200, "PUT", "/k", nil, copySource, bucket+"/k", "X-Amz-Tagging-Directive", "REPLACE", taggingHeader, "b=2")
	f.tagged("/k?", "b=2")
	f.holds("/k", data)
	after, err := f.catalog.Lookup(t.Context(), bucket, "k")
	f.must(err)
	if writes := f.archive.writes.Load(); writes != 1 || after.Headers.CacheControl != "no-store" || !after.Modified.After(before.Modified) {
		t.Errorf("after %d writes the key has %+v", writes, after)
	}
	if dead, err := f.catalog.Settle(t.Context(), []stripe.ID{before.Extents[0].Stripe}, time.Now().Add(time.Hour)); err != nil || len(dead) > 0 {
		t.Errorf("%v are dead: %v", dead, err)
	}
	f.want(200, "PUT", "/k", nil, replace...) // which changes nothing, and so asks for the bytes to be written anew
	if writes := f.archive.writes.Load(); writes != 2 {
		t.Errorf("%d writes", writes)
	}
}

package s3

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// S3's limits. Lengths are in UTF-16 code units.
const (
	maxObjectTags, maxBucketTags = 10, 50
	maxTagKey, maxTagValue       = 128, 256
)

// tagging is S3's document.
type tagging struct {
	TagSet *tagSet
}

type tagSet struct {
	Tag []tag
}

type tag struct {
	Key, Value string
}

func invalidTag(format string, args ...any) error {
	return refusal(http.StatusBadRequest, "InvalidTag", format, args...)
}

func checkTagText(what, text string, most int) error {
	allowed := func(r rune) bool {
		return unicode.In(r, unicode.L, unicode.M, unicode.N, unicode.Z) || strings.ContainsRune("+-=._:/@", r)
	}
	switch {
	case len(text) > utf8.UTFMax*most || len(utf16.Encode([]rune(text))) > most:
		return invalidTag("A tag's %s may have %d characters at most.", what, most)
	case strings.ContainsFunc(text, func(r rune) bool { return !allowed(r) }):
		return invalidTag("The tag's %s %q may have only letters, numbers, spaces and + - = . _ : / @, in UTF-8.", what, text)
	}
	return nil
}

// check gives the tags as the catalog keeps them.
func (set tagSet) check(most int) (tags catalog.Tags, _ error) {
	if len(set.Tag) > most {
		return nil, invalidTag("There may be %d tags at most, and not %d.", most, len(set.Tag))
	}
	for _, t := range set.Tag {
		if err := cmp.Or(checkTagText("key", t.Key, maxTagKey), checkTagText("value", t.Value, maxTagValue)); err != nil {
			return nil, err
		}
		at, repeated := slices.BinarySearchFunc(tags, t.Key, func(t catalog.Tag, key string) int { return strings.Compare(t.Key, key) })
		switch {
		case t.Key == "":
			return nil, invalidTag("A tag's key must not be empty.")
		case strings.HasPrefix(t.Key, "aws:"):
			return nil, invalidTag("Keys that begin with aws: are reserved.")
		case repeated:
			return nil, invalidTag("Two tags have the key %q.", t.Key)
		}
		tags = slices.Insert(tags, at, catalog.Tag{Key: t.Key, Value: t.Value})
	}
	return tags, nil
}

// headerTags reads x-amz-tagging, which has the form of a URL's query.
func (r *request) headerTags() (catalog.Tags, error) {
	values, err := url.ParseQuery(r.header("X-Amz-Tagging"))
	if err != nil {
		return nil, invalidArgument("x-amz-tagging must be URL-encoded, as in a=1&b=2: %v.", err)
	}
	var set tagSet
	for key, all := range values {
		for _, value := range all {
			set.Tag = append(set.Tag, tag{Key: key, Value: value})
		}
	}
	return set.check(maxObjectTags)
}

func (s *server) readTags(r *request, most int) (catalog.Tags, error) {
	var document tagging
	if err := s.readConfiguration(r, "Tagging", &document); err != nil {
		return nil, err
	} else if document.TagSet == nil {
		return nil, malformed("Tagging must have a TagSet.")
	}
	return document.TagSet.check(most)
}

func (r *request) writeTags(tags catalog.Tags) error {
	set := new(tagSet)
	for _, t := range tags {
		set.Tag = append(set.Tag, tag{Key: t.Key, Value: t.Value})
	}
	return r.writeXML("Tagging", tagging{TagSet: set})
}

func (s *server) getTagging(r *request) error {
	o, err := s.lookup(r)
	if err != nil {
		return err
	}
	r.set(versionHeader, o.VersionID)
	return r.writeTags(o.Tags)
}

func (s *server) putTagging(r *request) error {
	tags, err := s.readTags(r, maxObjectTags)
	if err != nil {
		return err
	}
	return s.setTags(r, tags)
}

func (s *server) deleteTagging(r *request) error {
	if err := s.setTags(r, nil); err != nil {
		return err
	}
	return r.noContent()
}

func (s *server) setTags(r *request, tags catalog.Tags) error {
	return s.amend(r, tags.Bytes(), func(n catalog.Name) (*catalog.Object, error) { return s.Catalog.SetTags(r.commit, n, tags) })
}

// amend changes the record of the version that a request names, by about so many bytes.
func (s *server) amend(r *request, bytes int, change func(catalog.Name) (*catalog.Object, error)) error {
	if err := s.rationBytes(r, len(r.key)+bytes); err != nil {
		return err
	}
	step, err := r.importStep()
	if err != nil {
		return err
	}
	r.commit = catalog.AsImport(r.commit, step)
	o, err := change(r.named().inCatalog())
	if err != nil {
		return r.missing(err)
	}
	r.set(versionHeader, o.VersionID)
	return nil
}

func (s *server) getBucketTagging(r *request) error {
	tags, err := s.Catalog.BucketTags(r.ctx, r.bucket)
	if err != nil {
		return err
	} else if len(tags) == 0 {
		return refusal(http.StatusNotFound, "NoSuchTagSet", "The bucket has no tags.")
	}
	return r.writeTags(tags)
}

func (s *server) putBucketTagging(r *request) error {
	tags, err := s.readTags(r, maxBucketTags)
	if err != nil {
		return err
	}
	return s.setBucketTags(r, tags)
}

func (s *server) deleteBucketTagging(r *request) error { return s.setBucketTags(r, nil) }

func (s *server) setBucketTags(r *request, tags catalog.Tags) error {
	if !r.ownsBucket() {
		return errNotOwner
	} else if err := s.rationBytes(r, tags.Bytes()); err != nil {
		return err
	} else if err := s.Catalog.SetBucketTags(r.commit, r.bucket, tags); err != nil {
		return err
	}
	return r.noContent()
}

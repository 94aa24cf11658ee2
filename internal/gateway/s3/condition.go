package s3

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// preconditions are a read's conditional headers.
type preconditions struct {
	prefix                                           string // of their names, if they are about a copy's source
	match, noneMatch, modifiedSince, unmodifiedSince string
}

func (r *request) preconditions(prefix string) preconditions {
	return preconditions{
		prefix:          prefix,
		match:           r.header(prefix + "If-Match"),
		noneMatch:       r.header(prefix + "If-None-Match"),
		modifiedSince:   r.header(prefix + "If-Modified-Since"),
		unmodifiedSince: r.header(prefix + "If-Unmodified-Since"),
	}
}

// check follows RFC 9110, section 13.2.2: a tag overrides its date, and a date that does not parse is ignored.
// version is the id by which o was asked for, if any.
func (p preconditions) check(o *catalog.Object, version string) error {
	changedSince, byID := o.ChangedSince, writtenVersion(version) != ""
	if byID { // which has never named another
		changedSince = o.Date().Truncate(time.Second).After
	}
	if p.match != "" {
		if !listsTag(p.match, o.ETag()) {
			return p.unmet("If-Match")
		}
	} else if since, ok := parseDate(p.unmodifiedSince); ok && changedSince(since) {
		return p.unmet("If-Unmodified-Since")
	}
	if p.noneMatch != "" {
		if listsTag(strings.ReplaceAll(p.noneMatch, "W/", ""), o.ETag()) {
			return p.unchanged("If-None-Match")
		}
	} else if since, ok := parseDate(p.modifiedSince); ok && !changedSince(since) && (byID || !o.SharesDate(since)) {
		return p.unchanged("If-Modified-Since")
	}
	return nil
}

func (p preconditions) unmet(name string) error {
	return s3err.GetPreconditionFailedErr(s3err.Condition(p.prefix + name))
}

// unchanged answers a client that has the object already. For a copy that is a failure.
func (p preconditions) unchanged(name string) error {
	if p.prefix != "" {
		return p.unmet(name)
	}
	return errNotModified
}

func parseDate(text string) (time.Time, bool) {
	if text == "" {
		return time.Time{}, false
	}
	t, err := http.ParseTime(text)
	if err != nil { // Java writes a day without its zero
		t, err = time.Parse("Mon, 2 Jan 2006 15:04:05 GMT", text)
	}
	return t, err == nil
}

func listsTag(list, etag string) bool {
	for tag := range strings.SplitSeq(list, ",") {
		tag = unquoted(tag)
		if tag == "*" || tag == etag {
			return true
		}
	}
	return false
}

func unquoted(etag string) string { return strings.Trim(etag, `" `) }

// condition reads the conditional headers of a write or a delete, which the catalog checks as it commits.
func (s *server) condition(r *request) (_ catalog.Condition, err error) {
	p := r.preconditions("")
	c := catalog.Condition{IfMatch: unquoted(p.match), AddOnly: !r.may(write, r.key)}
	c.Basis = catalog.Basis{Newest: r.header(catalog.NewestHeader), Kept: r.header(catalog.KeptHeader)}
	if tag := unquoted(strings.TrimPrefix(p.noneMatch, "W/")); tag == "*" {
		c.IfAbsent = true
	} else {
		c.IfNot = tag
	}
	switch {
	case (p.match != "" || c.IfNot != "") && !r.mayRead(objectName{r.bucket, r.key, ""}): // or it could try ETags until one fits
		return c, errAccessDenied
	case p.modifiedSince != "" || p.unmodifiedSince != "":
		return c, notImplemented("changes on condition of a date")
	case strings.Contains(p.match+p.noneMatch, ","):
		return c, notImplemented("changes on condition of a list of tags")
	case r.hasHeader("If-Match") && c.IfMatch == "":
		return c, errNoMatch // no object has an empty tag
	}
	c.Import, err = r.importStep()
	return c, err
}

// importStep is zero unless the request is an import's.
func (r *request) importStep() (none catalog.Import, _ error) {
	if !r.hasHeader(catalog.ImportHeader) {
		return none, nil
	} else if r.caller != rootKey || r.permits != nil { // or any writer could backdate an object
		return none, errAccessDenied
	}
	return catalog.ParseImport(r.header(catalog.ImportHeader))
}

// longestTag is more than any ETag has.
const longestTag = 64

// keptCondition gives what an upload's record must keep of a condition at its start. minio-go does not repeat it at the completion.
func (s *server) keptCondition(c catalog.Condition) (catalog.TagCondition, error) {
	kept := catalog.TagCondition{Absent: c.IfAbsent, Not: c.IfNot[:min(len(c.IfNot), longestTag)], Match: c.IfMatch}
	if c.Basis != (catalog.Basis{}) {
		return kept, notImplemented("conditions on versions at the start of an upload")
	}
	return kept, nil
}

// withKept gives the condition that holds if both a completion's own and its upload's do.
func withKept(c catalog.Condition, kept catalog.TagCondition) (catalog.Condition, error) {
	c.IfAbsent, c.IfNot = c.IfAbsent || kept.Absent, cmp.Or(c.IfNot, kept.Not)
	switch {
	case kept.Not != "" && kept.Not != c.IfNot:
		return c, notImplemented("changes on condition of a list of tags")
	case c.IfMatch == "" || c.IfMatch == "*":
		c.IfMatch = cmp.Or(kept.Match, c.IfMatch)
	case kept.Match != "" && !listsTag(kept.Match, c.IfMatch):
		return c, errNoMatch
	}
	return c, nil
}

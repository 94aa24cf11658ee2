package importer

import (
	"cmp"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

func sourceOf(s server) *Source {
	source := &Source{URL: &url.URL{Scheme: "http", Host: "source.invalid"}, Bucket: "old", Region: "here", Transport: s,
		Key: aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}}
	source.connect()
	return source
}

// lockedSource has all that can be asked for, but gives another answer to one question, so many times.
func lockedSource(question string, times, status int, body string) *Source {
	return sourceOf(func(r *http.Request, answer *http.Response) string {
		if r.URL.Query().Has(question) && times > 0 {
			times, answer.StatusCode = times-1, status
			return body
		}
		for name, document := range map[string]string{
			"versioning":  "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>",
			"object-lock": "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>",
			"tagging":     "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>",
			"retention":   "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>2134-01-01T00:00:00Z</RetainUntilDate></Retention>",
			"legal-hold":  "<ObjectLockLegalHold><Status>ON</Status></ObjectLockLegalHold>",
		} {
			if r.URL.Query().Has(name) {
				return document
			}
		}
		return ""
	})
}

func refusal(code string) string { return "<Error><Code>" + code + "</Code></Error>" }

// findsAll says whether a source is seen to have versions, locks, tags, a retention and a hold.
func findsAll(t *testing.T, s *Source) (bool, error) {
	if err := s.Open(t.Context()); err != nil {
		return false, err
	}
	p, err := s.properties(t.Context(), version{Key: "k", VersionId: "v"}, true, time.Now())
	return s.versioned && len(p.tags) == 1 && p.lock.Mode != "" && p.lock.Hold != "", err
}

func TestNoOddAnswerPassesForNone(t *testing.T) {
	for _, question := range []string{"versioning", "object-lock", "tagging", "retention", "legal-hold"} {
		for _, odd := range []struct {
			status int
			body   string
			passes bool
		}{
			{400, refusal("RequestTimeout"), true}, {408, "", true}, {429, "", true}, {503, refusal("SlowDown"), true},
			{200, "", true}, {200, refusal("InternalError"), true}, {200, "<html></html>", true}, {200, "<Tagging><TagSet>", true},
			{204, "", true}, {307, "", false}, {400, refusal("InvalidRequest"), false}, {404, "", false}, {404, refusal("NoSuchKey"), false},
			{403, refusal("NoSuchObjectLockConfiguration"), false},
		} {
			synctest.Test(t, func(t *testing.T) {
				if _, err := findsAll(t, lockedSource(question, tries, odd.status, odd.body)); err == nil {
					t.Errorf("%s: %+v is no failure", question, odd)
				}
				if all, err := findsAll(t, lockedSource(question, 1, odd.status, odd.body)); odd.passes && (!all || err != nil) {
					t.Errorf("%s: after %+v it is not asked again: %v", question, odd, err)
				}
			})
		}
	}
}

func TestOnlyKnownAnswersMeanNone(t *testing.T) {
	for _, c := range []struct {
		question string
		status   int
		body     string
		isNone   bool
	}{
		{"versioning", 200, "<VersioningConfiguration/>", true},
		{"versioning", 501, refusal(notImplemented), true},
		{"object-lock", 404, refusal("ObjectLockConfigurationNotFoundError"), true},
		{"tagging", 404, refusal("NoSuchTagSet"), true},
		{"retention", 400, refusal("NoSuchObjectLockConfiguration"), true},
		{"retention", 200, "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>1999-01-01T00:00:00Z</RetainUntilDate></Retention>", true},
		{"legal-hold", 404, refusal("NoSuchObjectLegalHold"), true},
		{"tagging", 501, refusal(notImplemented), false}, // of a version that is known to have some
		{"legal-hold", 501, refusal(notImplemented), false},
		{"legal-hold", 200, "<LegalHold><Status>Enabled</Status></LegalHold>", false},
		{"retention", 200, "<Retention><Mode>COMPLIANCE</Mode></Retention>", false},
	} {
		if all, err := findsAll(t, lockedSource(c.question, tries, c.status, c.body)); all || (err == nil) != c.isNone {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestARetentionEndsByTheClustersTimeAndNotByThisMachines(t *testing.T) {
	s := lockedSource("retention", 1, 200, "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>1999-01-01T00:00:00Z</RetainUntilDate></Retention>")
	if r, err := s.retention(t.Context(), version{Key: "k"}, time.Date(1998, 1, 1, 0, 0, 0, 0, time.UTC)); err != nil || r.Mode == "" {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestTheSourcesOwnRegionIsTaken(t *testing.T) {
	s := sourceOf(func(r *http.Request, answer *http.Response) string {
		if !strings.Contains(r.Header.Get("Authorization"), "/there/") {
			answer.StatusCode = http.StatusMovedPermanently
			answer.Header.Set("X-Amz-Bucket-Region", "there")
		}
		return "<VersioningConfiguration/>"
	})
	if err := s.Open(t.Context()); err != nil {
		t.Error(err)
	}
}

// Older releases of Ceph encode a listing's keys, and not its next marker.
func TestNoKeyIsSkippedWhetherOrNotMarkersAreEncoded(t *testing.T) {
	keys := []string{"100%", "a b", "a+b", "b%5Fx", "bA", "bZ", "b_x", "c"}
	for _, root := range []string{"ListBucketResult", "ListVersionsResult"} {
		for _, encode := range []func(string) string{url.QueryEscape, strings.Clone} {
			s := sourceOf(func(r *http.Request, _ *http.Response) string {
				q := r.URL.Query()
				i := slices.IndexFunc(keys, func(key string) bool { return key > cmp.Or(q.Get("marker"), q.Get("key-marker")) })
				return fmt.Sprintf("<%s><EncodingType>url</EncodingType><IsTruncated>%v</IsTruncated><NextMarker>%s</NextMarker><NextKeyMarker>%[3]s</NextKeyMarker>"+
					"<Contents><Key>%s</Key></Contents><Version><Key>%[4]s</Key></Version></%[1]s>", root, i < len(keys)-1, encode(keys[i]), url.QueryEscape(keys[i]))
			})
			s.versioned = root == "ListVersionsResult"
			var got []string
			err := s.eachKey(t.Context(), "", func(versions []version) error { got = append(got, versions[0].Key); return nil })
			if err != nil || !slices.Equal(got, keys) {
				t.Errorf("%s: got %q, %v", root, got, err)
			}
		}
	}
}

func TestAReadIsOfTheListedVersionWithoutIfMatch(t *testing.T) {
	s := sourceOf(func(r *http.Request, answer *http.Response) string {
		if answer.Header.Set("ETag", `"old"`); r.Header.Get("If-Match") != "" {
			answer.StatusCode = http.StatusPreconditionFailed
		}
		return "x"
	})
	for etag, want := range map[string]error{"old": nil, "other": errChanged} {
		_, body, err := s.get(t.Context(), version{Key: "k", VersionId: "null", ETag: etag, Size: 1}, span{0, 1})
		if err != want {
			t.Errorf("%s: got %v", etag, err)
		} else if err == nil {
			io.Copy(io.Discard, body)
			body.Close()
		}
	}
}

func TestOnlyAPageOfUUIDsShowsThatETagsAreRandom(t *testing.T) {
	page := func(md5s, uuids, copies int) (all []version) {
		for i := range md5s + uuids {
			sum := md5.Sum([]byte{byte(i)})
			if sum[6] = 0; i >= md5s {
				sum[6], sum[8] = 0x40, 0x80
			}
			all = append(all, slices.Repeat([]version{{ETag: fmt.Sprintf("%x", sum)}}, copies)...)
		}
		return all
	}
	for _, c := range []struct{ md5s, uuids, copies, unproven int }{{0, 5, 1, 5}, {2, 5, 1, 5}, {200, 5, 1, 0}, {0, 3, 1, 0}, {0, 1, 9, 0}} {
		versions := page(c.md5s, c.uuids, c.copies)
		new(Source).noteRandomETags(versions)
		if got := len(slices.DeleteFunc(versions, func(v version) bool { return !v.noMD5 })); got != c.unproven {
			t.Errorf("%+v: %d are not proved by their ETags", c, got)
		}
	}
}

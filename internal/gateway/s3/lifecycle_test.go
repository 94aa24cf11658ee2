package s3

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func rulesDocument(rules ...string) []byte {
	return []byte("<LifecycleConfiguration><Rule>" + strings.Join(rules, "</Rule><Rule>") + "</Rule></LifecycleConfiguration>")
}

const (
	enabled, everything = "<Status>Enabled</Status>", "<Filter></Filter>"
	afterADay           = "<Expiration><Days>1</Days></Expiration>"
	oneTag              = "<Tag><Key>k</Key><Value>v</Value></Tag>"
	abortAfterADay      = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
)

func TestRulesComeBackInTheFormInWhichTheyWerePut(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.tells("NoSuchLifecycleConfiguration", "", "GET", "?lifecycle", nil)
	rules := []string{
		"<ID>a &amp; é</ID><Prefix> x/</Prefix>" + enabled + afterADay,
		"<ID>b</ID>" + everything + "<Status>Disabled</Status><Expiration><Date>2030-01-31T00:00:00.000Z</Date></Expiration>",
		"<ID>c</ID><Filter><Prefix></Prefix></Filter>" + enabled + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>" + abortAfterADay,
		"<ID>d</ID><Filter><And><Prefix>p</Prefix>" + oneTag + "<ObjectSizeGreaterThan>0</ObjectSizeGreaterThan></And></Filter>" + enabled +
			"<NoncurrentVersionExpiration><NoncurrentDays>3</NoncurrentDays><NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration>",
	}
	f.want(200, "PUT", "?lifecycle", rulesDocument(rules...), minimumSizeHeader, minimumSizes[1])
	got := f.want(200, "GET", "?lifecycle", nil)
	if want := "<Rule>" + strings.Join(rules, "</Rule><Rule>") + "</Rule>"; !strings.Contains(string(got.body), want) || got.Header.Get(minimumSizeHeader) != minimumSizes[1] {
		t.Errorf("got %s, %v", got.body, got.Header)
	}
	f.want(204, "DELETE", "?lifecycle", nil)
	f.tells("NoSuchLifecycleConfiguration", "", "GET", "?lifecycle", nil)
}

func TestARuleThatWouldNotBeFollowedIsRefused(t *testing.T) {
	t.Parallel()
	f := start(t)
	filtered := func(filter string) string { return "<Filter>" + filter + "</Filter>" + enabled + afterADay }
	acting := func(action string) string { return everything + enabled + action }
	for _, c := range [][3]string{
		{"MalformedXML", "either a Filter or a Prefix", enabled + afterADay},
		{"MalformedXML", "either a Filter or a Prefix", "<Prefix>a</Prefix>" + filtered("")},
		{"MalformedXML", "different values", filtered("<Prefix>a</Prefix><And><Prefix>b</Prefix></And>")},
		{"MalformedXML", "knows no prefix", filtered("<prefix>a</prefix>")},
		{"MalformedXML", "text outside", filtered("logs/")},
		{"MalformedXML", "Prefix twice", filtered("<And><Prefix>a</Prefix><Prefix></Prefix></And>")},
		{"MalformedXML", "Enabled or Disabled", everything + "<Status>enabled</Status>" + afterADay},
		{"MalformedXML", "one of Days, Date", acting("<Expiration></Expiration>")},
		{"MalformedXML", "one of Days, Date", acting("<Expiration><Days>1</Days><Date>2030-01-01T00:00:00Z</Date></Expiration>")},
		{"MalformedXML", "cannot be read", acting("<Expiration><Days>1.5</Days></Expiration>")},
		{"InvalidArgument", "Days must be a positive", acting("<Expiration><Days></Days></Expiration>")},
		{"InvalidArgument", "midnight", acting("<Expiration><Date>2030-01-01T12:00:00Z</Date></Expiration>")},
		{"InvalidArgument", "midnight", acting("<Expiration><Date>20300101</Date></Expiration>")},
		{"InvalidArgument", "NoncurrentDays", acting("<NoncurrentVersionExpiration><NewerNoncurrentVersions>1</NewerNoncurrentVersions></NoncurrentVersionExpiration>")},
		{"InvalidArgument", "from 1 to 100", acting("<NoncurrentVersionExpiration><NewerNoncurrentVersions>101</NewerNoncurrentVersions></NoncurrentVersionExpiration>")},
		{"InvalidArgument", "above zero", filtered("<ObjectSizeLessThan></ObjectSizeLessThan>")},
		{"InvalidArgument", "above zero", filtered("<And><ObjectSizeGreaterThan>5</ObjectSizeGreaterThan><ObjectSizeLessThan>5</ObjectSizeLessThan></And>")},
		{"InvalidArgument", "255 characters", "<ID>" + strings.Repeat("a", 256) + "</ID>" + filtered("")},
		{"InvalidArgument", "Two rules", "<ID>a</ID>" + filtered("") + "</Rule><Rule><ID>a</ID>" + filtered("")},
		{"InvalidRequest", "does nothing", acting("")},
		{"InvalidRequest", "only by a prefix", filtered(oneTag) + abortAfterADay},
		{"NotImplemented", "transitions", filtered("") + "<Transition><Days>1</Days><StorageClass>GLACIER</StorageClass></Transition>"},
		{"MalformedXML", "1 to 1000 rules", strings.Repeat(filtered("")+"</Rule><Rule>", maxRules) + filtered("")},
	} {
		f.tells(c[0], c[1], "PUT", "?lifecycle", rulesDocument(c[2]))
	}
	f.tells("NoSuchLifecycleConfiguration", "", "GET", "?lifecycle", nil)
}

func TestAnswersSayWhenAnObjectExpires(t *testing.T) {
	t.Parallel()
	f := start(t)
	date := time.Date(2130, 1, 31, 0, 0, 0, 0, time.UTC)
	f.want(200, "PUT", "?lifecycle", rulesDocument(`<ID>say "when"</ID><Prefix>tmp/</Prefix>`+enabled+
		"<Expiration><Date>"+date.Format(time.RFC3339)+"</Date></Expiration>"+abortAfterADay))
	want := fmt.Sprintf(`expiry-date="%s", rule-id="say%%20%%22when%%22"`, date.Format(http.TimeFormat))
	for i, r := range []reply{
		f.want(200, "PUT", "/tmp/k", []byte("x")), f.want(200, "GET", "/tmp/k", nil), f.want(200, "HEAD", "/tmp/k", nil),
		f.want(200, "PUT", "/tmp/copy", nil, copySource, bucket+"/tmp/k"), f.putInParts("/tmp/parts"),
	} {
		if got := r.Header.Get("x-amz-expiration"); got != want {
			t.Errorf("answer %d has %q, want %q", i, got, want)
		}
	}
	if got := f.want(200, "PUT", "/k", []byte("x")).Header.Get("x-amz-expiration"); got != "" {
		t.Errorf("an object that stays has %q", got)
	}
	abort, err := http.ParseTime(f.want(200, "POST", "/tmp/k?uploads", nil).Header.Get("x-amz-abort-date"))
	if left := time.Until(abort); err != nil || left < 23*time.Hour || left > 48*time.Hour {
		t.Errorf("an upload is aborted at %v, %v", abort, err)
	}
}

func TestConditionsBesideAnAndMustHoldToo(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.want(200, "PUT", "?lifecycle", rulesDocument("<Filter><Prefix>tmp/</Prefix>"+oneTag+"<And><Prefix>t</Prefix><ObjectSizeLessThan>2</ObjectSizeLessThan></And></Filter>"+enabled+afterADay))
	for i, c := range [][3]string{{"/tmp/k", "x", "k=v"}, {"/t", "x", "k=v"}, {"/tmp/k", "xx", "k=v"}, {"/tmp/k", "x", "k=w"}} {
		if got := f.want(200, "PUT", c[0], []byte(c[1]), taggingHeader, c[2]).Header.Get("x-amz-expiration"); (got != "") != (i == 0) {
			t.Errorf("%q gets the expiration %q", c, got)
		}
	}
}

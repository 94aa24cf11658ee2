package s3

import (
	"html"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
)

const everyone = `"Principal": "*", `

func TestAPublicPrefixIsListedOnlyIfThatWasAskedFor(t *testing.T) {
	f := start(t)
	f.answers(root, 200, "PUT /open/a/k", "PUT /links/secret/k", "PUT /private/k")
	f.must(f.catalog.PublishPrefix(t.Context(), bucket, "open/", true))
	f.must(f.catalog.PublishPrefix(t.Context(), bucket, "links/", false))
	check := func() {
		t.Helper()
		f.answers(anyone, 200, "GET /open/a/k", "GET /links/secret/k", "GET ?prefix=open/", "GET ?list-type=2&prefix=open/a&delimiter=/")
		f.answers(anyone, 403, "GET /private/k", "GET", "GET ?prefix=open", "GET ?prefix=links/", "GET ?prefix=links/secret/&delimiter=/", "GET ?prefix=links/x",
			"GET ?prefix=links/&marker=m", "GET ?list-type=2&prefix=links/&start-after=m", "GET ?prefix=private/absent/",
			"GET ?versions&prefix=open/", "GET ?uploads&prefix=open/", "GET ?policy", "PUT /open/k")
	}
	check()
	const afterA404 = "GET ?list-type=2&prefix=links/absent/&delimiter=/&max-keys=1"
	f.answers(anyone, 200, afterA404)

	f.want(204, "PUT", "?policy", f.want(200, "GET", "?policy", nil).body)
	check()
	f.answers(anyone, 403, afterA404) // as the policy says

	f.must(f.catalog.PublishPrefix(t.Context(), bucket, "open/", false))
	f.answers(anyone, 403, "GET ?prefix=open/")
	f.answers(anyone, 200, "GET /open/a/k", "GET /links/secret/k")
}

func TestABucketThatWasPublicBeforeAnswersNoListing(t *testing.T) {
	f := start(t)
	f.must(f.catalog.Publish(t.Context(), bucket))
	f.answers(anyone, 403, "GET ?prefix=absent/")
}

func TestABucketThatIsMadeAgainIsNotListed(t *testing.T) {
	f, _ := startWithClock(t)
	elsewhere := f.catalog.WithClock(stoppedClock{f.catalog.Now()})
	f.must(f.catalog.PublishPrefix(t.Context(), bucket, "", true))
	stale, err := f.catalog.Public(t.Context(), bucket)
	f.must(err)
	f.must(elsewhere.DeleteBucket(t.Context(), bucket))
	f.must(elsewhere.CreateBucket(t.Context(), bucket, false))
	if _, err := f.catalog.List(catalog.AsAnyone(t.Context(), stale), bucket, catalog.Query{Limit: 1}); err != catalog.ErrNotPublic {
		t.Errorf("a gateway that has the earlier bucket's key in its cache got %v", err)
	}
}

func TestABucketPolicyGrantsPublicReadsOrIsRefused(t *testing.T) {
	f := start(t)
	f.answers(root, 200, "PUT /a/k.png", "PUT /a/k.txt")
	f.answers(root, 404, "GET ?policy")
	f.answers(root, 204, "DELETE ?policy")
	policy := allowing(`"Principal": {"AWS": ["*"]}, `, "GetObject B/*.png")
	f.want(204, "PUT", "?policy", []byte(policy))
	with := func(old, text string) string { return strings.Replace(policy, old, text, 1) }
	for document, status := range map[string]int{
		with("Allow", "Deny"):                  501,
		with(`["*"]`, `"arn:aws:iam::1:root"`): 501,
		with("s3:GetObject", "s3:PutObject"):   501,
		with("s3:GetObject", "s3:Get*"):        501,
		with("Action", "NotAction"):            501,
		with("*.png", "${aws:username}/*"):     501,
		with(`"Action"`, `"Condition": {"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}}, "Action"`): 501,
		with(`"Action"`, `"Conditions": {}, "Action"`):                                           400,
		with(`"Effect"`, `"Effect": "Deny", "Effect"`):                                           400,
		with(bucket, "other"):                        400,
		with("/*.png", ""):                           400,
		with("arn:aws:s3:::", ""):                    400,
		allowing("", "GetObject B/*"):                400,
		allowing(everyone, "GetObject B/* a/*"):      400,
		policy + policy:                              400,
		policy + strings.Repeat(" ", maxPolicyBytes): 400,
		"": 400,
	} {
		if got := f.send(f.request("PUT", "?policy", []byte(document))); got.StatusCode != status {
			t.Errorf("%.300s got %s %s", document, got.Status, got.body)
		}
	}
	f.answers(f.key(map[string]catalog.Access{bucket + "/": write}), 403, "PUT ?policy", "DELETE ?policy")
	if got := f.want(200, "GET", "?policy", nil).body; string(got) != policy {
		t.Errorf("the policy is now %s", got)
	}
	f.answers(anyone, 200, "GET /a/k.png")
	f.answers(anyone, 403, "GET /a/k.txt", "GET", "GET ?prefix=absent/", "HEAD")
	f.answers(root, 204, "DELETE ?policy", "DELETE ?policy")
	f.answers(anyone, 403, "GET /a/k.png")
	f.answers(root, 404, "GET ?policy")
}

func TestAMistypedPolicyIsToldWhatIsWrong(t *testing.T) {
	for text, want := range map[string]string{
		" \n": "is empty",
		"{\n\"Statement\": [\n{\"Effect\": \"Allow\",}\n]}": "on line 3",
		`{"Statement": {"Effect": "allow "}}`:               `has "allow "`,
	} {
		if _, err := parseBucketPolicy([]byte(text), bucket); err == nil || !strings.Contains(html.UnescapeString(err.Error()), want) {
			t.Errorf("%q: %v, and not %s", text, err, want)
		}
	}
}

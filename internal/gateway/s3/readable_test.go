package s3

import (
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/regrow-archive/regrow/internal/catalog"
)

func TestNoAnswerHasADateAfterTheYear9999(t *testing.T) {
	f := startLocked(t)
	const last = "9999-12-31T23:59:59.999Z"
	f.answers(root, 200, "PUT /asked", "PUT /stored")
	f.want(200, "PUT", "/asked?retention", retentionDocument("COMPLIANCE", "9999-12-31T23:59:59.999999Z"))
	f.want(200, "PUT", "/asked?retention", retentionDocument("COMPLIANCE", last))          // what was told is no shortening
	beyond := catalog.Retention{Mode: catalog.Compliance, Until: lastDate.UnixMilli() + 1} // as 0.3.0 stored it
	f.must(second(f.catalog.SetRetention(t.Context(), catalog.Name{Bucket: bucket, Key: "stored"}, beyond, false)))
	for _, path := range []string{"/asked", "/stored"} {
		header, document := f.want(200, "HEAD", path, nil).Header.Get(lockUntilHeader), f.want(200, "GET", path+"?retention", nil).body
		if header != last || !strings.Contains(string(document), last) {
			t.Errorf("%s is retained until %s, and %s", path, header, document)
		}
	}

	rule := func(action string) []byte {
		return []byte("<LifecycleConfiguration><Rule><ID>r</ID><Status>Enabled</Status><Filter/>" + action + "</Rule></LifecycleConfiguration>")
	}
	f.want(400, "PUT", "?lifecycle", rule("<Expiration><Date>9999-12-31T23:00:00-01:00</Date></Expiration>"))
	f.want(200, "PUT", "?lifecycle", rule("<AbortIncompleteMultipartUpload><DaysAfterInitiation>2147483647</DaysAfterInitiation></AbortIncompleteMultipartUpload>"))
	u, err := f.CreateMultipartUpload(t.Context(), &sdk.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("k")})
	if f.must(err); u.AbortDate != nil && u.AbortDate.Before(time.Now().AddDate(100, 0, 0)) {
		t.Errorf("the upload is said to end on %v", u.AbortDate)
	}
}

func TestNoAnswerHasAControlCharacterInAHeader(t *testing.T) {
	f := start(t)
	for _, c := range []string{"%00", "%1b", "%7f"} {
		if got := f.byLinkV2(root.AccessKeyID, root.SecretAccessKey, "PUT", "/k", "&content-type=text/"+c+"plain"); got.code != "InvalidArgument" {
			t.Errorf("a link with %s in its type got %s", c, got.Status)
		}
		f.answers(root, 400, "GET /k?response-content-disposition=a"+c)
	}
	a, err := f.catalog.Admit(t.Context(), bucket, "stored", catalog.Condition{})
	f.must(err)
	f.must(a.Commit(t.Context(), &catalog.Object{Key: "stored", Headers: catalog.Headers{ContentType: "text/\x00\x7fplain"}})) // as 0.3.0 did
	if got := f.want(200, "HEAD", "/stored", nil).Header.Get("Content-Type"); got != "text/  plain" {
		t.Errorf("the type is %q", got)
	}
}

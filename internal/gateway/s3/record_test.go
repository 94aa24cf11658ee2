package s3

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/logbook"
)

func TestEveryRequestIsRecordedBeforeItsAnswer(t *testing.T) {
	lines := make(chan string, 100)
	f := start(t, func(o *Options) {
		o.Record = func(kind logbook.Kind, entries ...logbook.Entry) {
			for _, e := range entries {
				lines <- fmt.Sprint(e.ID, " ", strings.Join(strings.Fields(fmt.Sprintln(kind, e.Who, e.Op, e.Bucket, e.Key, e.Source, e.Status, e.Result)), " "))
			}
		}
	})
	want := func(wanted ...string) (id string) {
		t.Helper()
		var got []string
		for len(lines) > 0 {
			var line string
			id, line, _ = strings.Cut(<-lines, " ")
			got = append(got, line)
		}
		if !slices.Equal(got, wanted) {
			t.Errorf("got %q, want %q", got, wanted)
		}
		return id
	}
	answer := f.send(f.presigned("PUT", "/in/k", []byte("x"), time.Now()))
	if id := want("changes ROOT PutObject images in/k 200 OK"); id != answer.Header.Get("X-Amz-Request-Id") {
		t.Errorf("recorded as %s, and answered with %v", id, answer.Header)
	}
	f.answers(root, 200, "GET /in/k", "PUT /copy X-Amz-Copy-Source images/in/k")
	want("reads ROOT GetObject images in/k 200 OK", "changes ROOT CopyObject images copy images/in/k 200 OK")

	key := f.key(map[string]catalog.Access{bucket + "/in/": write})
	f.answers(key, 403, "DELETE /copy")
	f.answers(aws.Credentials{AccessKeyID: root.SecretAccessKey, SecretAccessKey: "ROOT"}, 403, "DELETE /copy")
	want("reads "+key.AccessKeyID+" DeleteObject images copy 403 AccessDenied", "reads DELETE images copy 403 InvalidAccessKeyId")
	f.must(second(f.deleteBatch(key, "in/k", "copy")))
	batch := key.AccessKeyID + " DeleteObjects images "
	want("changes "+batch+"200 OK", "changes "+batch+"in/k 200 OK", "reads "+batch+"copy 403 AccessDenied")
	f.answers(root, 412, "PUT /copy If-None-Match *")
	f.answers(anyone, 403, logbook.Gap+" /k")
	want("reads ROOT PutObject images copy 412 PreconditionFailed", "reads Other images k 403 AccessDenied")
}

func TestAFormThatRedirectsIsRecordedAsAChange(t *testing.T) {
	lines := make(chan string, 1)
	f := start(t, func(o *Options) {
		o.Record = func(kind logbook.Kind, e ...logbook.Entry) {
			lines <- fmt.Sprint(kind, " ", e[0].Status, " ", e[0].Bytes)
		}
	})
	next := "http://" + f.addr + "/healthz" // which is not recorded
	f.send(f.form(signedFields(root, time.Hour, `{"key": "k"}, {"success_action_redirect": "`+next+`"}`, "key", "k", "success_action_redirect", next), []byte("five!")))
	if got := <-lines; got != "changes 303 5" {
		t.Errorf("it is recorded as %q", got)
	}
}

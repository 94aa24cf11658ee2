package s3

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestAWrongSignatureIsRefusedBeforeItsBodyIsAskedFor(t *testing.T) {
	bug.Known(t, "continue_before_the_signature")
	f := start(t)
	wrong := aws.Credentials{AccessKeyID: root.AccessKeyID, SecretAccessKey: "mistyped"}
	r := f.sign(f.request("PUT", "/k", random(1<<20), "Expect", "100-continue"), wrong, time.Now())
	if answer := f.answerOn(f.dial(r)); answer.StatusCode != http.StatusForbidden {
		t.Errorf("the first answer is %s", answer.Status)
	}
}

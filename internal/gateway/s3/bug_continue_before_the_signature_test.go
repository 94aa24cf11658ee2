package s3

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

func TestAWrongSignatureIsRefusedBeforeItsBodyIsAskedFor(t *testing.T) {
	f := start(t)
	wrong := aws.Credentials{AccessKeyID: root.AccessKeyID, SecretAccessKey: "mistyped"}
	r := f.sign(f.request("PUT", "/k", random(1<<20), "Expect", "100-continue"), wrong, time.Now())
	if answer := f.answerOn(f.dial(r)); answer.StatusCode != http.StatusForbidden {
		t.Errorf("the first answer is %s", answer.Status)
	}
}

func TestABodyIsAskedForOnlyIfItWillBeRead(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/taken", nil)
	for _, size := range []int{1, 1 << 20} {
		data := random(size)
		for path, want := range map[string]int{"-absent/k": 404, "/taken": 412} {
			if got := f.answerOn(f.dial(f.request("PUT", path, data, "Expect", "100-continue", "If-None-Match", "*"))); got.StatusCode != want {
				t.Errorf("%s: the first answer is %s", path, got.Status)
			}
		}
		c := f.dial(f.request("PUT", "/k", data, "Expect", "100-continue"))
		for _, step := range []struct {
			send []byte
			want int
		}{{nil, 100}, {data, 200}, {[]byte(liveCheck), 200}} {
			f.must(second(c.Write(step.send)))
			if got := f.answerOn(c); got.StatusCode != step.want {
				t.Fatalf("got %s, want %d", got.Status, step.want)
			}
		}
		f.holds("/k", data)
	}
}

func TestARequestEndsIfItsClientLeavesWhenAskedForTheBody(t *testing.T) {
	ended := make(chan int, 1)
	f := start(t, func(o *Options) {
		o.Observe = func(op string, status int, _ time.Duration) {
			if op == "PutObject" {
				ended <- status
			}
		}
	})
	c := f.dial(f.request("PUT", "/k", random(100), "Expect", "100-continue"))
	f.answerOn(c)
	c.Close()
	if status := <-ended; status < 400 {
		t.Errorf("it ended with %d", status)
	}
	f.want(404, "GET", "/k", nil)
}

const liveCheck = "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n"

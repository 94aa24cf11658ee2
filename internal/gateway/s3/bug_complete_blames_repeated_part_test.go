package s3

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A part that was sent twice, after a timeout or as a hedge, may be committed again while the upload is being
// completed. The part that the client names is there all along, and InvalidPart would make it abort the upload.
func TestAPartThatIsSentAgainUnchangedDoesNotFailTheCompletion(t *testing.T) {
	bug.Known(t, "complete_blames_repeated_part")
	f := start(t)
	data := random(1000)
	u := f.createUpload("k", "", "")
	u.put(1, data)

	again := f.request("PUT", "/k?partNumber=1&uploadId="+u.id, data)
	f.archive.onWrite.Store(new(func() error { // the completion's trace
		f.archive.onWrite.Store(nil)
		answer, err := f.Options().HTTPClient.Do(again)
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}))
	manifest := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etagOf(data) + "</ETag></Part></CompleteMultipartUpload>"
	answer := f.send(f.request("POST", "/k?uploadId="+u.id, []byte(manifest)))
	if answer.StatusCode == 503 { // which an SDK retries
		answer = f.send(f.request("POST", "/k?uploadId="+u.id, []byte(manifest)))
	}
	if answer.StatusCode != 200 {
		t.Fatalf("a correct completion got %s %s", answer.Status, answer.code)
	}
	f.holds("/k", data)
}

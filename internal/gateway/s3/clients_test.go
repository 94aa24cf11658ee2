package s3

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"
	"time"
)

// GDAL sends a GET.
func TestAssumeRoleTakesItsParametersInTheQuery(t *testing.T) {
	f := start(t)
	for _, method := range []string{"GET", "POST"} {
		for added, status := range map[string]int{"": 200, "&DurationSeconds=900": 403} {
			r, err := http.NewRequest(method, "http://"+f.addr+"/?Action=AssumeRole&RoleArn=arn%3Aany%2Fa%20b&Version=2011-06-15", nil)
			f.must(err)
			f.must(signer().SignHTTP(t.Context(), root, r, fmt.Sprintf("%x", sha256.Sum256(nil)), "sts", region, time.Now()))
			r.URL.RawQuery += added
			if got := f.send(r); got.StatusCode != status || bytes.Contains(got.body, []byte("SessionToken")) != (status == 200) {
				t.Errorf("%s with %q unsigned: %s", method, added, got.body)
			}
		}
	}
}

// So does mc.
func TestEachStepOfAnUploadMayAskForAES256(t *testing.T) {
	f := start(t)
	id, part := f.beginUpload(root, "k"), []byte("scene")
	f.want(501, "PUT", "/k?partNumber=1&uploadId="+id, part, encryptionHeader, "aws:kms")
	f.want(200, "PUT", "/k?partNumber=1&uploadId="+id, part, encryptionHeader, aes256)
	chosen := fmt.Appendf(nil, "<C><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></C>", md5.Sum(part))
	f.want(200, "POST", "/k?uploadId="+id, chosen, encryptionHeader, aes256)
	f.holds("/k", part)
}

package s3

import (
	"encoding/xml"
	"testing"
	"time"
)

// minio-go sends an upload's condition at its start too.
func TestAnUploadMayBeginWithACondition(t *testing.T) {
	start(t).want(200, "POST", "/k?uploads", nil, "If-None-Match", "*")
}

// minio-go does not repeat it.
func TestAConditionAtAnUploadsStartHoldsAtItsCompletion(t *testing.T) {
	f := start(t)
	begin := func(header, tag string) (complete func(status int, headers ...string)) {
		var u struct{ UploadId string }
		f.must(xml.Unmarshal(f.want(200, "POST", "/k?uploads", nil, header, tag).body, &u))
		part := f.want(200, "PUT", "/k?partNumber=1&uploadId="+u.UploadId, []byte("part")).Header.Get("ETag")
		return func(status int, headers ...string) {
			t.Helper()
			f.want(status, "POST", "/k?uploadId="+u.UploadId,
				[]byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+part+"</ETag></Part></CompleteMultipartUpload>"), headers...)
		}
	}
	winner, loser := begin("If-None-Match", "*"), begin("If-None-Match", "*")
	winner(200)
	loser(412)
	loser(412, "If-Match", "*")
	f.want(412, "POST", "/k?uploads", nil, "If-None-Match", "*")

	tag := f.want(200, "PUT", "/k", []byte("old")).Header.Get("ETag")
	winner, loser = begin("If-Match", tag), begin("If-Match", tag)
	winner(412, "If-Match", "other")
	winner(200, "If-Match", tag)
	loser(412)
	loser(412, "If-Match", "*")
}

func TestAURLThatTheJavaScriptSDKHasPresignedTakesABody(t *testing.T) {
	f := start(t)
	data := random(1000)
	put := func(query string) reply { return f.send(f.presigned("PUT", "/k?"+query, data, time.Now())) }
	const bySDK = "&x-amz-sdk-checksum-algorithm=CRC32&x-id=PutObject"
	f.rejects("a checksum of its signer's", "BadDigest", put("x-amz-checksum-crc32=AAAAAA%3D%3D"))
	f.rejects("that of another body", "BadDigest", put("x-amz-checksum-crc32=AAAAAQ%3D%3D"+bySDK))
	if got := put("x-amz-checksum-crc32=AAAAAA%3D%3D" + bySDK); got.StatusCode != 200 {
		t.Fatalf("got %s", got.Status)
	}
	f.holds("/k", data)
}

package s3

import (
	"bytes"
	"crypto/sha512"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestRangesAtTheirLimits(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("0123456789"))
	f.want(200, "PUT", "/empty", nil)
	const whole, beyond = "200  0123456789", "416 bytes */10 "
	for ask, want := range map[string]string{
		"k bytes=7-9223372036854775807":            "206 bytes 7-9/10 789",
		"k bytes=7-9223372036854775808":            "206 bytes 7-9/10 789",
		"k bytes=7-99999999999999999999999":        "206 bytes 7-9/10 789",
		"k bytes=-18446744073709551616":            "206 bytes 0-9/10 0123456789",
		"k bytes=00000000000000000000000000009-09": "206 bytes 9-9/10 9",
		"k Bytes=1-2":                           "206 bytes 1-2/10 12",
		"k bytes = 1 - 2,":                      "206 bytes 1-2/10 12",
		"k bytes=10-":                           beyond,
		"k bytes=9223372036854775808-":          beyond,
		"k bytes=-0":                            beyond,
		"k bytes=5-4":                           whole,
		"k bytes=-":                             whole,
		"k bytes=0-1,3-4":                       whole,
		"k bytes=0-99999999999999999999999,3-4": whole,
		"k lines=1-2":                           whole,
		"empty bytes=0-":                        "416 bytes */0 ",
		"empty bytes=-1":                        "200  ",
	} {
		key, byteRange, _ := strings.Cut(ask, " ")
		r, head := f.send(f.request("GET", "/"+key, nil, "Range", byteRange)), f.send(f.request("HEAD", "/"+key, nil, "Range", byteRange))
		if r.code == "InvalidRange" {
			r.body = nil
		}
		for _, answer := range []reply{r, head} {
			if got := fmt.Sprintf("%d %s %s", answer.StatusCode, answer.Header.Get("Content-Range"), r.body); got != want {
				t.Errorf("%s %s gives %q, want %q", answer.Request.Method, ask, got, want)
			}
		}
	}
}

func TestXMLMayDeclareAnyEncodingThatLeavesItsMeaning(t *testing.T) {
	f := start(t)
	remove := func(status int, start, key string) reply {
		return f.want(status, "POST", "?delete", []byte(start+"<Delete><Object><Key>"+key+"</Key></Object></Delete>"))
	}
	for start, key := range map[string]string{
		"<?xml version='1.0' encoding='us-ascii'?>\n":    "&#233;",
		`<?xml version="1.0" encoding="ISO-8859-1"?>`:    "&#233;",
		`<?xml version="1.0" encoding="utf-16"?>`:        "&#233;", // as .NET writes to a string
		`<?xml version="1.0" encoding="UTF8"?>`:          "é",
		"\ufeff<?xml version='1.0' encoding='utf-8'?>\n": "é",
	} {
		f.want(200, "PUT", "/é", nil)
		remove(200, start, key)
		f.want(404, "HEAD", "/é", nil)
	}
	f.want(200, "PUT", "/é", nil)
	if r := remove(400, `<?xml version="1.0" encoding="ISO-8859-1"?>`, "é"); r.code != "MalformedXML" || !bytes.Contains(r.body, []byte("ISO-8859-1")) {
		t.Errorf("a batch that names Ã© gets %s", r.body)
	}
	f.want(200, "HEAD", "/é", nil)
}

func TestTheLongestBatchOfTheLongestKeys(t *testing.T) {
	f := start(t)
	keys := make([]string, maxBatch)
	for i := range keys {
		keys[i] = fmt.Sprintf("%03d%s", i, strings.Repeat(`"`, maxKeyBytes-3))
	}
	last := "/" + url.PathEscape(keys[maxBatch-1])
	f.want(200, "PUT", last, nil)
	batch := "<Delete><Object><Key>" + strings.Join(keys, "</Key><VersionId>null</VersionId></Object><Object><Key>") + "</Key></Object></Delete>"
	r := f.want(200, "POST", "?delete", []byte(strings.ReplaceAll(batch, `"`, "&quot;")))
	if n := bytes.Count(r.body, []byte("<Deleted>")); n != maxBatch {
		t.Errorf("%d keys were deleted", n)
	}
	f.want(404, "HEAD", last, nil)
}

func TestAPresignedURLLastsSevenDaysAtMost(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", nil)
	const week = 7 * 24 * time.Hour
	for _, c := range []struct {
		life, age time.Duration
		status    int
	}{{week, week - time.Hour, 200}, {week, week + time.Minute, 403}, {week + time.Second, 0, 400}} {
		r, err := http.NewRequest("GET", fmt.Sprintf("http://%s/%s/k?X-Amz-Expires=%d", f.addr, bucket, c.life/time.Second), nil)
		f.must(err)
		signed, _, err := signer().PresignHTTP(t.Context(), root, r, unsigned, "s3", region, time.Now().Add(-c.age))
		f.must(err)
		if got := f.read(http.Get(signed)); got.StatusCode != c.status {
			t.Errorf("%+v: %s", c, got.Status)
		}
	}
}

func TestTheMostPartsWithTheLongestChecksums(t *testing.T) {
	const partSize = 512 << 20 // which makes 5.4 TB
	f := start(t, func(o *Options) { o.Archive = void{} })
	id := f.createUpload("k", "SHA512", "").id
	u, err := f.catalog.Upload(t.Context(), bucket, "k", id)
	f.must(err)
	manifest := bytes.NewBufferString("<CompleteMultipartUpload>\n")
	var puts errgroup.Group
	puts.SetLimit(16)
	for n := 1; n <= catalog.MaxParts; n++ {
		p := &catalog.Part{Number: n, Size: partSize, Checksum: catalog.Checksum{Algorithm: "SHA512", Value: random(sha512.Size)}}
		fmt.Fprintf(manifest, "  <Part>\n    <PartNumber>%d</PartNumber>\n    <ETag>&quot;%s&quot;</ETag>\n    <ChecksumSHA512>%s</ChecksumSHA512>\n  </Part>\n",
			n, partTag(p), checksumText(p.Checksum, 0))
		p.Extents = []stripe.Extent{{Stripe: stripe.NewBlob(0, time.Now()).Stripe(0), Volume: 1, PartSize: 1, Length: partSize}}
		puts.Go(func() error { return f.catalog.PutPart(t.Context(), u, p) })
	}
	f.must(puts.Wait())
	f.answers(root, 400, "PUT /k?partNumber=10001&uploadId="+id, "PUT /k?partNumber=0&uploadId="+id)
	manifest.WriteString("</CompleteMultipartUpload>")
	f.want(200, "POST", "/k?uploadId="+id, manifest.Bytes())

	const size = catalog.MaxParts * partSize
	for first, r := range map[int64]reply{
		size - partSize: f.want(206, "HEAD", "/k?partNumber=10000", nil),
		size - 3:        f.want(206, "GET", "/k", nil, "Range", "bytes=-3"),
	} {
		if got, want := r.Header.Get("Content-Range"), fmt.Sprintf("bytes %d-%d/%d", first, size-1, size); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	copyPart := "PUT /copy?partNumber=10000&uploadId=" + f.beginUpload(root, "copy") + " X-Amz-Copy-Source images/k X-Amz-Copy-Source-Range "
	f.answers(root, 200, copyPart+fmt.Sprint("bytes=", size-3, "-", size-1))
	f.answers(root, 400, copyPart+fmt.Sprint("bytes=0-", maxWriteBytes), copyPart+"bytes=0-9223372036854775808", "PUT /copy X-Amz-Copy-Source images/k")
}

func TestABatchWithAMisspeltConditionDeletesNothing(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("kept"))
	for _, slip := range []string{"<Etag>other</Etag>", "<VersionID>null</VersionID>", "<Key>k</Key>"} {
		f.want(400, "POST", "?delete", []byte("<Delete><Object><Key>k</Key>"+slip+"</Object></Delete>"))
	}
	f.want(200, "GET", "/k", nil)
}

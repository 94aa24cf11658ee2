package s3

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
)

const bypass = "X-Amz-Bypass-Governance-Retention"

func lockDocument(rule string) []byte {
	return fmt.Appendf(nil, "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>%s</ObjectLockConfiguration>", rule)
}

func defaultRule(term string) []byte {
	return lockDocument("<Rule><DefaultRetention><Mode>GOVERNANCE</Mode>" + term + "</DefaultRetention></Rule>")
}

func retentionDocument(mode, date string) []byte {
	return fmt.Appendf(nil, "<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", mode, date)
}

func holdDocument(status string) []byte {
	return []byte("<LegalHold><Status>" + status + "</Status></LegalHold>")
}

func startLocked(t *testing.T) *fixture {
	f := start(t)
	f.want(204, "DELETE", "", nil)
	f.want(200, "PUT", "", nil, "X-Amz-Bucket-Object-Lock-Enabled", "true")
	return f
}

// tells demands an error's code, and that its message has a text.
func (f *fixture) tells(code, text, method, path string, body []byte, headers ...string) {
	f.Helper()
	if r := f.send(f.request(method, path, body, headers...)); r.code != code || !strings.Contains(string(r.body), text) {
		f.Errorf("%s %s %q %.200s: got %s %.300s, want %s with %q", method, path, headers, body, r.Status, r.body, code, text)
	}
}

// putInParts makes an object of one part, and gives the completion's answer.
func (f *fixture) putInParts(path string, headers ...string) reply {
	_, rest, _ := strings.Cut(string(f.want(200, "POST", path+"?uploads", nil, headers...).body), "<UploadId>")
	id, _, _ := strings.Cut(rest, "<")
	etag := f.want(200, "PUT", path+"?partNumber=1&uploadId="+id, []byte("part")).Header.Get("ETag")
	return f.want(200, "POST", path+"?uploadId="+id,
		[]byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>"))
}

func TestEveryWriteTakesItsOwnLockOrTheDefault(t *testing.T) {
	t.Parallel()
	f := startLocked(t)
	f.want(200, "PUT", "?object-lock", defaultRule("<Years>1</Years>"))
	own := []string{lockModeHeader, "COMPLIANCE", lockUntilHeader, "2140-01-01T01:00:00+01:00", legalHoldHeader, "ON"}
	f.want(200, "PUT", "/source", []byte("bytes"), own...)
	for name, write := range map[string]func(...string) reply{
		"put":   func(h ...string) reply { return f.want(200, "PUT", "/k", []byte("bytes"), h...) },
		"empty": func(h ...string) reply { return f.want(200, "PUT", "/k", nil, h...) },
		"copy": func(h ...string) reply {
			return f.want(200, "PUT", "/k", nil, append(h, "X-Amz-Copy-Source", bucket+"/source")...)
		},
		"parts": func(h ...string) reply { return f.putInParts("/k", h...) },
	} {
		locked, plain := "/k?versionId="+write(own...).Header.Get(versionHeader), "/k?versionId="+write().Header.Get(versionHeader)
		if h := f.want(200, "GET", locked, nil).Header; h.Get(lockModeHeader)+h.Get(lockUntilHeader)+h.Get(legalHoldHeader) != "COMPLIANCE2140-01-01T00:00:00.000ZON" {
			t.Errorf("%s: its own lock is %v", name, h)
		}
		h := f.want(200, "HEAD", plain, nil).Header
		if until, _ := time.Parse(time.RFC3339, h.Get(lockUntilHeader)); h.Get(lockModeHeader) != "GOVERNANCE" ||
			time.Until(until) < 364*24*time.Hour || time.Until(until) > 367*24*time.Hour || h.Get(legalHoldHeader) != "" {
			t.Errorf("%s: the default is %v", name, h)
		}
		f.tells("AccessDenied", "legal hold", "DELETE", locked, nil, bypass, "true")
		f.want(200, "PUT", locked+"&legal-hold", holdDocument("OFF"))
		f.tells("AccessDenied", "compliance mode until 2140", "DELETE", locked, nil, bypass, "true")
		f.tells("AccessDenied", "bypass governance", "DELETE", plain, nil, bypass, "false")
		batch := []byte("<Delete><Object><Key>k</Key><VersionId>" + strings.TrimPrefix(plain, "/k?versionId=") + "</VersionId></Object></Delete>")
		if body := f.want(200, "POST", "?delete", batch).body; !strings.Contains(string(body), "AccessDenied") {
			t.Errorf("%s: a batch gives %s", name, body)
		}
		f.want(200, "POST", "?delete", batch, bypass, "true")
		f.want(404, "HEAD", plain, nil)
	}
}

func TestOnlyTheOwnerWeakensALock(t *testing.T) {
	t.Parallel()
	f := startLocked(t)
	f.want(200, "PUT", "/in/k", nil, lockModeHeader, "GOVERNANCE", lockUntilHeader, "2140-01-01T00:00:00Z")
	for _, c := range []struct {
		access catalog.Access
		path   string
		body   []byte
		status int
	}{
		{add, "/in/k?retention", retentionDocument("GOVERNANCE", "2141-01-01T00:00:00Z"), 403},
		{add, "/in/k?tagging", tagDocument("k", "v"), 403},
		{write, "/in/k?retention", retentionDocument("GOVERNANCE", "2141-01-01T00:00:00Z"), 200},
		{write, "/in/k?retention", retentionDocument("GOVERNANCE", "2140-01-01T00:00:00Z"), 403},
		{write, "/in/k?retention", []byte("<Retention/>"), 403},
		{write, "/in/k?legal-hold", holdDocument("ON"), 200},
		{write, "/in/k?legal-hold", holdDocument("OFF"), 403},
		{write, "?object-lock", lockDocument(""), 403},
		{write, "?tagging", tagDocument("k", "v"), 403},
	} {
		key := f.keyWith(map[string]catalog.Access{bucket + "/": c.access})
		if r := f.send(f.sign(f.request("PUT", c.path, c.body, bypass, "true"), key, time.Now())); r.StatusCode != c.status {
			t.Errorf("%v %s %s: got %s %s", c.access, c.path, c.body, r.Status, r.body)
		}
	}
	f.want(200, "PUT", "/in/k?retention", []byte("<Retention/>"), bypass, "true")
	f.tells("NoSuchObjectLockConfiguration", "", "GET", "/in/k?retention", nil)
}

func TestALockThatWouldNotBeKeptIsRefused(t *testing.T) {
	t.Parallel()
	const date = "2140-01-01T00:00:00Z"
	f := start(t)
	f.want(200, "PUT", "/k", nil)
	f.tells("InvalidRequest", "Object Lock", "PUT", "/k", nil, legalHoldHeader, "ON")
	f.tells("InvalidRequest", "Object Lock", "POST", "/k?uploads", nil, lockModeHeader, "COMPLIANCE", lockUntilHeader, date)
	f.tells("InvalidRequest", "Object Lock", "PUT", "/k?legal-hold", holdDocument("ON"))
	f.tells("InvalidBucketState", "versioning", "PUT", "?object-lock", lockDocument(""))
	f.tells("ObjectLockConfigurationNotFoundError", "", "GET", "?object-lock", nil)

	f = startLocked(t)
	f.want(200, "PUT", "/k", nil)
	for _, h := range [][]string{
		{lockModeHeader, "COMPLIANCE"}, {lockUntilHeader, date}, {lockModeHeader, "compliance", lockUntilHeader, date}, {legalHoldHeader, "yes"},
		{lockModeHeader, "COMPLIANCE", lockUntilHeader, "2140-01-01"}, {lockModeHeader, "COMPLIANCE", lockUntilHeader, "2001-01-01T00:00:00Z"},
	} {
		f.tells("InvalidArgument", "", "PUT", "/k", nil, h...)
	}
	f.tells("NotImplemented", "only on PutObject", "POST", "/k?uploadId=1", nil, lockModeHeader, "COMPLIANCE")
	f.tells("NotImplemented", "event-hold", "PUT", "/k", nil, "X-Amz-Object-Lock-Event-Hold", "ON")
	for document, text := range map[string]string{
		"": "EOF", "<LegalHold/>": "no LegalHold", "<Retention><EventHold>ON</EventHold></Retention>": "no EventHold in Retention",
		"<Retention>COMPLIANCE</Retention>": "text outside", "<Retention/><Retention/>": "twice", "<Retention/><": "EOF",
		"<Retention><Mode>COMPLIANCE</Mode></Retention>":                          "needs a date",
		string(retentionDocument("COMPLIANCE</Mode><Mode>GOVERNANCE", date)):      "Mode twice",
		string(retentionDocument("COMPLIANCE", "<Date>"+date+"</Date>")):          "no Date",
		string(retentionDocument("COMPLIANCE", "9999-12-31T23:59:59.9999-01:00")): "needs a date",
	} {
		f.tells("MalformedXML", text, "PUT", "/k?retention", []byte(document), bypass, "true")
	}
	f.tells("MaxMessageLengthExceeded", "", "PUT", "/k?retention", []byte("<Retention/>"+strings.Repeat(" ", maxConfigurationBytes)))
	for term, code := range map[string]string{
		"": "MalformedXML", "<Days>1</Days><Years>1</Years>": "MalformedXML", "<Days>x</Days>": "MalformedXML", "<Months>1</Months>": "MalformedXML",
		"<Days>0</Days>": "InvalidRetentionPeriod", "<Years>101</Years>": "InvalidRetentionPeriod",
	} {
		f.tells(code, "", "PUT", "?object-lock", defaultRule(term))
	}
	f.tells("InvalidBucketState", "An Object Lock configuration is present on this bucket, so the versioning state cannot be changed",
		"PUT", "?versioning", []byte("<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"))
	f.want(200, "PUT", "/k?retention", append([]byte("\uFEFF<?xml version=\"1.0\"?>\r\n"), retentionDocument("COMPLIANCE", date)...))
}

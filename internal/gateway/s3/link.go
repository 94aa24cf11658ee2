package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"
)

// Unless it is told otherwise, boto3 presigns with signature version 2. That covers only some of a link's parameters.

const longestLink = 7 * 24 * time.Hour

// signedInV2 are those of the parameters that an operation on an object reads. Version 2 is older than a few of them, but
// a link must not turn into another operation by one that it has not signed.
var signedInV2 = slices.Concat(subresources[onObject], readParams)

func signV2(secret, text string) string {
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write([]byte(text))
	return b64.EncodeToString(mac.Sum(nil))
}

func (s *server) checkLinkV2(r *request) (credential, error) {
	expires, err := strconv.ParseInt(r.query("Expires"), 10, 64)
	switch now := time.Now(); {
	case r.header("Authorization") != "":
		return credential{}, invalidArgument("A request can be signed in its URL or in its headers, but not in both.")
	case r.key == "":
		return credential{}, refusal(http.StatusBadRequest, "InvalidRequest",
			`A link of signature version 2 can name only an object, since it does not sign a listing's prefix. In boto3, set signature_version="s3v4".`)
	case err != nil || !r.hasQuery("Signature"):
		return credential{}, refusal(http.StatusForbidden, "AccessDenied", "The link needs AWSAccessKeyId, Signature, and Expires in seconds.")
	case expires < now.Unix():
		return credential{}, refusal(http.StatusForbidden, "AccessDenied", "Request has expired")
	case expires > now.Add(longestLink+maxClockSkew).Unix():
		return credential{}, refusal(http.StatusForbidden, "AccessDenied", "A link can last for 7 days at most.")
	}
	h := &r.http.Request.Header
	h.Del(fasthttp.HeaderTrailer)
	r.adoptQueryHeaders() // first, so that every header which counts is signed
	for _, name := range []string{"content-type", "content-md5"} {
		if r.hasQuery(name) {
			h.Set(name, r.query(name))
		}
	}
	c, err := s.findCredential(r.query("AWSAccessKeyId"), r.header(tokenHeader))
	if err != nil {
		return c, err
	}
	rest, unambiguous := r.signedRestV2()
	signature := []byte(strings.ReplaceAll(r.query("Signature"), " ", "+"))
	signs := func(md5, kind string) bool {
		return hmac.Equal(signature, []byte(signV2(c.secret, strings.Join([]string{string(r.http.Method()), md5, kind, r.query("Expires"), rest}, "\n"))))
	}
	// As in version 4, a link that has not signed these leaves them to its user. Browsers and curl add a type unasked.
	md5, kind := r.header("Content-Md5"), r.header("Content-Type")
	if !unambiguous || !signs(md5, kind) && !signs(md5, "") && !signs("", kind) && !signs("", "") {
		return credential{}, errSignature
	} else if length := int64(h.ContentLength()); length > maxWriteBytes {
		return credential{}, s3err.GetEntityTooLargeErr(length, maxWriteBytes)
	}
	return c, nil
}

// signedRestV2 gives the x-amz headers and the resource as they are signed. Values are not escaped there, so one that has swallowed
// the next header or parameter would sign the same.
func (r *request) signedRestV2() (_ string, unambiguous bool) {
	r.joinLines()
	var headers, parameters []string
	for name, value := range r.http.Request.Header.All() {
		if lower := strings.ToLower(string(name)); strings.HasPrefix(lower, "x-amz-") {
			headers = append(headers, lower+":"+strings.TrimSpace(string(value))+"\n")
		}
	}
	for name, value := range r.http.QueryArgs().All() {
		swallows := func(next string) bool { return strings.Contains(string(value), "&"+next) }
		switch {
		case strings.ContainsAny(string(name)+string(value), "\r\n") || strings.Contains(string(name), ":"):
			return "", false
		case !slices.Contains(signedInV2, string(name)):
		case slices.ContainsFunc(signedInV2, swallows):
			return "", false
		case len(value) == 0:
			parameters = append(parameters, string(name))
		default:
			parameters = append(parameters, string(name)+"="+string(value))
		}
	}
	byName := func(end string) func(a, b string) int {
		return func(a, b string) int {
			return strings.Compare(strings.SplitN(a, end, 2)[0], strings.SplitN(b, end, 2)[0])
		}
	}
	slices.SortStableFunc(headers, byName(":"))
	slices.SortStableFunc(parameters, byName("="))
	text := strings.Join(headers, "") + "/" + r.bucket + "/" + httpbinding.EscapePath(r.key, false)
	if parameters != nil {
		text += "?" + strings.Join(parameters, "&")
	}
	return text, true
}

package s3

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// Of STS there is only AssumeRole. There are no roles: the credentials are the caller's own, for a while, and narrowed by a policy.

const (
	maxSTSBytes           = 16 << 10
	maxSessionPolicyBytes = 2048 // as in STS, and without the white space around JSON's values. The token goes with every request
	defaultSession        = time.Hour
	longestSession        = 12 * time.Hour
	stsSpace              = "https://sts.amazonaws.com/doc/2011-06-15/"
)

// forSTS goes by the service that the client has signed for.
func (r *request) forSTS() bool {
	return (r.http.IsPost() || r.http.IsGet()) && r.bucket == "" && strings.Contains(r.header("Authorization"), "/sts/"+terminator)
}

// stsError is a refusal as STS words it.
type stsError struct{ s3err.S3Error }

func (e stsError) XMLBody(requestID, _ string) []byte {
	type detail struct{ Type, Code, Message string }
	text, _ := xml.Marshal(struct { // which has only strings
		XMLName   xml.Name
		Error     detail
		RequestId string
	}{xml.Name{Space: stsSpace, Local: "ErrorResponse"}, detail{"Sender", e.BaseError().Code, e.BaseError().Description}, requestID})
	return text
}

func invalidParameter(format string, args ...any) error {
	return refusal(http.StatusBadRequest, "ValidationError", format, args...)
}

func (s *server) serveSTS(r *request) error {
	r.op = "AssumeRole"
	if err := s.assumeRole(r); err != nil {
		return stsError{translate(err)}
	}
	return nil
}

// readSTSBody gives none for a call that has all its parameters in the query, as GDAL's has.
func (s *server) readSTSBody(r *request) ([]byte, error) {
	if !r.hasBody() {
		return nil, nil
	} else if err := s.openUnsigned(r); err != nil {
		return nil, err
	} else if r.body.size > maxSTSBytes {
		return nil, s3err.GetMaxMessageLengthExceeded(maxSTSBytes)
	}
	return io.ReadAll(&r.body)
}

func (s *server) assumeRole(r *request) error {
	body, err := s.readSTSBody(r)
	if err != nil {
		return err
	}
	parent, err := s.checkSTSSignature(r, body)
	if err != nil {
		return err
	}
	r.actAs(parent)
	lasts, permits, err := parseAssumeRole(string(r.http.URI().QueryString()) + "&" + string(body))
	if err != nil {
		return err
	} else if parent.id != parent.who { // or they could renew themselves for ever
		return refusal(http.StatusForbidden, "AccessDenied", "Temporary credentials cannot ask for others.")
	}
	until := s.Catalog.Now().Add(lasts)
	if parent.key.Expired(until) {
		until = parent.key.Expires
	}
	var answer struct {
		XMLName          xml.Name
		AssumeRoleResult struct {
			Credentials     struct{ AccessKeyId, SecretAccessKey, SessionToken, Expiration string }
			AssumedRoleUser struct{ AssumedRoleId, Arn string }
		}
		ResponseMetadata struct{ RequestId string }
	}
	answer.XMLName = xml.Name{Space: stsSpace, Local: "AssumeRoleResponse"}
	answer.ResponseMetadata.RequestId = string(r.response.Header.Peek("x-amz-request-id"))
	given, user := &answer.AssumeRoleResult.Credentials, &answer.AssumeRoleResult.AssumedRoleUser
	given.AccessKeyId, given.SecretAccessKey, given.SessionToken = newSession(parent, until, permits)
	given.Expiration = until.UTC().Format(time.RFC3339)
	user.AssumedRoleId, user.Arn = parent.id+":"+given.AccessKeyId, "arn:regrow:sts:::assumed-role/"+parent.id+"/"+given.AccessKeyId
	r.response.Header.SetContentType("text/xml")
	return xml.NewEncoder(r.response.BodyWriter()).Encode(answer)
}

// parseAssumeRole refuses the parameters that it does not know, since one may be meant to narrow the credentials.
func parseAssumeRole(parameters string) (lasts time.Duration, permits catalog.Permits, _ error) {
	asked, err := url.ParseQuery(parameters)
	if err != nil {
		return 0, nil, invalidParameter("The parameters are not URL-encoded: %v.", err)
	} else if asked.Get("Action") != "AssumeRole" {
		return 0, nil, notImplemented("STS's %.50s, but only AssumeRole", asked.Get("Action"))
	}
	for name, values := range asked {
		if !slices.Contains([]string{"Action", "Version", "RoleArn", "RoleSessionName", "ExternalId", "DurationSeconds", "Policy"}, name) {
			return 0, nil, notImplemented("AssumeRole with %.50s; narrow the credentials with Policy", name)
		} else if len(values) > 1 {
			return 0, nil, invalidParameter("%s is given twice.", name)
		}
	}
	if lasts = defaultSession; asked.Has("DurationSeconds") {
		seconds, err := strconv.ParseInt(asked.Get("DurationSeconds"), 10, 32)
		if lasts = time.Duration(seconds) * time.Second; err != nil || lasts <= 0 || lasts > longestSession {
			return 0, nil, invalidParameter("DurationSeconds must be from 1 to %.0f.", longestSession.Seconds())
		}
	}
	if !asked.Has("Policy") {
		return lasts, nil, nil
	}
	policy, packed := []byte(asked.Get("Policy")), new(bytes.Buffer)
	if json.Compact(packed, policy) == nil && packed.Len() > maxSessionPolicyBytes { // the parser words any error
		return 0, nil, refusal(http.StatusBadRequest, "PackedPolicyTooLarge", "The policy has %d bytes, and may have %d.", packed.Len(), maxSessionPolicyBytes)
	}
	permits, err = parseSessionPolicy(policy)
	return lasts, permits, err
}

var stsAuthorization = regexp.MustCompile(
	`^AWS4-HMAC-SHA256 +Credential=([^/]+)/(\d{8}/[^/]*/sts/aws4_request), *SignedHeaders=([^,]+), *Signature=([0-9a-f]{64})$`)

// checkSTSSignature is ours, since versitygw checks signatures only for S3. All that counts is in the parameters, so any region will do.
func (s *server) checkSTSSignature(r *request, body []byte) (credential, error) {
	parts := stsAuthorization.FindStringSubmatch(r.header("Authorization"))
	date := r.header("X-Amz-Date")
	signed, err := time.Parse(compactTime, date)
	query, badQuery := url.ParseQuery(string(r.http.URI().QueryString()))
	if parts == nil || err != nil || badQuery != nil || date[:8] != parts[2][:8] {
		return credential{}, refusal(http.StatusBadRequest, "IncompleteSignature", "STS needs a signature of version 4, X-Amz-Date, and URL-encoded parameters.")
	} else if err := utils.ValidateDate(signed); err != nil {
		return credential{}, err
	}
	id, scope, names, signature := parts[1], parts[2], parts[3], parts[4]
	c, err := s.findCredential(id, r.header(tokenHeader))
	if err != nil {
		return c, err
	}
	canonical := sha256.New()
	fmt.Fprintf(canonical, "%s\n/\n%s\n", r.http.Method(), strings.ReplaceAll(query.Encode(), "+", "%20"))
	for name := range strings.SplitSeq(names, ";") {
		fmt.Fprintf(canonical, "%s:%s\n", name, strings.Join(strings.Fields(r.header(name)), " "))
	}
	fmt.Fprintf(canonical, "\n%s\n%x", names, sha256.Sum256(body))
	text := fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", date, scope, canonical.Sum(nil))
	if !hmac.Equal(hex.AppendEncode(nil, signV4(c.secret, append(strings.Split(scope, "/"), text)...)), []byte(signature)) {
		return credential{}, errSignature
	}
	return c, nil
}

package s3

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/catalog"
)

const (
	maxClockSkew = 15 * time.Minute
	compactTime  = "20060102T150405Z"
	tokenHeader  = "x-amz-security-token"
)

var emptyHash = fmt.Sprintf("%x", sha256.Sum256(nil))

func (r *request) signed() bool {
	return r.header("Authorization") != "" || r.presigned() || r.form != nil
}

// presigned does not go by Expires or Signature alone, which a CDN's own signed links have too.
func (r *request) presigned() bool {
	return cmp.Or(r.query("X-Amz-Credential"), r.query("X-Amz-Signature"), r.query("X-Amz-Algorithm"), r.query("AWSAccessKeyId")) != ""
}

// authenticate checks the signature without reading the body, and sets r.caller and r.body.
func (s *server) authenticate(r *request) (err error) {
	switch {
	case r.http.IsPost() && len(r.http.Request.Header.MultipartFormBoundary()) > 0 && !r.signed():
		return s.authenticateForm(r)
	case !r.signed():
		return s.asAnyone(r)
	case strings.HasPrefix(r.header("Authorization"), "AWS "):
		return s3err.GetAPIError(s3err.ErrUnsupportedAuthorizationMechanism)
	}
	presigned, hasBody := r.presigned(), r.hasBody()
	payloadHash := r.header("X-Amz-Content-Sha256")
	framed := utils.IsStreamingPayload(payloadHash)
	trailed := framed && strings.HasSuffix(payloadHash, "-TRAILER")
	if presigned && framed {
		return notImplemented("chunked uploads to presigned URLs")
	}
	if hasBody {
		r.body.wire = s.wireOf(r, framed, s.stallSeats)
		var sent io.Reader = r.body.wire
		if trailed {
			sent = &trailerReader{wire: r.body.wire}
		}
		utils.ContextKeyBodyReader.Set(r.fiber, sent)
	}
	var signer credential
	if r.hasQuery("AWSAccessKeyId") {
		signer, err = s.checkLinkV2(r)
	} else {
		signer, err = s.checkV4(r, payloadHash)
	}
	if err != nil {
		return err
	}
	// Or the names that it lists would be set apart from the other headers, where most checks do not look.
	r.http.Request.Header.Del(fasthttp.HeaderTrailer)
	r.actAs(signer) // only now: what a client that failed gave as its key's id may be its secret
	if presigned {
		// versitygw would honour a URL from now until a week after any date.
		if signed, _ := time.Parse(compactTime, r.query("X-Amz-Date")); time.Until(signed) > maxClockSkew {
			return refusal(http.StatusForbidden, "AccessDenied", "The URL is not valid yet.")
		}
		r.adoptQueryHeaders()
	}
	if name := strings.ToLower(r.header("X-Amz-Trailer")); name != "" && !trailed {
		if !strings.HasPrefix(name, "x-amz-checksum-") || !r.hasHeader(name) {
			return invalidArgument("x-amz-trailer needs a chunked upload with a trailer.")
		}
		r.http.Request.Header.Del("X-Amz-Trailer") // the checksum has come as a header, and is checked as one
	}
	if hasBody {
		return r.openBody(presigned, payloadHash)
	} else if payloadHash != "" && !utils.IsSpecialPayload(payloadHash) && payloadHash != emptyHash {
		return s3err.GetContentSHA256MismatchErr(payloadHash, emptyHash) // versitygw has checked that unless it is presigned
	}
	return nil
}

func (s *server) wireOf(r *request, framed bool, seats *semaphore.Weighted) *wire {
	return &wire{
		stream: r.stream, conn: r.http.Conn(), pace: pace{timeout: s.timeout},
		left: int64(r.http.Request.Header.ContentLength()), framed: framed, seats: seats,
	}
}

// openUnsigned is for a body that must be read before its sender is known. A stranger gets none of the slow uploads' seats.
func (s *server) openUnsigned(r *request) error {
	w := s.wireOf(r, false, semaphore.NewWeighted(0))
	if w.left <= 0 {
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	}
	r.body = payload{wire: w, decoder: w, size: w.left}
	return nil
}

// checkV4 has versitygw check a signature of version 4, in the headers or the query.
func (s *server) checkV4(r *request, payloadHash string) (credential, error) {
	root := middlewares.RootUserConfig{Access: s.RootAccess, Secret: s.RootSecret}
	keys := &signingKeys{server: s, found: s.rootCredential()} // versitygw asks for any other
	check := middlewares.VerifyV4Signature(root, keys, s.Region, r.hasBody(), true, false)
	if r.presigned() {
		check = middlewares.VerifyPresignedV4Signature(root, keys, s.Region, r.hasBody())
		if payloadHash != "" && !utils.IsSpecialPayload(payloadHash) {
			check = orWithPayload(check, payloadHash)
		}
	}
	if err := r.checkSignature(check); err != nil {
		return credential{}, err
	} else if verified, _ := utils.ContextKeyAccount.Get(r.fiber).(auth.Account); verified.Access != keys.found.id { // it passes a URL that it does not take for presigned
		return credential{}, errAccessDenied
	}
	return keys.found, nil
}

// signingKeys lets versitygw look up credentials, and keeps those of one request. Checking a signature needs none of
// the interface's other methods.
type signingKeys struct {
	auth.IAMService
	server *server
	found  credential
}

func (k *signingKeys) DeriveSigningKey(id, token, date, region, service string) (_ []byte, _ auth.Account, err error) {
	k.found, err = k.server.findCredential(id, token)
	return signV4(k.found.secret, date, region, service, terminator), auth.Account{Access: id, Secret: k.found.secret}, err
}

const terminator = "aws4_request"

// signV4 gives the signing key of a scope, or with a text after that its signature.
func signV4(secret string, steps ...string) []byte {
	sum := []byte("AWS4" + secret)
	for _, step := range steps {
		mac := hmac.New(sha256.New, sum)
		mac.Write([]byte(step))
		sum = mac.Sum(nil)
	}
	return sum
}

// checkSignature allows for both ways of signing a tab in a header: most SDKs sign it as a space, and some as it is.
func (r *request) checkSignature(check fiber.Handler) error {
	err := check(r.fiber)
	if err == nil || translate(err).BaseError().Code != "SignatureDoesNotMatch" {
		return err
	}
	h := &r.http.Request.Header
	if !bytes.ContainsRune(h.RawHeaders(), '\t') {
		return err
	}
	var sent fasthttp.RequestHeader
	h.CopyTo(&sent)
	defer sent.CopyTo(h)
	for name, value := range sent.All() {
		if bytes.ContainsRune(value, '\t') && len(h.PeekAll(string(name))) == 1 { // or Set would hide the other lines
			h.SetBytesKV(name, bytes.ReplaceAll(value, []byte("\t"), []byte(" ")))
		}
	}
	return check(r.fiber)
}

// orWithPayload also accepts a presigned URL that signs its body's hash, where versitygw expects UNSIGNED-PAYLOAD.
// That is the last line of the canonical request, whose own hash is the last line of what is signed.
func orWithPayload(check fiber.Handler, payloadHash string) fiber.Handler {
	withLast := func(lines, last string) string { return lines[:strings.LastIndexByte(lines, '\n')+1] + last }
	return func(view fiber.Ctx) error {
		err := check(view)
		tried, mismatch := errors.AsType[s3err.SignatureDoesNotMatchError](err)
		if !mismatch {
			return err
		}
		text := withLast(tried.StringToSign, fmt.Sprintf("%x", sha256.Sum256([]byte(withLast(tried.CanonicalRequest, payloadHash)))))
		scope := strings.Split(text, "\n")[2]
		sum := signV4(utils.ContextKeyAccount.Get(view).(auth.Account).Secret, append(strings.Split(scope, "/"), text)...)
		if !hmac.Equal(hex.AppendEncode(nil, sum), []byte(tried.SignatureProvided)) {
			return err
		}
		if length := int64(view.Request().Header.ContentLength()); length > maxWriteBytes { // which versitygw checks next
			return s3err.GetEntityTooLargeErr(length, maxWriteBytes)
		}
		return nil
	}
}

// asAnyone gives an unsigned request its bucket's public key, if that has one.
func (s *server) asAnyone(r *request) (err error) {
	if r.hasBody() || !r.http.IsGet() && !r.http.IsHead() || !ValidBucketName(r.bucket) {
		return errAccessDenied
	}
	r.caller, err = s.Catalog.Public(r.ctx, r.bucket)
	if errors.Is(err, catalog.ErrNoSuchAccessKey) {
		return errAccessDenied
	} else if err == nil {
		r.who, r.permits, r.ctx = r.caller.ID, r.caller.PublicPermits(), catalog.AsAnyone(r.ctx, r.caller)
	}
	return err
}

// openBody takes over the decoder that the signature's check left behind.
func (r *request) openBody(presigned bool, payloadHash string) (err error) {
	b := &r.body
	b.decoder, b.size, b.err = utils.ContextKeyBodyReader.Get(r.fiber).(io.Reader), b.wire.left, nil
	switch {
	case b.wire.framed:
		b.size, err = utils.ParseDecodedContentLength(r.fiber)
	case presigned && payloadHash != "" && !utils.IsSpecialPayload(payloadHash):
		b.decoder, err = utils.NewHashReader(b.decoder, payloadHash, utils.HashTypeSha256Hex)
	}
	if err == nil && b.size < 0 {
		return invalidArgument("The body's length must be given, and not be negative.")
	}
	return err
}

// adoptQueryHeaders moves the x-amz headers that a presigned URL carries in its query to where they belong.
func (r *request) adoptQueryHeaders() {
	for name, value := range r.http.QueryArgs().All() {
		if lower := strings.ToLower(string(name)); strings.HasPrefix(lower, "x-amz-") && !presignParameters[lower] && !r.isPlaceholder(lower, string(value)) {
			r.http.Request.Header.SetBytesKV(name, value)
		}
	}
}

// isPlaceholder knows the checksum that the JavaScript SDK puts in a URL by itself. It signs before there is a body, and so gives that of none.
func (r *request) isPlaceholder(name, value string) bool {
	chosenBySDK := r.query("x-amz-sdk-checksum-algorithm") == "CRC32"
	ofNothing := name == "x-amz-checksum-crc32" && value == "AAAAAA=="
	return chosenBySDK && ofNothing && r.hasBody()
}

var presignParameters = map[string]bool{
	"x-amz-algorithm": true, "x-amz-credential": true, "x-amz-date": true, "x-amz-expires": true,
	"x-amz-signedheaders": true, "x-amz-signature": true, "x-amz-content-sha256": true,
}

package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const maxClockSkew = 15 * time.Minute

var emptyHash = fmt.Sprintf("%x", sha256.Sum256(nil))

// signatures are versitygw's checks, in the four forms that it has them.
type signatures map[signatureForm]fiber.Handler

type signatureForm struct{ presigned, body bool }

func newSignatures(ctx context.Context, o Options) signatures {
	root := middlewares.RootUserConfig{Access: o.RootAccess, Secret: o.RootSecret}
	keys := secrets{ctx: ctx, options: &o}
	s := signatures{}
	for _, body := range []bool{false, true} {
		s[signatureForm{false, body}] = middlewares.VerifyV4Signature(root, keys, o.Region, body, true, false)
		s[signatureForm{true, body}] = middlewares.VerifyPresignedV4Signature(root, keys, o.Region, body)
	}
	return s
}

// secrets lets versitygw look up access keys. Checking a signature needs none of the interface's other methods.
type secrets struct {
	auth.IAMService
	ctx     context.Context
	options *Options
}

func (s secrets) GetUserAccount(id string) (auth.Account, error) {
	key, err := s.options.Catalog.AccessKey(s.options.forReading(s.ctx), id)
	if errors.Is(err, catalog.ErrNoSuchAccessKey) {
		return auth.Account{}, auth.ErrNoSuchUser
	} else if err != nil {
		return auth.Account{}, err
	}
	var find stripe.KeyFinder
	if s.options.Keys != nil {
		find = s.options.Keys(s.ctx)
	}
	secret, err := key.OpenSecret(find)
	return auth.Account{Access: key.ID, Secret: secret}, err
}

var rootKey = &catalog.AccessKey{Grants: map[string]catalog.Access{catalog.AnyBucket: catalog.ReadWrite}}

func (r *request) signed() bool { return r.header("Authorization") != "" || r.presigned() }

// presigned does not go by Expires or Signature alone, which a CDN's own signed links have too.
func (r *request) presigned() bool {
	return cmp.Or(r.query("X-Amz-Credential"), r.query("X-Amz-Signature"), r.query("X-Amz-Algorithm"), r.query("AWSAccessKeyId")) != ""
}

// authenticate checks the signature without reading the body, and sets r.caller and r.body.
func (s *server) authenticate(r *request) (err error) {
	switch {
	case r.http.IsPost() && len(r.http.Request.Header.MultipartFormBoundary()) > 0 && !r.signed():
		return notImplemented("uploads from HTML forms")
	case !r.signed():
		return s.asAnyone(r)
	case strings.HasPrefix(r.header("Authorization"), "AWS "):
		return s3err.GetAPIError(s3err.ErrUnsupportedAuthorizationMechanism)
	}
	length := int64(r.http.Request.Header.ContentLength())
	form := signatureForm{presigned: r.presigned(), body: r.hasBody()}
	payloadHash := r.header("X-Amz-Content-Sha256")
	framed := utils.IsStreamingPayload(payloadHash)
	trailed := framed && strings.HasSuffix(payloadHash, "-TRAILER")
	if form.presigned && framed {
		return notImplemented("chunked uploads to presigned URLs")
	}
	if form.body {
		r.body.wire = &wire{
			stream: r.stream, conn: r.http.Conn(), pace: pace{timeout: s.timeout},
			left: length, framed: framed, seats: s.stallSeats,
		}
		var sent io.Reader = r.body.wire
		if trailed {
			sent = &trailerReader{wire: r.body.wire}
		}
		utils.ContextKeyBodyReader.Set(r.fiber, sent)
	}
	check := s.signatures[form]
	if form.presigned && payloadHash != "" && !utils.IsSpecialPayload(payloadHash) {
		check = orWithPayload(check, payloadHash)
	}
	if err := r.checkSignature(check); err != nil {
		return err
	}
	// Or the names that it lists would be set apart from the other headers, where most checks do not look.
	r.http.Request.Header.Del(fasthttp.HeaderTrailer)
	// Only now: what a client that failed gave as its key's id may be its secret.
	r.who = utils.ContextKeyAccount.Get(r.fiber).(auth.Account).Access
	if form.presigned {
		// versitygw would honour a URL from now until a week after any date.
		if signed, _ := time.Parse("20060102T150405Z", r.query("X-Amz-Date")); time.Until(signed) > maxClockSkew {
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
	if form.body {
		if err := r.openBody(form.presigned, payloadHash); err != nil {
			return err
		}
	} else if payloadHash != "" && !utils.IsSpecialPayload(payloadHash) && payloadHash != emptyHash {
		return s3err.GetContentSHA256MismatchErr(payloadHash, emptyHash) // versitygw has checked that unless it is presigned
	}
	if r.who != s.RootAccess {
		r.caller, err = s.Catalog.AccessKey(s.ctx, r.who)
		return err
	}
	r.caller = rootKey
	return nil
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
		sum := []byte("AWS4" + utils.ContextKeyAccount.Get(view).(auth.Account).Secret)
		for _, step := range append(strings.Split(scope, "/"), text) {
			mac := hmac.New(sha256.New, sum)
			mac.Write([]byte(step))
			sum = mac.Sum(nil)
		}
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
	if r.key == "" || r.hasBody() || !r.http.IsGet() && !r.http.IsHead() || !ValidBucketName(r.bucket) {
		return errAccessDenied
	}
	r.caller, err = s.Catalog.Public(r.ctx, r.bucket)
	if errors.Is(err, catalog.ErrNoSuchAccessKey) {
		return errAccessDenied
	} else if err == nil {
		r.who, r.ctx = r.caller.ID, catalog.AsAnyone(r.ctx, r.caller)
	}
	return err
}

// allowed checks the caller's grants. What a request names outside its URL is for its operation to check: the
// source of a copy, the keys of a batch, and the object or upload that it would replace.
func (r *request) allowed(op *operation) bool {
	switch {
	case !r.signed() && (op.selector != "" || r.overrides()): // or a link could make a web page of any object
		return false
	case op.target == onObject:
		return r.may(op.needs, r.key)
	case slices.Contains(op.params, "prefix"):
		return r.may(op.needs, r.query("prefix"))
	case op.needs == read || op.selector == "delete":
		return r.caller.AllowsSome(r.bucket, op.needs)
	}
	return r.caller.OnBucket(r.bucket, op.needs)
}

func (r *request) may(needed catalog.Access, key string) bool {
	return r.caller.Access(r.bucket, key).Allows(needed)
}

// overrides says whether the request chooses headers of its answer.
func (r *request) overrides() bool {
	headers := contentHeaders(new(catalog.Headers))
	return slices.ContainsFunc(headers[:], func(h contentHeader) bool { return r.hasQuery(h.override) })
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

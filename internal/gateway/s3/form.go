package s3

import (
	"bufio"
	"cmp"
	"crypto/hmac"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

// An upload by form is a PUT whose headers and signature are fields before the file. The file's size is known only at its end,
// since more fields may follow it.

const (
	maxFormText = 32 << 10 // before the file, and as much after it
	// shortForm is read whole before it is stored, since only an object whose size is known can share a stripe or be kept as copies.
	shortForm  = 1 << 20
	formBuffer = 16 << 10
)

var errFormText = refusal(http.StatusBadRequest, "MaxPostPreDataLengthExceededError", "The form has too much besides its file.")

func malformedForm(format string, args ...any) error {
	return refusal(http.StatusBadRequest, "MalformedPOSTRequest", format, args...)
}

type form struct {
	source *io.LimitedReader
	parts  *multipart.Reader
	fields map[string]string // by their names in lower case
	file   *multipart.Part
	size   int64 // of the file so far
	// judge says whether the form's policy allows it with a file of some size.
	judge func(size int64) error
}

// fault names the cause of an error in reading the form.
func (f *form) fault(err error) error {
	if _, known := errors.AsType[s3err.S3Error](err); known || errors.Is(err, admission.ErrOverloaded) {
		return err
	} else if f.source.N <= 0 {
		return errFormText
	}
	return malformedForm("The form cannot be read: %.100v.", err)
}

// readFields stops at the file.
func (f *form) readFields() error {
	for {
		part, err := f.parts.NextRawPart()
		if err == io.EOF {
			return invalidArgument("The form has no field named file.")
		} else if err != nil {
			return f.fault(err)
		}
		name := strings.ToLower(part.FormName())
		if name == "file" {
			f.file = part
			return nil
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return f.fault(err)
		} else if _, twice := f.fields[name]; twice {
			return invalidArgument("The form has the field %.100s twice.", name)
		}
		f.fields[name] = string(value)
	}
}

// Read gives the file. It reaches io.EOF only if the form is whole, and its policy allows a file of that size.
func (f *form) Read(p []byte) (int, error) {
	n, err := f.file.Read(p)
	f.size += int64(n)
	if err == io.EOF {
		return n, cmp.Or(f.judge(f.size), f.skipRest(), io.EOF)
	} else if err != nil {
		return n, f.fault(err)
	}
	return n, nil
}

// skipRest ignores later fields as S3 does, such as the button's. It refuses a second file, which its sender would take for stored.
func (f *form) skipRest() error {
	for f.source.N = maxFormText; ; {
		part, err := f.parts.NextRawPart()
		if err == io.EOF {
			if _, err = io.Copy(io.Discard, f.source); err == nil && f.source.N > 0 {
				return nil
			}
		}
		if err != nil {
			return f.fault(err)
		} else if part.FileName() != "" || strings.EqualFold(part.FormName(), "file") && !isEmpty(part) {
			return invalidArgument("A form can bring only one file.")
		}
	}
}

func isEmpty(part io.Reader) bool {
	n, _ := io.CopyN(io.Discard, part, 1) // the next part reports an error
	return n == 0
}

// authenticateForm reads up to the file, checks the signature and the policy, and puts the fields in the place of the headers.
func (s *server) authenticateForm(r *request) error {
	if r.key != "" || r.bucket == "" {
		return refusal(http.StatusMethodNotAllowed, "MethodNotAllowed", "A form is sent to its bucket, and names the key in a field.")
	} else if err := s.openUnsigned(r); err != nil {
		return err
	}
	f := &form{source: &io.LimitedReader{R: &r.body, N: maxFormText}, fields: map[string]string{}}
	f.parts = multipart.NewReader(f.source, string(r.http.Request.Header.MultipartFormBoundary()))
	if err := f.readFields(); err != nil {
		return err
	}
	signer, err := s.checkFormSignature(f.fields)
	if err != nil {
		return err
	}
	r.actAs(signer)
	policy, err := auth.ParsePOSTPolicyBase64(f.fields["policy"])
	if err != nil {
		return err
	}
	if err := f.fillInFileName(); err != nil {
		return err
	} else if r.key = f.fields["key"]; r.key == "" {
		return invalidArgument("The form needs the field key before its file.")
	}
	judged := maps.Clone(f.fields)
	delete(judged, "awsaccesskeyid")
	delete(judged, "signature")
	f.judge = func(size int64) error {
		if size > maxWriteBytes {
			return s3err.GetEntityTooLargeErr(size, maxWriteBytes)
		}
		return policy.Evaluate(auth.PostPolicyEvalInput{Bucket: r.bucket, Key: r.key, ContentLength: size, Fields: judged})
	}
	if err := f.judgeBefore(r.body.size); err != nil {
		return err
	}
	r.form, r.body.wire.seats = f, s.stallSeats
	return r.adoptFields()
}

// fillInFileName replaces ${filename} in every field, as S3 does. Some browsers send a whole path, with either kind of slash.
func (f *form) fillInFileName() error {
	const variable = "${filename}"
	path := f.file.FileName()
	name := path[strings.LastIndexAny(path, `/\`)+1:]
	added := 0
	for field, value := range f.fields {
		uses := strings.Count(value, variable)
		if added += uses * len(name); uses > 0 && name == "" {
			return invalidArgument("The field %.100q is to have the file's name, and no file was chosen.", field)
		} else if added > maxFormText {
			return errFormText
		}
		f.fields[field] = strings.ReplaceAll(value, variable, name)
	}
	return nil
}

// judgeBefore refuses a form that no file of a request of this length could make right.
func (f *form) judgeBefore(length int64) error {
	shortest := length - 2*maxFormText - formBuffer
	for size := length; ; {
		err := f.judge(size)
		large, ok := errors.AsType[s3err.EntityTooLargeError](err)
		if !ok || large.MaxSizeAllowed < shortest {
			return err
		}
		size = large.MaxSizeAllowed
	}
}

func (s *server) checkFormSignature(fields map[string]string) (credential, error) {
	id, signature, sign := fields["awsaccesskeyid"], fields["signature"], signV2
	if id == "" && fields["x-amz-credential"] == "" || fields["policy"] == "" {
		return credential{}, refusal(http.StatusForbidden, "AccessDenied", "The form needs a policy, a key and a signature before its file.")
	} else if id == "" {
		scope, err := utils.ParseCredentials(fields["x-amz-credential"], s3err.PostAuth)
		if err != nil {
			return credential{}, err
		} else if scope.Region != s.Region {
			return credential{}, s3err.PostAuth.IncorrectRegion(fields["x-amz-credential"], s.Region, scope.Region)
		}
		id, signature, sign = scope.Access, fields["x-amz-signature"], func(secret, policy string) string {
			return hex.EncodeToString(signV4(secret, scope.Date, scope.Region, "s3", terminator, policy))
		}
	}
	c, err := s.findCredential(id, fields[tokenHeader])
	if err == nil && !hmac.Equal([]byte(signature), []byte(sign(c.secret, fields["policy"]))) {
		return credential{}, errSignature
	}
	return c, err
}

// adoptFields drops what the request's own query and headers ask for, since nobody has signed those.
func (r *request) adoptFields() error {
	h := &r.http.Request.Header
	r.http.QueryArgs().Reset()
	h.Del("Trailer")
	counts := func(name string) bool { return hasAnyPrefix(name, joinedHeaders...) && name != "content-length" }
	var unsigned []string
	for name := range h.All() {
		if counts(strings.ToLower(string(name))) {
			unsigned = append(unsigned, string(name))
		}
	}
	for _, name := range unsigned {
		h.Del(name)
	}
	for name, value := range r.form.fields {
		switch name {
		case "acl":
			name = "x-amz-acl"
		case "tagging":
			var document tagging
			if err := (configuration{"Tagging", &document}).decode([]byte(value)); err != nil || document.TagSet == nil {
				return cmp.Or(err, malformed("Tagging must have a TagSet."))
			}
			tags := url.Values{}
			for _, t := range document.TagSet.Tag {
				tags.Add(t.Key, t.Value)
			}
			name, value = "x-amz-tagging", tags.Encode()
		case "x-amz-trailer":
			continue
		}
		if !counts(name) || presignParameters[name] {
			continue
		} else if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return invalidArgument("The field %.100q cannot be kept as a header.", name)
		}
		h.Set(name, value)
	}
	return nil
}

func (s *server) postObject(r *request) error {
	f := r.form
	if f == nil {
		return notImplemented("a POST to an object")
	}
	claim, err := r.claim()
	if err != nil {
		return err
	}
	asked, admitted, err := s.admit(r)
	if err != nil {
		return err
	}
	f.source.R, f.source.N = bufio.NewReaderSize(&r.body, formBuffer), r.body.size+1
	file, size := io.Reader(f), int64(unknownSize)
	if r.body.size <= shortForm {
		whole, release, err := s.readWhole(r, f)
		if err != nil {
			return err
		}
		defer release()
		file, size = whole, int64(whole.Len())
	}
	body, err := r.checked(file, claim)
	if err != nil {
		return err
	}
	c := s.contentOf(r.ctx, body, size)
	if size == unknownSize {
		c.size = r.body.size // for the quota
	}
	o, err := s.storeObject(r, asked, admitted, c)
	if err != nil {
		return err
	}
	s.describeWritten(r, o)
	return r.answerForm(o)
}

func (r *request) answerForm(o *catalog.Object) error {
	f := r.form.fields
	location := r.fiber.Scheme() + "://" + string(r.http.Host()) + strings.TrimSuffix(r.path(), "/") + "/" + httpbinding.EscapePath(r.key, false)
	next, err := url.Parse(cmp.Or(f["success_action_redirect"], f["redirect"]))
	if err == nil && slices.Contains([]string{"http", "https"}, next.Scheme) {
		added := url.Values{"bucket": {r.bucket}, "key": {r.key}, "etag": {quoted(o.ETag())}}.Encode()
		next.RawQuery = strings.TrimPrefix(next.RawQuery+"&"+added, "&")
		r.set("Location", next.String())
		r.response.SetStatusCode(http.StatusSeeOther)
		return nil
	}
	r.set("Location", location)
	switch f["success_action_status"] {
	case "200":
		return nil
	case "201":
		r.response.SetStatusCode(http.StatusCreated)
		return r.writeXML("PostResponse", struct {
			Location, Bucket string
			Key              keyText
			ETag             string
		}{location, r.bucket, echo(r.key), quoted(o.ETag())})
	}
	return r.noContent()
}

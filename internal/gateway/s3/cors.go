package s3

import (
	"encoding/xml"
	"strconv"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// maxCORSBytes is less than S3's 64 KiB, since the rules are in the bucket's record. It holds about 60 origins.
const maxCORSBytes = 4 << 10

func (s *server) putCORS(r *request) error {
	claim, err := r.claim()
	if err != nil {
		return err
	}
	var rules auth.CORSConfiguration
	if err := s.readXML(r, &rules, claim); err != nil {
		return err
	}
	if err := rules.Validate(); err != nil {
		return err
	}
	text, err := xml.Marshal(rules)
	if err != nil {
		return err
	} else if len(text) > maxCORSBytes {
		return s3err.GetMaxMessageLengthExceeded(maxCORSBytes)
	}
	return s.Catalog.Configure(r.commit, r.bucket, func(b *catalog.Settings) { b.CORS = string(text) })
}

func (s *server) deleteCORS(r *request) error {
	if err := s.Catalog.Configure(r.commit, r.bucket, func(b *catalog.Settings) { b.CORS = "" }); err != nil {
		return err
	}
	return r.noContent()
}

func (s *server) getCORS(r *request) error {
	b, err := s.Catalog.Bucket(r.ctx, r.bucket)
	if err != nil {
		return err
	} else if b.Settings.CORS == "" {
		return s3err.GetBucketErr(s3err.ErrNoSuchCORSConfiguration, r.bucket)
	}
	rules, err := auth.ParseCORSOutput([]byte(b.Settings.CORS))
	if err != nil {
		return err
	}
	return r.writeXML("CORSConfiguration", rules)
}

// preflight answers a browser that asks whether a page may make a request. It carries no signature.
func (s *server) preflight(r *request) error {
	r.set("Vary", "Origin, Access-Control-Request-Method, Access-Control-Request-Headers")
	method := auth.CORSHTTPMethod(r.header("Access-Control-Request-Method"))
	headers, err := auth.ParseCORSHeaders(r.header("Access-Control-Request-Headers"))
	switch {
	case err != nil:
		return err
	case r.header("Origin") == "":
		return s3err.GetAPIError(s3err.ErrMissingCORSOrigin)
	case !method.IsValid():
		return s3err.GetInvalidCORSMethodErr(method.String())
	}
	allowed, err := s.applyCORS(r, method, headers)
	if err == nil && !allowed {
		return s3err.GetAPIError(s3err.ErrCORSForbidden)
	}
	return err
}

// allowOrigin lets the page that made a request see the answer, even a refusal, if the bucket's rules say so.
func (s *server) allowOrigin(r *request) error {
	r.set("Vary", "Origin") // also without one, or a cache would give that answer to a page
	if r.header("Origin") == "" {
		return nil
	}
	_, err := s.applyCORS(r, auth.CORSHTTPMethod(r.http.Method()), nil)
	return err
}

// applyCORS sets the headers of the first rule that matches, if any does.
func (s *server) applyCORS(r *request, method auth.CORSHTTPMethod, headers []auth.CORSHeader) (matched bool, _ error) {
	if !ValidBucketName(r.bucket) {
		return false, nil
	}
	settings, err := s.Catalog.Settings(r.ctx, r.bucket)
	if err != nil || settings.CORS == "" {
		return false, err
	}
	rules, err := auth.ParseCORSOutput([]byte(settings.CORS))
	if err != nil {
		return false, err
	}
	rule, _ := rules.IsAllowed(r.header("Origin"), method, headers, "")
	if rule == nil {
		return false, nil
	}
	r.set("Access-Control-Allow-Origin", rule.Origin)
	r.set("Access-Control-Allow-Methods", rule.Methods)
	r.set("Access-Control-Allow-Headers", rule.AllowHeaders)
	r.set("Access-Control-Expose-Headers", rule.ExposedHeaders)
	if rule.Origin != "*" {
		r.set("Access-Control-Allow-Credentials", "true")
	}
	if rule.MaxAge != nil {
		r.set("Access-Control-Max-Age", strconv.Itoa(int(*rule.MaxAge)))
	}
	return true, nil
}

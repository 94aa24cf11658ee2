package s3

import (
	"encoding/xml"
	"strconv"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// maxCORSBytes is less than S3's 64 KiB, since the rules are in the bucket's record. It holds about 60 origins.
const maxCORSBytes = 4 << 10

func (s *server) putCORS(r *request) error {
	if !r.ownsBucket() {
		return errNotOwner
	}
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
	if !r.ownsBucket() {
		return errNotOwner
	}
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
	await, err := s.findRule(r, method, headers)
	if err != nil {
		return err
	}
	rule, err := await()
	if err != nil {
		return err
	} else if rule == nil {
		return s3err.GetAPIError(s3err.ErrCORSForbidden)
	}
	r.applyRule(rule)
	return nil
}

// allowOrigin lets the page that made a request see the answer, even a refusal, if the bucket's rules say so.
// finish must be called before the answer starts.
func (s *server) allowOrigin(r *request) (finish func(), _ error) {
	r.set("Vary", "Origin") // also without one, or a cache would give that answer to a page
	if r.header("Origin") == "" {
		return func() {}, nil
	}
	await, err := s.findRule(r, auth.CORSHTTPMethod(r.http.Method()), nil)
	return func() {
		if rule, err := await(); err != nil {
			r.set("Cache-Control", "no-store") // the page cannot see this answer, and may see the next
		} else if rule != nil {
			r.applyRule(rule)
		}
	}, err
}

// findRule looks for the first rule that matches. A cached one may be a deleted bucket's, so a quorum is asked before
// it counts. That goes on beside the request's own calls, and await gives the outcome, which is nil if no rule matches.
func (s *server) findRule(r *request, method auth.CORSHTTPMethod, headers []auth.CORSHeader) (
	await func() (*auth.CORSAllowanceConfig, error), err error,
) {
	ctx, bucket, key, origin := r.ctx, r.bucket, r.key, r.header("Origin")
	match := func(settings catalog.Settings, err error) (*auth.CORSAllowanceConfig, error) {
		if err != nil || settings.CORS == "" {
			return nil, err
		}
		rules, err := auth.ParseCORSOutput([]byte(settings.CORS))
		if err != nil {
			return nil, err
		}
		rule, _ := rules.IsAllowed(origin, method, headers, "")
		return rule, nil
	}
	var rule *auth.CORSAllowanceConfig
	if ValidBucketName(bucket) {
		rule, err = match(s.Catalog.Settings(ctx, bucket))
	}
	var quorum errgroup.Group
	if rule != nil {
		quorum.Go(func() (err error) {
			rule, err = match(s.Catalog.OwnSettings(ctx, bucket, key))
			return err
		})
	}
	return func() (*auth.CORSAllowanceConfig, error) {
		err := quorum.Wait()
		return rule, err
	}, err
}

func (r *request) applyRule(rule *auth.CORSAllowanceConfig) {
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
}

package s3

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// A policy here can only allow. A bucket's allows anyone to read, and one of temporary credentials picks from what their key may do.
// All else in the language is refused, since to ignore it could allow more than its writer meant.

const (
	maxPolicyBytes = 20 << 10 // as in S3
	arnPrefix      = "arn:aws:s3:::"
)

type policy struct {
	Version   string `json:",omitempty"`
	Id        string `json:",omitempty"`
	Statement oneOrMore[statement]
}

type statement struct {
	Sid       string `json:",omitempty"`
	Effect    string
	Principal json.RawMessage `json:",omitempty"`
	Action    oneOrMore[string]
	Resource  oneOrMore[string]
	Condition map[string]map[string]json.RawMessage `json:",omitempty"`

	NotPrincipal, NotAction, NotResource json.RawMessage `json:",omitempty"`
}

// oneOrMore is a list, which may be written as its only element.
type oneOrMore[T any] []T

func (l *oneOrMore[T]) UnmarshalJSON(text []byte) error {
	if !bytes.HasPrefix(text, []byte("[")) {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	return decodeStrictly(text, (*[]T)(l))
}

func decodeStrictly(text []byte, into any) error {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	if err := d.Decode(into); err != nil {
		return err
	} else if _, err := d.Token(); err != io.EOF {
		return errors.New("something follows its end")
	}
	return nil
}

// repeatedName finds a name that an object has twice. The decoder would keep only the last: an Allow after a Deny, or one of two conditions.
func repeatedName(d *json.Decoder) string {
	opening, _ := d.Token() // the text has been decoded before
	if _, nested := opening.(json.Delim); !nested {
		return ""
	}
	for seen := map[string]bool{}; d.More(); {
		if opening == json.Delim('{') {
			token, _ := d.Token()
			name := fmt.Sprint(token)
			if seen[strings.ToLower(name)] {
				return name
			}
			seen[strings.ToLower(name)] = true
		}
		if name := repeatedName(d); name != "" {
			return name
		}
	}
	_, _ = d.Token()
	return ""
}

type malformedPolicy string

func (m malformedPolicy) Error() string { return string(m) }

func policyFault(format string, args ...any) error {
	return malformedPolicy(fmt.Sprintf(format, args...))
}

// undecodable says where the decoder has stopped, if it knows.
func undecodable(text []byte, err error) error {
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return policyFault("is not JSON on line %d: %v", 1+bytes.Count(text[:min(int(syntax.Offset), len(text))], []byte("\n")), err)
	} else if err == io.EOF {
		return policyFault("is empty")
	}
	return policyFault("is not the JSON of one: %s", strings.TrimPrefix(err.Error(), "json: "))
}

// parsePolicy has check judge each statement too. code is the name of the error for a malformed one.
func parsePolicy(text []byte, code string, check func(statement, catalog.Permit) error) (permits catalog.Permits, err error) {
	defer func() {
		if fault, ok := errors.AsType[malformedPolicy](err); ok {
			err = refusal(http.StatusBadRequest, code, "The policy %.300s.", fault)
		}
	}()
	var p policy
	if !utf8.Valid(text) {
		return nil, policyFault("is not in UTF-8")
	} else if err := decodeStrictly(text, &p); err != nil {
		return nil, undecodable(text, err)
	} else if name := repeatedName(json.NewDecoder(bytes.NewReader(text))); name != "" {
		return nil, policyFault("has %s twice in one place", name)
	} else if len(p.Statement) == 0 {
		return nil, policyFault("has no Statement")
	} else if !slices.Contains([]string{"", "2012-10-17", "2008-10-17"}, p.Version) {
		return nil, policyFault("must have the Version 2012-10-17")
	}
	for _, s := range p.Statement {
		permit, err := s.permit()
		if err == nil {
			err = check(s, permit)
		}
		if err != nil {
			return nil, err
		}
		permits = append(permits, permit)
	}
	return permits, nil
}

func (s statement) permit() (p catalog.Permit, _ error) {
	switch {
	case s.Effect == "Deny":
		return p, notImplemented("policies that deny, but only those that allow")
	case s.Effect != "Allow":
		return p, policyFault("needs the Effect \"Allow\" in each statement, and has %.50q", s.Effect)
	case s.NotPrincipal != nil || s.NotAction != nil || s.NotResource != nil:
		return p, notImplemented("policies with NotPrincipal, NotAction or NotResource")
	case len(s.Action) == 0 || len(s.Resource) == 0:
		return p, policyFault("needs an Action and a Resource in each statement")
	}
	for _, action := range s.Action {
		if action != "*" && !strings.Contains(action, ":") || strings.ContainsAny(action, " \u00a0,") {
			return p, policyFault("has the action %q, where one such as s3:GetObject belongs", action)
		}
	}
	p.Actions = s.Action
	for _, resource := range s.Resource {
		name, isARN := strings.CutPrefix(resource, arnPrefix)
		if !isARN && name != "*" || name == "" {
			return p, policyFault("has the resource %q, where one such as %sBUCKET/* belongs", resource, arnPrefix)
		}
		p.Resources = append(p.Resources, name)
	}
	for operator, keys := range s.Condition {
		for key, text := range keys {
			values := map[string]*[]string{"StringLike": &p.PrefixLike, "StringEquals": &p.PrefixEquals}[operator]
			if values == nil || !strings.EqualFold(key, "s3:prefix") {
				return p, notImplemented("policies with the condition %.50s on %.50s, but only StringLike and StringEquals on s3:prefix", operator, key)
			} else if err := json.Unmarshal(text, (*oneOrMore[string])(values)); err != nil || len(*values) == 0 {
				return p, policyFault("needs one or more strings for s3:prefix")
			}
		}
	}
	if slices.ContainsFunc(slices.Concat(p.Resources, p.PrefixLike, p.PrefixEquals), func(v string) bool { return strings.Contains(v, "${") }) {
		return p, notImplemented("policies with variables")
	}
	return p, nil
}

func parseSessionPolicy(text []byte) (catalog.Permits, error) {
	return parsePolicy(text, "MalformedPolicyDocument", func(s statement, _ catalog.Permit) error {
		if s.Principal != nil {
			return policyFault("of temporary credentials can have no Principal")
		}
		return nil
	})
}

var publicActions = []string{catalog.GetObject, catalog.ListBucket, catalog.GetLocation}

func parseBucketPolicy(text []byte, bucket string) (catalog.Permits, error) {
	return parsePolicy(text, "MalformedPolicy", func(s statement, p catalog.Permit) error {
		var principal struct{ AWS oneOrMore[string] }
		switch {
		case s.Principal == nil:
			return policyFault("needs a Principal in each statement")
		case string(s.Principal) != `"*"` && (decodeStrictly(s.Principal, &principal) != nil || !slices.Equal(principal.AWS, []string{"*"})):
			return notImplemented(`bucket policies for another Principal than "*"; ` + "`regrow key create` gives others access")
		}
		var onBucket, onObjects bool
		for _, resource := range p.Resources {
			name, _, hasKey := strings.Cut(resource, "/")
			if name != bucket {
				return policyFault("has the resource %s, which is not in this bucket", resource)
			}
			onBucket, onObjects = onBucket || !hasKey, onObjects || hasKey
		}
		for _, action := range p.Actions {
			switch getsObjects := strings.EqualFold(action, catalog.GetObject); {
			case !slices.ContainsFunc(publicActions, func(a string) bool { return strings.EqualFold(a, action) }):
				return notImplemented("bucket policies that allow %.50s, but only %s", action, strings.Join(publicActions, ", "))
			case getsObjects && !onObjects:
				return policyFault("allows %s on no object; name %s%s/*", action, arnPrefix, bucket)
			case !getsObjects && !onBucket:
				return policyFault("allows %s on no bucket; name %s%s", action, arnPrefix, bucket)
			case (p.PrefixLike != nil || p.PrefixEquals != nil) && !strings.EqualFold(action, catalog.ListBucket):
				return policyFault("has a condition on s3:prefix, which %s can never meet; give %s a statement of its own", action, catalog.ListBucket)
			}
		}
		return nil
	})
}

// policyOf words what `regrow bucket public` has allowed.
func policyOf(permits catalog.Permits) string {
	p := policy{Version: "2012-10-17"}
	for _, permit := range permits {
		s := statement{Effect: "Allow", Principal: []byte(`"*"`), Action: permit.Actions, Condition: map[string]map[string]json.RawMessage{}}
		for _, name := range permit.Resources {
			s.Resource = append(s.Resource, arnPrefix+name)
		}
		for operator, values := range map[string][]string{"StringLike": permit.PrefixLike, "StringEquals": permit.PrefixEquals} {
			if text, _ := json.Marshal(values); values != nil {
				s.Condition[operator] = map[string]json.RawMessage{"s3:prefix": text}
			}
		}
		p.Statement = append(p.Statement, s)
	}
	text, _ := json.Marshal(p) // which has only strings
	return string(text)
}

func (s *server) getPolicy(r *request) error {
	k, err := s.Catalog.Publication(r.ctx, r.bucket)
	if err != nil {
		return err
	} else if k == nil {
		return refusal(http.StatusNotFound, "NoSuchBucketPolicy", "The bucket is private, and has no policy.")
	}
	r.response.Header.SetContentType("application/json")
	r.response.SetBodyString(cmp.Or(k.Policy, policyOf(k.PublicPermits())))
	return nil
}

func (s *server) putPolicy(r *request) error {
	if !r.ownsBucket() {
		return errNotOwner
	} else if r.body.size > maxPolicyBytes {
		return refusal(http.StatusBadRequest, "MalformedPolicy", "The policy has %d bytes, and may have %d.", r.body.size, maxPolicyBytes)
	}
	claim, err := r.claim()
	if err != nil {
		return err
	}
	body, err := r.checkedBody(claim)
	if err != nil {
		return err
	}
	defer body.finish()
	text, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	text = bytes.TrimPrefix(text, []byte("\uFEFF"))
	permits, err := parseBucketPolicy(text, r.bucket)
	if err != nil {
		return err
	} else if err := s.rationBytes(r, 2*len(text)); err != nil {
		return err
	} else if err := s.Catalog.SetPolicy(r.commit, r.bucket, permits, string(text)); err != nil {
		return err
	}
	return r.noContent()
}

func (s *server) deletePolicy(r *request) error {
	if !r.ownsBucket() {
		return errNotOwner
	} else if _, err := s.Catalog.Bucket(r.ctx, r.bucket); err != nil {
		return err
	} else if err := s.Catalog.Unpublish(r.commit, r.bucket); err != nil {
		return err
	}
	return r.noContent()
}

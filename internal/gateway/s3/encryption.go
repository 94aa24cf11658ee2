package s3

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// Every new object is encrypted with the cluster's own keys, which S3 calls SSE-S3. So a client that asks for that gets what it
// would get anyway, and one that asks for any other kind is refused.

const (
	encryptionHeader = "x-amz-server-side-encryption"
	aes256           = "AES256"
)

var errNotEncrypting = notImplemented("encryption at rest in a lab that stores its data unencrypted")

func checkAlgorithm(name string) error {
	switch {
	case strings.EqualFold(name, aes256):
		return nil
	case strings.HasPrefix(strings.ToLower(name), "aws:"):
		return notImplemented("encryption with %s, since there is no key management service; ask for AES256, which is the default", name)
	}
	return invalidArgument("The only algorithm for server-side encryption is AES256.")
}

// checkEncryption is for a request that begins an object.
func (s *server) checkEncryption(r *request) error {
	name := r.header(encryptionHeader)
	if name == "" {
		return nil
	} else if err := checkAlgorithm(name); err != nil || s.Encrypts {
		return err
	}
	return errNotEncrypting
}

// otherEncryption gives the refusal for an x-amz header that asks for a key other than the cluster's, or else nil.
func otherEncryption(header string) error {
	_, detail, about := strings.Cut(header, "server-side-encryption-")
	switch {
	case about && strings.HasPrefix(detail, "customer-"):
		return notImplemented("encryption with a client's own key (SSE-C); leave out x-amz-%s, and the cluster's keys are used", header)
	case about:
		return notImplemented("x-amz-%s, since there is no key management service; leave it out, and the cluster's keys are used", header)
	}
	return nil
}

func (r *request) setEncrypted(is bool) {
	if is {
		r.set(encryptionHeader, aes256)
	}
}

// encryptionRules change nothing. They are kept because tools such as OpenTofu compare what they get with what they have put.
type encryptionRules struct {
	Rule []encryptionRule
}

type encryptionRule struct {
	Default                *defaultEncryption `xml:"ApplyServerSideEncryptionByDefault"`
	BucketKeyEnabled       bool               // which only KMS has a use for
	BlockedEncryptionTypes *struct{ EncryptionType []string }
	Other                  []otherElement `xml:",any"`
}

type defaultEncryption struct {
	SSEAlgorithm   string
	KMSMasterKeyID string `xml:",omitempty"`
}

func (e encryptionRules) check() error {
	if len(e.Rule) != 1 || len(e.Rule[0].Other) > 0 {
		return refusal(http.StatusBadRequest, "MalformedXML", "An encryption configuration has one Rule, with only the elements that S3 knows.")
	}
	rule := e.Rule[0]
	if b := rule.BlockedEncryptionTypes; b != nil && (len(b.EncryptionType) != 1 || !slices.Contains([]string{"NONE", "SSE-C"}, b.EncryptionType[0])) {
		return invalidArgument("BlockedEncryptionTypes must be NONE or SSE-C. SSE-C is refused either way.")
	}
	if rule.Default == nil {
		return nil
	} else if err := checkAlgorithm(rule.Default.SSEAlgorithm); err != nil || rule.Default.KMSMasterKeyID == "" {
		return err
	}
	return invalidArgument("AES256 takes no KMSMasterKeyID.")
}

func (s *server) putEncryption(r *request) error {
	if err := s.maySetEncryption(r); err != nil {
		return err
	}
	claim, err := r.claim()
	if err != nil {
		return err
	}
	var rules encryptionRules
	if err := s.readXML(r, &rules, claim); err != nil {
		return err
	} else if err := rules.check(); err != nil {
		return err
	}
	text, err := xml.Marshal(rules.Rule[0])
	if err != nil {
		return err
	}
	return s.keepEncryptionRules(r, string(text))
}

// deleteEncryption goes back to the usual rules, as in S3.
func (s *server) deleteEncryption(r *request) error {
	if err := s.maySetEncryption(r); err != nil {
		return err
	} else if err := s.keepEncryptionRules(r, ""); err != nil {
		return err
	}
	return r.noContent()
}

func (s *server) maySetEncryption(r *request) error {
	if !r.ownsBucket() {
		return errNotOwner
	} else if !s.Encrypts {
		return errNotEncrypting
	}
	return nil
}

func (s *server) keepEncryptionRules(r *request, text string) error {
	return s.Catalog.Configure(r.commit, r.bucket, func(b *catalog.Settings) { b.Encryption = text })
}

func (s *server) getEncryption(r *request) error {
	b, err := s.Catalog.Bucket(r.ctx, r.bucket)
	if err != nil {
		return err
	} else if !s.Encrypts {
		return refusal(http.StatusNotFound, "ServerSideEncryptionConfigurationNotFoundError", "This lab stores its data unencrypted.")
	}
	var rule encryptionRule
	if text := b.Settings.Encryption; text != "" {
		if err := xml.Unmarshal([]byte(text), &rule); err != nil {
			return err
		}
	}
	rule.Default = &defaultEncryption{SSEAlgorithm: aes256} // also if it was left out
	return r.writeXML("ServerSideEncryptionConfiguration", encryptionRules{[]encryptionRule{rule}})
}

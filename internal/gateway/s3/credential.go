package s3

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"net/http"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// credential is what a client signs with: a key, or temporary credentials that stem from one.
type credential struct {
	id, secret string
	who        string // the key's id, by which requests are logged, billed and admitted
	key        *catalog.AccessKey
	permits    catalog.Permits
	ends       time.Time // of temporary credentials; zero for a key
}

var rootKey = &catalog.AccessKey{Grants: map[string]catalog.Access{catalog.AnyBucket: catalog.ReadWrite}}

func (s *server) rootCredential() credential {
	return credential{id: s.RootAccess, secret: s.RootSecret, who: s.RootAccess, key: rootKey}
}

func (r *request) actAs(c credential) {
	r.who, r.caller, r.permits, r.sessionEnds = c.who, c.key, c.permits, c.ends
}

// findCredential proves nothing: a signature has still to be checked with its secret.
func (s *server) findCredential(id, token string) (credential, error) {
	if token != "" {
		return s.findSession(id, token)
	} else if id == s.RootAccess {
		return s.rootCredential(), nil
	} else if catalog.IsPublicKey(id) { // earlier releases stored a secret with it, in plain text
		return credential{}, s3err.GetInvalidAccessKeyIdErr(id)
	}
	key, err := s.Catalog.AccessKey(s.ctx, id)
	if err == catalog.ErrNoSuchAccessKey { // one that has expired says so
		return credential{}, s3err.GetInvalidAccessKeyIdErr(id)
	} else if err != nil {
		return credential{}, err
	}
	var find stripe.KeyFinder
	if s.Keys != nil {
		find = s.Keys(s.ctx)
	}
	secret, err := key.OpenSecret(find)
	return credential{id: id, secret: secret, who: id, key: key}, err
}

// A session is the content of a token of temporary credentials. Nothing is stored for it. Its secret is the HMAC of the token under
// its parent's secret, so whoever changes the token knows the secret no more, and both end with the parent.
type session struct {
	ID      string          `cbor:"1,keyasint"`
	Parent  string          `cbor:"2,keyasint"`
	Expires int64           `cbor:"3,keyasint"` // in seconds
	Permits catalog.Permits `cbor:"4,keyasint,omitempty"`
}

var (
	sessionFormat = versioned.Format{Version: 1}

	errInvalidToken = s3err.GetAPIError(s3err.ErrInvalidToken)
	errExpiredToken = refusal(http.StatusBadRequest, "ExpiredToken", "The temporary credentials have expired.")
)

// newSession gives ids the prefix that AWS has for temporary ones, without which versitygw takes no token in a URL.
func newSession(parent credential, until time.Time, permits catalog.Permits) (id, secret, token string) {
	id = "ASIA" + rand.Text()[:16]
	token = base64.RawURLEncoding.EncodeToString(sessionFormat.Encode(session{id, parent.id, until.Unix(), permits}))
	return id, sessionSecret(parent, token), token
}

// sessionSecret is of SHA-256 under the bare secret. No signature of S3's is, so none can be made to give one.
func sessionSecret(parent credential, token string) string {
	mac := hmac.New(sha256.New, []byte(parent.secret))
	mac.Write([]byte("regrow session " + token))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))[:40]
}

func (s *server) findSession(id, token string) (credential, error) {
	var held session
	if text, err := base64.RawURLEncoding.DecodeString(token); err != nil || sessionFormat.Decode(text, &held) != nil || held.ID != id {
		return credential{}, errInvalidToken
	} else if s.Catalog.Now().Unix() >= held.Expires {
		return credential{}, errExpiredToken
	}
	c, err := s.findCredential(held.Parent, "")
	if _, unknown := errors.AsType[s3err.InvalidAccessKeyIdError](err); unknown {
		return c, s3err.GetInvalidAccessKeyIdErr(id)
	}
	c.id, c.secret, c.permits, c.ends = id, sessionSecret(c, token), held.Permits, time.Unix(held.Expires, 0)
	return c, err
}

package pki

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// A renewed certificate is for the key that its process has already. So it is no secret, and anyone may carry it there.

// Renewal has one process's certificates in DER, by the authority that signed each.
type Renewal map[string][]byte

var purposes = []purpose{forCluster, forEtcd, forS3}

// RenewalOf gives the certificates that the operator's folder has for a process, but not those of the user's own authorities.
func RenewalOf(f Folder, name string) Renewal {
	r := Renewal{}
	for _, p := range purposes {
		if c, err := readCertificate(f.pair(name, p)); err == nil && !missing(f.signer(p)) && f.signed(p, c) == nil {
			r[string(p)] = c.Raw
		}
	}
	return r
}

func (f Folder) signed(p purpose, c *x509.Certificate) error {
	authority, err := readCertificate(f.trust(p))
	if err != nil {
		return err
	}
	return c.CheckSignatureFrom(authority)
}

// Take puts in the process's files those certificates that last longer than theirs. Its connections then use them.
func (id *Identity) Take(r Renewal) (err error) {
	id.taking.Lock()
	defer id.taking.Unlock()
	for _, p := range purposes {
		if der := r[string(p)]; der != nil {
			if failure := id.take(p, der); failure != nil {
				err = errors.Join(err, fmt.Errorf("renew %s: %w", id.folder.pair(id.name, p), failure))
			}
		}
	}
	return err
}

func (id *Identity) take(p purpose, der []byte) error {
	path := id.folder.pair(id.name, p)
	own, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return err
	}
	next, err := x509.ParseCertificate(der)
	switch {
	case err != nil:
		return err
	case !id.issued(own.Leaf) || !next.NotAfter.After(own.Leaf.NotAfter):
		return nil
	case id.folder.signed(p, next) != nil:
		return errors.New("this cluster's authority has not signed the new certificate")
	case !slices.Equal(next.RawSubjectPublicKeyInfo, own.Leaf.RawSubjectPublicKeyInfo) || next.Subject.CommonName != id.name:
		return errors.New("the new certificate is for another key, so its file must be copied here")
	case !inForce(next):
		return fmt.Errorf("the new certificate is valid only from %v to %v", next.NotBefore, next.NotAfter)
	}
	return writePair(path, der, own.PrivateKey.(crypto.Signer))
}

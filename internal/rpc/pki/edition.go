package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// ErrUnsigned marks an edition that is forged, damaged, or of another authority.
var ErrUnsigned = errors.New("this cluster's authority has not signed it")

// EditionFile names the copy of the topology that goes to every machine with the authorities' certificates.
func EditionFile(f Folder) string { return filepath.Join(string(f), "trust", "topology") }

// Sign sets an edition's signature. It takes the authority's key, since the topology says how long data is kept,
// and no certificate may shorten that.
func Sign(f Folder, e *topology.Edition) error {
	a, err := f.loadAuthority(forCluster)
	if err == nil {
		e.Signature, err = a.key.Sign(rand.Reader, e.Signed(), crypto.Hash(0))
	}
	return err
}

// Verifier gives the test of what Sign does.
func Verifier(f Folder) (verify func(topology.Edition) error, _ error) {
	authority, err := readCertificate(f.trust(forCluster))
	if err != nil {
		return nil, fmt.Errorf("read the cluster's authority: %w; copy pki/trust from any machine of the cluster, or for a new cluster run `regrow init`", err)
	}
	return func(e topology.Edition) error {
		if authority.CheckSignature(x509.PureEd25519, e.Signed(), e.Signature) != nil {
			return ErrUnsigned
		}
		return nil
	}, nil
}

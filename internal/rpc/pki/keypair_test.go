package pki

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// renewals is a running gateway, and what its operator might install for it.
type renewals struct {
	id                  *Identity
	keys, twin, foreign Folder // the twin is another cluster of the same name
}

func newRenewals(t *testing.T) renewals {
	file, c := newCluster(t, "x", true)
	twin, _ := newCluster(t, "x", true)
	foreign, _ := newCluster(t, "the user's own", true)
	c.Sites[0].Gateways = append(c.Sites[0].Gateways, &topology.Process{Name: "g2", Role: topology.Gateway})
	must(Renew(Beside(file), c, 0))
	return renewals{must(Load(Beside(file), "g1")), Beside(file), Beside(twin), Beside(foreign)}
}

// issue makes the gateway a new certificate, whose life begins at a given time.
func (r renewals) issue(t *testing.T, p purpose, at time.Time) string {
	file := filepath.Join(t.TempDir(), "issued.pem")
	must(0, must(r.keys.loadAuthority(p)).issue(file, templateFor(&topology.Process{Name: "g1", Role: topology.Gateway}, p, nil, at)))
	return file
}

// install says whether a pair then shows the certificate.
func install(from, to string, k *KeyPair) (shown bool) {
	must(0, write(to, must(os.ReadFile(from)), secretMode))
	return k.Current().Leaf.Equal(must(readCertificate(from)))
}

func TestARunningProcessKeepsItsCertificateRatherThanTakeAWrongOne(t *testing.T) {
	r := newRenewals(t)
	for p, pair := range map[purpose]*KeyPair{forCluster: r.id.pair, forEtcd: must(r.id.EtcdPair()), forS3: must(r.id.S3Pair())} {
		other := map[purpose]purpose{forCluster: forEtcd, forEtcd: forS3, forS3: forCluster}[p]
		wrong := map[string]string{
			"its neighbour's":         r.keys.pair("g2", p),
			"another cluster's":       r.twin.pair("g1", p),
			"its own for another use": r.issue(t, other, time.Now()),
			"one that has run out":    r.issue(t, p, time.Now().Add(-2*certificateLife)),
			"one that is yet to be":   r.issue(t, p, time.Now().Add(24*time.Hour)),
		}
		if p != forS3 {
			wrong["a stranger's"] = r.foreign.pair("g1", p)
		}
		for what, file := range wrong {
			if install(file, r.keys.pair("g1", p), pair) || !r.id.Refused() {
				t.Errorf("as %s.pem, it takes %s, or does not tell", p, what)
			}
			if !install(r.issue(t, p, time.Now()), r.keys.pair("g1", p), pair) || r.id.Refused() {
				t.Errorf("as %s.pem, it refuses the right one after %s", p, what)
			}
		}
	}
}

func TestARenewalDoesNotReplaceTheUsersOwnCertificate(t *testing.T) {
	r := newRenewals(t)
	pair, own, ours := must(r.id.S3Pair()), r.foreign.pair("g1", forS3), r.keys.pair("g1", forS3)
	if !install(own, ours, pair) {
		t.Fatal("the user's own is not served from s3.pem")
	}
	if install(r.issue(t, forS3, time.Now()), ours, pair) || !r.id.Refused() {
		t.Error("a renewed s3.pem replaces it, or nothing tells")
	}
	if !install(own, r.keys.ownS3("g1"), pair) || r.id.Refused() {
		t.Fatal("it is not served from https.pem")
	}
	restarted := must(must(Load(r.keys, "g1")).S3Pair())
	if install(r.issue(t, forS3, time.Now()), ours, restarted) || !restarted.Current().Leaf.Equal(pair.Current().Leaf) || restarted.Refused() {
		t.Error("https.pem does not outlast a restart and a renewal")
	}
}

func TestAChainEndsWithItsIntermediate(t *testing.T) {
	r := newRenewals(t)
	intermediate := must(readCertificate(r.issue(t, forEtcd, time.Now().Add(-300*24*time.Hour))))
	file := r.keys.pair("g1", forEtcd)
	must(0, write(file, append(must(os.ReadFile(file)), certificatePEM(intermediate.Raw)...), secretMode))
	if got := must(r.id.EtcdPair()).NotAfter(); !got.Equal(intermediate.NotAfter) {
		t.Errorf("it ends on %v, and its intermediate on %v", got, intermediate.NotAfter)
	}
}

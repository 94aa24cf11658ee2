package meta

import (
	"crypto/tls"
	"os"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// A process whose renewed certificate cannot be read, because it is half copied or belongs to root, goes on with the
// one that it has (docs/operations.md, "Renew certificates"). So running members must still connect to a peer, whose
// own files are in order, when that restarts.
func TestMembersGoOnWithTheirOldCertificatesWhileTheNewOnesCannotBeRead(t *testing.T) {
	for name, halfCopied := range map[string]bool{"the files are whole": false, "the files are half copied": true} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 0)
			restarted := (g.leader() + 1) % len(everyone)
			for i, m := range g.members {
				if file, _, _ := must(pki.Load(pki.Beside(g.file()), m.Name)).Etcd(); halfCopied && i != restarted {
					must(0, os.Truncate(file, 300))
				}
			}

			g.stop(restarted)
			g.start(restarted)
			for began := time.Now(); g.status(restarted).GetLeader() == 0; time.Sleep(100 * time.Millisecond) {
				if time.Since(began) > 45*time.Second {
					t.Fatal("45 s after its restart, a member whose own certificate is sound does not serve")
				}
			}
		})
	}
}

func TestEtcdFindsARenewedCertificateUnderTheSamePath(t *testing.T) {
	g := newGroup(t, 0)
	keys := pki.Beside(g.file())
	f := &pairFile{pair: must(etcdport.LoadCredentials(must(pki.Load(keys, "m0")))).Pair}
	must(0, f.refresh())
	path := f.path()
	old := must(tls.LoadX509KeyPair(path, path)).Leaf
	must(pki.Renew(keys, g.cluster, pki.All))
	must(0, f.refresh())
	if now := must(tls.LoadX509KeyPair(path, path)).Leaf; now.Equal(old) || !now.Equal(f.pair.Current().Leaf) {
		t.Error("it still has the old one")
	}
}

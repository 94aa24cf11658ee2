package ringkeeper

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// gateways are one in each of four sites, named as the site is. None has a ring in its pki folder.
type gateways struct {
	t    *testing.T
	file *topology.Cluster
	dir  string
	root string

	mu      sync.Mutex
	running map[string]*Keeper
	stops   map[string]func()
	cut     map[string]bool
	calls   int
}

func withGateways(t *testing.T, test func(*gateways)) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateways{t: t, file: &topology.Cluster{Name: "test"}, dir: t.TempDir(), root: "the first"}
		g.running, g.stops, g.cut = map[string]*Keeper{}, map[string]func(){}, map[string]bool{}
		for i, name := range strings.Split("abcd", "") {
			id := topology.SiteID(i)
			g.file.Sites = append(g.file.Sites, &topology.Site{ID: id, Name: name, Gateways: []*topology.Process{{Name: name, Site: id}}})
		}
		g.restart("abcd")
		test(g)
	})
}

func (g *gateways) config(name string) Config {
	return Config{
		Cluster: func() *topology.Cluster { return g.file }, Self: g.file.Sites[name[0]-'a'].Gateways[0], RootSecret: g.root,
		PKI: pki.Folder(filepath.Join(g.dir, "pki")), Dir: filepath.Join(g.dir, name), Log: slog.New(slog.DiscardHandler),
	}
}

func (g *gateways) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *gateways) restart(names string) {
	for name := range strings.SplitSeq(names, "") {
		if stop := g.stops[name]; stop != nil {
			stop()
		}
		k, err := Open(g.config(name))
		g.must(err)
		ctx, stop := context.WithCancel(g.t.Context())
		g.mu.Lock()
		g.running[name], g.stops[name] = k, stop
		g.mu.Unlock()
		go k.Run(ctx, func(ctx context.Context, to *topology.Process, r *keyring.Ring) (*protocol.MergedRing, error) {
			g.mu.Lock()
			other, cut := g.running[to.Name], g.cut[name] || g.cut[to.Name]
			g.calls++
			g.mu.Unlock()
			if other == nil || cut {
				return nil, errors.New("no answer")
			}
			return other.Serve(ctx, r)
		})
	}
	g.settle()
}

func (g *gateways) settle() { time.Sleep(2 * mostPause) }

func (g *gateways) cutOff(names string) {
	g.mu.Lock()
	for name := range strings.SplitSeq("abcd", "") {
		g.cut[name] = strings.Contains(names, name)
	}
	g.mu.Unlock()
	g.settle()
}

// add gives a new key to the gateway of site a alone.
func (g *gateways) add() stripe.KeyID {
	ring, err := g.running["a"].now.Load().ring.WithNewKey(time.Now())
	g.must(err)
	_, err = g.running["a"].Serve(g.t.Context(), &ring)
	g.must(err)
	g.settle()
	return ring.Entries[len(ring.Entries)-1].ID
}

func (g *gateways) want(writers string, id stripe.KeyID, problem string) {
	g.t.Helper()
	var got, said string
	for name := range strings.SplitSeq("abcd", "") {
		if g.running[name].Keys().Writing() == id {
			got += name
		}
	}
	for _, p := range g.running["a"].Problems() {
		said += string(p.Kind) + ": " + p.Text
	}
	if got != writers || !strings.Contains(said, problem) || problem == "" && said != "" {
		g.t.Errorf("%q write with %v, want %q; the status says %q, want %q", got, id, writers, said, problem)
	}
}

func (g *gateways) verifies(name string, id stripe.KeyID) bool {
	_, found := g.running[name].Keys().ToVerify(stripe.Extent{Framing: stripe.Authenticated, Key: id})
	return found
}

func TestNoKeyIsUsedUntilThreeSitesHaveItOnDisk(t *testing.T) {
	withGateways(t, func(g *gateways) {
		g.want("abcd", 0, "no-key-ring") // and not with the key that follows from the first S3 key
		g.cutOff("d")
		broken := filepath.Join(g.dir, "c")
		g.must(errors.Join(os.RemoveAll(broken), os.WriteFile(broken, nil, 0o600)))
		id := g.add()
		if g.want("", id, "gateways c, d."); !g.verifies("c", id) {
			t.Error("a gateway does not read with a key that it cannot store")
		}
		g.must(os.Remove(broken))
		g.settle()
		g.want("abc", id, "gateways d.")
		g.cutOff("")
		g.want("abcd", id, "")

		calls := g.calls
		if time.Sleep(time.Hour); g.calls > calls {
			t.Errorf("idle gateways made %d calls", g.calls-calls)
		}
		g.cutOff("abcd")
		g.restart("abcd")
		g.want("abcd", id, "")
	})
}

func TestAGatewayOnAnEmptyOldOrSpoiltDiskGetsTheKeysBack(t *testing.T) {
	withGateways(t, func(g *gateways) {
		first := g.add()
		old, err := os.ReadFile(g.running["b"].file())
		g.must(err)
		second := g.add()
		g.must(os.WriteFile(g.running["b"].file(), old, 0o600))
		g.must(os.WriteFile(g.running["c"].file(), old[:len(old)/2], 0o600))
		g.must(os.Remove(g.running["d"].file()))
		g.restart("bcd")
		if g.want("abcd", second, ""); !g.verifies("c", first) || !g.verifies("d", first) {
			t.Error("the earlier key is lost")
		}
	})
}

func TestTheKeyOfAnEarlierFirstS3KeyIsRemembered(t *testing.T) {
	withGateways(t, func(g *gateways) {
		old, id := keyring.Only(g.root).Writing(), g.add()
		cache := g.running["a"].CacheSecret()
		g.root = "the second"
		g.restart("abcd")
		if g.want("abcd", id, ""); !g.verifies("b", old) || g.running["a"].CacheSecret() != cache {
			t.Error("a new first S3 key has cost the old one's MACs, or the cache")
		}
	})
}

func TestAWrongRingInThePKIFolderIsNamed(t *testing.T) {
	withGateways(t, func(g *gateways) {
		c := g.config("a")
		g.must(pki.WriteKeyRing(pki.KeyRingFile(c.PKI), keyring.OfRootKey("other", "secret", time.Now())))
		if _, err := Open(c); err == nil || !strings.Contains(err.Error(), pki.KeyRingFile(c.PKI)+`: the key ring is of the cluster "other"`) {
			t.Errorf("it starts with %v", err)
		}
	})
}

func TestAGatewayFetchesAKeyThatNobodyHasPassedOn(t *testing.T) {
	withGateways(t, func(g *gateways) {
		g.stops["a"]() // so it only answers
		id, b := g.add(), g.running["b"]
		has := func(id stripe.KeyID) func(*keyring.Keys) bool { return func(k *keyring.Keys) bool { return k.Has(id) } }
		if b.Keys().Has(id) {
			t.Fatal("the key was passed on")
		}
		began := time.Now()
		if b.Fetch(g.t.Context(), has(id)); !b.Keys().Has(id) {
			t.Error("the key was not fetched")
		}
		if b.Fetch(g.t.Context(), has(id+1)); time.Since(began) > time.Second {
			t.Errorf("it took %v to find one key, and that nobody has another", time.Since(began))
		}
	})
}

func TestADistrustIsStoredOnceTheDiskTakesIt(t *testing.T) {
	withGateways(t, func(g *gateways) {
		stolen, a := g.add(), g.running["a"]
		g.cutOff("abcd")
		synctest.Wait() // or the keeper may make its folder again between the two steps
		g.must(errors.Join(os.Rename(a.Dir, a.Dir+".away"), os.WriteFile(a.Dir, nil, 0o600)))
		ring, _ := a.now.Load().ring.Distrusting(stolen)
		answer, err := a.Serve(g.t.Context(), &ring)
		if g.must(err); slices.Contains(answer.OnDisk, stolen) {
			t.Error("a distrust that was not stored is said to be on disk")
		}
		g.want("bcd", stolen, "gateways a.")
		synctest.Wait()
		g.must(errors.Join(os.Remove(a.Dir), os.Rename(a.Dir+".away", a.Dir)))
		g.settle()
		if g.restart("a"); g.verifies("a", stolen) {
			t.Error("a restart has undone the distrust")
		}
	})
}

func TestTheCatalogsDistrustHoldsForAKeyThatComesLater(t *testing.T) {
	withGateways(t, func(g *gateways) {
		first := g.add()
		g.cutOff("d")
		stolen := g.add()
		g.running["d"].Heed([]stripe.KeyID{stolen})
		g.cutOff("")
		g.want("abcd", first, "")
	})
}

func TestACopyThatWasSetAsideIsKeptAndReadAgain(t *testing.T) {
	withGateways(t, func(g *gateways) {
		id, file := g.add(), g.running["a"].file()
		g.cutOff("abcd")
		sound, err := os.ReadFile(file)
		g.must(err)
		for range 2 {
			g.must(os.WriteFile(file, sound[1:], 0o600))
			g.restart("a")
		}
		asides, _ := filepath.Glob(file + ".unused*")
		if len(asides) != 2 {
			t.Fatalf("two copies could not be read, and %v are left", asides)
		}
		g.must(os.WriteFile(asides[0], sound, 0o600)) // the error has passed
		g.restart("a")
		g.want("abcd", id, "")
	})
}

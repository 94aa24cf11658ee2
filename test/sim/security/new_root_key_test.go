package security_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestDataFromBeforeANewRootKeyIsNeverReadWrong(t *testing.T) {
	for name, story := range map[string]struct {
		siteOut    bool
		neighbours int // of the forger, that are down
	}{
		"with all up":            {},
		"with a site out":        {siteOut: true},
		"with one node to spare": {siteOut: true, neighbours: 1},
		"with none to spare":     {siteOut: true, neighbours: 2},
	} {
		t.Run(name, func(t *testing.T) {
			const shape = "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --local-parities 2 --gateways-per-site 2"
			labtest.Simulate(t, shape, func(t *testing.T, c *labtest.Cluster) {
				forged, sound := load.Object{Key: "forged", Seed: 1, Size: 6e6}, load.Object{Key: "sound", Seed: 2, Size: 6e6}
				for _, o := range []load.Object{forged, sound} {
					u, err := c.Clients[0].StartUpload(t.Context(), o)
					c.Must(err)
					c.Must(u.SendParts(t.Context(), 5<<20))
					c.Must(u.Complete(t.Context()))
				}
				hostile, _ := forgeOwnFragment(t, c, forged)
				distrustAllKeys(t, c)
				client := replaceRootKey(c)
				neighbours := slices.DeleteFunc(c.Nodes(c.Sites[0]), func(name string) bool { return name == hostile })
				for _, name := range neighbours[:story.neighbours] {
					c.Lab("kill", name)
				}
				if story.siteOut {
					c.Lab("cut", c.Sites[3])
				}
				c.Eventually("the sound object is read", func() error { return readNothingWrong(t, client, sound) })
				if err := readNothingWrong(t, client, forged); err != nil && story.neighbours < 2 {
					t.Errorf("reads of the forged object give %v", err)
				}
			})
		})
	}
}

// Without its key, a range is read again from other sites.
func TestNewKeysOfEitherKindMakeNoReadDearer(t *testing.T) {
	labtest.Simulate(t, fixture.OneToSpare, func(t *testing.T, c *labtest.Cluster) {
		var stored []load.Object
		store := func(client *load.Client) {
			o := load.Object{Key: fmt.Sprint("image", len(stored)), Seed: uint64(1 + len(stored)), Size: 6e6}
			c.Must(client.Put(t.Context(), o))
			stored = append(stored, o)
		}
		store(c.Clients[0])
		syncKeyRing(t, c, func(r keyring.Ring) (keyring.Ring, error) { return r.WithNewKey(time.Now()) })
		store(c.Clients[0])
		// Each read is of the objects' second megabyte, through gateways that have just started with empty caches.
		cost := func(client *load.Client) float64 {
			before := c.Meter()
			for _, o := range stored {
				_, err := client.GetRange(t.Context(), o, 1e6, 1e6)
				c.Must(err)
			}
			return float64(c.Meter().Total-before.Total) / float64(len(stored)) / 1e6
		}
		restartGateways(c)
		usual := cost(c.Clients[0])
		c.Must(os.Remove(pki.KeyRingFile(c.PKI()))) // so that gateways have only their own copies, and one has none
		c.Lab("destroy", c.Processes("gateway", c.Sites[0])[0].Name)
		fixture.AtMost(t, "bytes between sites for each byte read", cost(replaceRootKey(c)), usual+0.05)
		distrustAllKeys(t, c)
		dear := cost(replaceRootKey(c))
		if t.Logf("before, it was %.2f, and with distrusted keys it is %.2f", usual, dear); dear < usual+0.5 {
			t.Error("distrusted keys still spare the second read")
		}
	})
}

func syncKeyRing(t *testing.T, c *labtest.Cluster, change func(keyring.Ring) (keyring.Ring, error)) {
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	_, err = operator.SyncKeyRing(t.Context(), change)
	c.Must(err)
}

func distrustAllKeys(t *testing.T, c *labtest.Cluster) {
	syncKeyRing(t, c, func(r keyring.Ring) (keyring.Ring, error) { return r.Distrusting(r.IDs()...) })
}

func restartGateways(c *labtest.Cluster) {
	for _, site := range c.Sites {
		gateways := labtest.Names(c.Processes("gateway", site))
		c.Lab("kill", gateways...)
		c.Lab("start", gateways...)
	}
	c.Healed()
}

// replaceRootKey does what docs/security.md says, and gives a client of the first site with the new key.
func replaceRootKey(c *labtest.Cluster) *load.Client {
	_, file := fixture.Stolen(c, "admin")
	c.Must(os.Remove(pki.RootKeyFile(c.PKI())))
	_, err := pki.Init(c.PKI(), file, false)
	c.Must(err)
	restartGateways(c)
	creds := load.Credentials{Region: c.File().Region}
	creds.AccessKey, creds.SecretKey, err = pki.RootKey(c.PKI())
	c.Must(err)
	client := load.NewClient(c.File().Gateways[0].URL, labtest.Bucket, creds)
	if c.Sim != nil {
		client.DialWith(c.Sim.DialS3(c.Sites[0]))
	}
	return client
}

// readNothingWrong reads an object whole, and a range of it. It fails the test if any byte is wrong, even in an answer that breaks off.
func readNothingWrong(t *testing.T, client *load.Client, o load.Object) (failures error) {
	want, _ := io.ReadAll(o.Reader(0, o.Size))
	for _, header := range []http.Header{nil, {"Range": {fmt.Sprint("bytes=0-", 2*forgedAt)}}} {
		answer, err := client.Do(t.Context(), load.Request{Method: http.MethodGet, Key: o.Key, Header: header})
		if err == nil {
			var got []byte
			got, err = io.ReadAll(answer.Body)
			answer.Body.Close()
			if !bytes.HasPrefix(want, got) {
				t.Errorf("a GET of %s with %v gives wrong bytes, and then %v", o.Key, header, err)
			}
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

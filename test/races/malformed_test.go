package races

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// forge has the holders of some positions store a fragment that no gateway wrote.
func (c *cluster) forge(id stripe.ID, size int, positions code.Set) {
	v, data := c.volume(), content(size)
	m := stripe.Manifest{ID: id, PartSize: size / v.Code().Parts(), Shape: v.Shape}
	m.Digests = slices.Repeat([]stripe.Digest{stripe.DigestOf(data)}, len(v.Nodes))
	for p := range positions.All() {
		c.must(c.install(c.holder(p), p, data, m.Marshal()))
	}
}

func TestForgedFragmentsStopNeitherRepairNorTheAudit(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		kept, parts := c.put("kept"), c.volume().Code().Parts()
		forged := []stripe.ID{stripe.NewBlob(999, time.Now()).Stripe(0), stripe.NewBlob(0, time.Now().Add(never)).Stripe(0)}
		for _, id := range forged {
			c.forge(id, 64*parts, code.SetOf(0, 1, 2, 3))
		}
		c.lose(0)()
		c.lose(6)()
		c.verify()

		c.edit(&c.file, func(f *topology.Cluster) { f.Timing = topology.Timing{DeadAfter: never, AbandonAfter: time.Second} })
		c.freed(forged[0], c.everywhere())
		if !c.lists(c.holder(0), 0, kept.stripe()) {
			t.Fatal("the audit took a live stripe too")
		}
	})
}

func TestAMalformedListStopsNoRepair(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("kept")
		phantom := func(length uint32) stripe.Entry {
			return stripe.Entry{ID: stripe.NewBlob(0, time.Now()).Stripe(0), Length: length}
		}
		for name, spoil := range map[string]func([]stripe.Entry) []stripe.Entry{
			"impossible lengths": func(l []stripe.Entry) []stripe.Entry { return append(l, phantom(0), phantom(1<<32-1)) },
			"a wrong length":     func(l []stripe.Entry) []stripe.Entry { l[0].Length++; return l },
			"no end":             func(l []stripe.Entry) []stripe.Entry { return append(l, make([]stripe.Entry, protocol.ListPage)...) },
		} {
			t.Log(name)
			end := intercept(c, protocol.List, at[protocol.ListRequest](c.holder(1)),
				func(_ *protocol.ListRequest, deliver func() (*protocol.Listing, error)) (*protocol.Listing, error) {
					l, err := deliver()
					if err == nil && len(l.Entries) > 0 {
						l.Entries = spoil(l.Entries)
					}
					return l, err
				})
			c.lose(0)()
			end()
			c.verify()
		}
	})
}

func TestAHelperThatSendsNoManifestStopsNoRepair(t *testing.T) {
	simulate(t, options{}, func(t *testing.T, c *cluster) {
		c.put("kept")
		end := intercept(c, protocol.Help, at[protocol.HelpRequest](c.holder(1)),
			func(_ *protocol.HelpRequest, deliver func() (*protocol.Pieces, error)) (*protocol.Pieces, error) {
				pieces, err := deliver()
				for i := 0; err == nil && i < len(pieces.Manifests); i++ {
					pieces.Manifests[i] = []byte("not a manifest")
				}
				return pieces, err
			})
		c.lose(0)()
		end()
		c.verify()
	})
}

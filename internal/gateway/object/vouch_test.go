package object

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

// held is one stripe on nodes that do not test what they hold.
type held struct {
	t         *testing.T
	file      *topology.Cluster
	v         *volume.Volume
	object    []byte
	extent    stripe.Extent
	fragments [][]byte
	lost      code.Set
	calls     atomic.Int64
	disputes  atomic.Int64
	takes     func(code.Position) time.Duration // if it is not nil
	tampers   bool                              // the network does, with pieces that go bare
	bare      atomic.Int64
}

const writersSecret, heldBytes = "the writer's", 20*stripe.BlockSize + 5

// hold writes an object with MACs, or without them as 0.1.0 did.
func hold(t *testing.T, shape code.Shape, macs bool) *held {
	h, label := newHeld(t, shape), stripe.Label{}
	if macs {
		label.Framing, label.MACKey = stripe.Authenticated, keyring.Only(writersSecret).Writing()
	}
	run := make([]byte, label.RunSize(heldBytes))
	label, _ = (&source{body: bytes.NewReader(h.object)}).whole(run, label, heldBytes)
	extents, err := h.gateway(0, writersSecret).attempt(t.Context(), new(blob), newHoldout(h.v), run, []stripe.Label{label}, 0)
	if err != nil {
		t.Fatal(err)
	}
	h.extent = extents[0]
	return h
}

// holdInBand writes it as 0.1.1 did, with the key's band in the stripe's number, and the MACs in a table. No read looks at the label.
func holdInBand(t *testing.T, shape code.Shape, secret string) *held {
	sum := func(key []byte, message ...[]byte) []byte {
		mac := hmac.New(sha256.New, key)
		mac.Write(slices.Concat(message...))
		return mac.Sum(nil)
	}
	const tableSize = 21 * 6
	h, label := newHeld(t, shape), stripe.Label{Meta: make([]byte, tableSize)}
	id, key := stripe.Blob{}.Stripe(uint16(4096+1024*bandOf(secret))), sum([]byte(secret), []byte("regrow: the tags of blocks"))
	run := make([]byte, label.RunSize(heldBytes))
	label, _ = (&source{body: bytes.NewReader(h.object)}).whole(run, label, heldBytes)
	first := stripe.SealRun(id, run, 0, label)
	table := run[first-4-tableSize:]
	for i, block := range slices.Collect(slices.Chunk(run[first:], stripe.BlockSize+4)) {
		copy(table[6*i:], sum(key, binary.BigEndian.AppendUint64(id[:], uint64(first+i*(stripe.BlockSize+4))), block)[:6])
	}
	c := h.v.Code()
	h.extent = label.Extent(stripe.Ref{ID: id, Volume: h.v.ID}, c.PartSize(len(run)), first)
	coded := make([]byte, c.Fragments()*c.Parts()*int(h.extent.PartSize))
	c.Encode(coded, run)
	h.fragments = buffer.Rows(coded, c.Fragments())
	return h
}

func bandOf(secret string) int { return stripe.BandOf(sha256.Sum256([]byte(secret))) }

func newHeld(t *testing.T, shape code.Shape) *held {
	h := &held{t: t, file: simulate.Uniform("mbr", shape.Sites, shape.Width(), 1, 1, 0), v: &volume.Volume{ID: 1, Shape: shape}}
	for _, site := range h.file.Sites {
		h.v.Sites = append(h.v.Sites, site.ID)
		for _, n := range site.Nodes {
			h.v.Nodes = append(h.v.Nodes, n.ID)
		}
	}
	h.object, h.fragments = make([]byte, heldBytes), make([][]byte, len(h.v.Nodes))
	_, _ = rand.NewChaCha8([32]byte{}).Read(h.object)
	return h
}

// heldSites is what one gateway reaches of them.
type heldSites struct {
	Sites
	*held
	gatherer *gather.Gatherer
	health   *placement.Health
	peers    health.Table
}

func (s *heldSites) Health() *placement.Health  { return s.health }
func (s *heldSites) Peers() *health.Table       { return &s.peers }
func (s *heldSites) Gatherer() *gather.Gatherer { return s.gatherer }

func (s *heldSites) Owner([]byte) *topology.Process { return nil }

func (s *heldSites) Spread(_ context.Context, v *volume.Volume, site topology.SiteID, _, fragments []byte, _ pace.Class, _ time.Duration) (*protocol.Spreading, error) {
	c := v.Code()
	for i, f := range buffer.Rows(bytes.Clone(fragments), c.Width()) {
		s.fragments[int(site)*c.Width()+i] = f
	}
	return &protocol.Spreading{Outcomes: slices.Repeat([]protocol.Outcome{protocol.Durable}, c.Width())}, nil
}

func (h *held) gateway(site topology.SiteID, secret string) *Archive {
	m, near, views := clustermap.New(nil, nil), gather.NewSite(h.help), map[topology.SiteID]placement.View{}
	m.Snapshot().Volumes[h.v.ID] = h.v
	for _, id := range h.v.Sites {
		views[id] = placement.View{}
	}
	near.Guard = func(ctx context.Context, _ topology.NodeID, _ time.Duration) (context.Context, context.CancelFunc) {
		return context.WithCancel(ctx)
	}
	file := func() *topology.Cluster { return h.file }
	far := func(ctx context.Context, q *protocol.SumRequest) (*protocol.Pieces, error) {
		pieces, _, err := near.Sum(ctx, q)
		return pieces, err
	}
	keys := keyring.Only(secret)
	return New(Config{
		Cluster: file, Map: m, Keys: func() *keyring.Keys { return keys }, Dispute: func(*volume.Volume, stripe.ID) { h.disputes.Add(1) }, Log: slog.New(slog.DiscardHandler),
		Sites: &heldSites{held: h, gatherer: &gather.Gatherer{Site: site, Cluster: file, Near: near, Far: far}, health: placement.NewHealth(h.file, views)},
	})
}

func (h *held) help(ctx context.Context, _ topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
	h.calls.Add(1)
	helper, err := code.ParseHelper(q.Helper)
	if err != nil || h.lost.Has(helper.Position) {
		return nil, errors.New("no answer")
	}
	if h.takes != nil && pace.Sleep(ctx, h.takes(helper.Position)) != nil {
		return nil, ctx.Err()
	}
	cut, pieces := q.Batch.Cuts[0], &protocol.Pieces{RequestHash: q.Batch.RequestHash(q.Helper)}
	var rows [][]byte
	for _, part := range helper.Parts {
		rows = append(rows, h.fragments[helper.Position][part*int(cut.PartSize)+int(cut.Offset):][:cut.Length])
	}
	pieces.Chunks = [][]byte{slices.Concat(rows...)}
	if helper.Combine != nil {
		pieces.Chunks[0] = make([]byte, helper.Rows()*int(cut.Length))
		helper.Combine.Run(buffer.Rows(pieces.Chunks[0], helper.Rows()), rows)
	}
	if q.Batch.Bare && h.tampers {
		h.bare.Add(1)
		pieces.Chunks[0][pieces.Len()/2]++
	}
	return pieces, nil
}

// forge changes five of the object's bytes, and leaves their checksum as it was. It does so at some positions, or if none are given at
// their first holder, as if the object had been written so.
func (h *held) forge(at int, positions code.Set) code.Set {
	at = int(h.extent.Offset) + at/stripe.BlockSize*h.extent.Framing.Stride() + at%stripe.BlockSize
	return h.flip(at, binary.LittleEndian.AppendUint32([]byte{1}, crc32.MakeTable(crc32.Castagnoli)[1]), positions)
}

// flip is forge for any bits of the stripe's data.
func (h *held) flip(at int, bits []byte, positions code.Set) code.Set {
	c, size := h.v.Code(), int(h.extent.PartSize)
	change, coded := make([]byte, c.DataParts()*size), make([]byte, c.Fragments()*c.Parts()*size)
	copy(change[at:], bits)
	c.Encode(coded, change)
	if positions.Empty() {
		positions = code.SetOf(c.Holder(at / size))
	}
	for p := range positions.All() {
		subtle.XORBytes(h.fragments[p], h.fragments[p], buffer.Rows(coded, c.Fragments())[p])
	}
	return positions
}

// sameAs stands in for the catalog's MD5.
type sameAs struct {
	bytes.Buffer
	want []byte
}

func (s *sameAs) Check() error {
	if !bytes.Equal(s.Bytes(), s.want) {
		return errors.New("other bytes")
	}
	return nil
}

func wholeOf(object []byte, extents ...stripe.Extent) stripe.Whole {
	return stripe.Whole{Extents: extents, NewVerifier: func() stripe.Verifier { return &sameAs{want: object} }}
}

// read fails the test if it gets wrong bytes.
func (h *held) read(a *Archive, offset, length int) error {
	h.t.Helper()
	body, err := a.Read(stripe.Within(h.t.Context(), []stripe.Whole{wholeOf(h.object, h.extent)}), []stripe.Extent{h.extent}, int64(offset), int64(length))
	if err != nil {
		return err
	}
	defer body.Close()
	got, err := io.ReadAll(body)
	if !bytes.HasPrefix(h.object[offset:], got) || err == nil && len(got) != length {
		h.t.Errorf("%d bytes at %d are wrong", length, offset)
	}
	return err
}

const forgedAt = 5*stripe.BlockSize + 100

// readAll reads a range and the whole in every site.
func (h *held) readAll(secret string) (err error) {
	h.t.Helper()
	for _, site := range h.v.Sites {
		a := h.gateway(site, secret)
		err = errors.Join(err, h.read(a, forgedAt-50, 100), h.read(a, 0, heldBytes))
	}
	return err
}

func writersKeys() *keyring.Keys { return keyring.Only(writersSecret) }

// secretOfBand finds another secret, whose key has the writer's band or not.
func secretOfBand(same bool) string {
	for i := 0; ; i++ {
		if secret := fmt.Sprint(i); same == (bandOf(secret) == bandOf(writersSecret)) {
			return secret
		}
	}
}

// forEachStripe tries each kind of code, as it is written now, as 0.1.0 and 0.1.1 wrote it, and after the secret was replaced.
func forEachStripe(t *testing.T, test func(h *held, secret string, hasMACs bool)) {
	local := code.Shape{Profile: "local", Sites: 4, PerSite: 4}
	for _, shape := range []code.Shape{
		local, local.Copies(), {Profile: "local", Sites: 3, PerSite: 4}, {Profile: "rs", Sites: 4, PerSite: 3}, {Profile: "mbr", Sites: 4, PerSite: 3},
	} {
		for name, secret := range map[string]string{
			"MACs": writersSecret, "no MACs": writersSecret, "another key": secretOfBand(false),
			"its own band": writersSecret, "another band": secretOfBand(false), "another key of the band": secretOfBand(true),
		} {
			t.Run(fmt.Sprint(shape, " with ", name), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					h := hold(t, shape, name != "no MACs")
					if strings.HasSuffix(name, "band") {
						h = holdInBand(t, shape, writersSecret)
					}
					_, trusted := keyring.Only(secret).ToVerify(h.extent)
					test(h, secret, trusted)
				})
			})
		}
	}
}

func TestAReadGetsTheRightBytesPastAForger(t *testing.T) {
	for name, story := range map[string]func(*held){
		"a node": func(h *held) { h.forge(forgedAt, code.Set{}) },
		"a site": func(h *held) { h.forge(forgedAt, h.v.Positions(0)) },
		"a node, with a site out": func(h *held) {
			h.forge(forgedAt, code.Set{})
			h.lost = h.v.Positions(2)
		},
		"a helper of a range that is lost": func(h *held) {
			h.lost = h.forge(forgedAt, code.Set{})
			h.forge(forgedAt, code.SetOf(code.Position(h.v.Width()-1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachStripe(t, func(h *held, secret string, _ bool) {
				story(h)
				if err := h.readAll(secret); err != nil {
					h.t.Error(err)
				}
			})
		})
	}
}

func TestForgedTagsChangeNoRead(t *testing.T) {
	forEachStripe(t, func(h *held, secret string, hasMACs bool) {
		if h.extent.Framing == stripe.Authenticated && secret == writersSecret {
			at, size := h.extent.Blocks(0, forgedAt/stripe.BlockSize)
			h.flip(at+size-1, []byte{1}, h.v.Positions(0))
		} else if at, size := h.extent.MACTable(); h.extent.HasMACTable() && secret == writersSecret {
			for p := range h.v.Positions(0).All() {
				clear(h.fragments[p][at:][:size])
			}
		}
		if err := h.readAll(secret); err != nil || (hasMACs && secret == writersSecret) != (h.disputes.Load() > 0) {
			h.t.Errorf("%d disputes: %v", h.disputes.Load(), err)
		}
	})
}

func TestWhatIsLeftToAHashCostsNoMoreAndMisleadsNoRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := hold(t, code.Shape{Profile: "rs", Sites: 4, PerSite: 3}, false)
		h.file.CacheBytes = 1 << 20
		calls := func(a *Archive, ctx context.Context) int64 {
			h.calls.Store(0)
			body, err := a.Read(ctx, []stripe.Extent{h.extent}, forgedAt-50, 100)
			if err != nil {
				t.Fatal(err)
			}
			body.Close()
			return h.calls.Load()
		}
		confirmed, a := calls(h.gateway(3, writersSecret), t.Context()), h.gateway(3, writersSecret)
		h.forge(forgedAt, code.Set{})
		if hashed := calls(a, stripe.Hashed(t.Context())); hashed > 2 || confirmed <= 2 { // the block lies on two nodes
			t.Errorf("it takes %d calls, and to confirm it %d", hashed, confirmed)
		}
		if err := h.read(a, forgedAt-50, 100); err != nil {
			t.Error(err)
		}
	})
}

func TestWithNoFragmentToSpareAllIsReadAndTagsStillHold(t *testing.T) {
	forEachStripe(t, func(h *held, secret string, _ bool) {
		for p := code.Position(len(h.v.Nodes) - 1); p > 0 && h.v.Code().Decodable(h.lost.With(p)); p-- {
			h.lost = h.lost.With(p)
		}
		if err := h.readAll(secret); err != nil {
			h.t.Error(err)
		}
		h.forge(forgedAt, h.v.Positions(0))
		_ = h.readAll(secret) // but no wrong bytes
	})
}

// Such a key would take true MACs for forged. So `regrow init` makes none, in all the bands that there are.
func TestWhatAnEarlierKeyOfTheSameBandTaggedIsReadWithASiteOut(t *testing.T) {
	dir := t.TempDir()
	next := func() string {
		_ = os.Remove(pki.RootKeyFile(pki.Folder(dir)))
		_, err := pki.Init(pki.Folder(dir), (&topology.Cluster{Name: "test"}).Index(), false)
		access, secret, unread := pki.RootKey(pki.Folder(dir))
		if err := errors.Join(err, unread); err != nil {
			t.Fatal(err)
		}
		return pki.MACSecret(access, secret)
	}
	secrets := []string{next()}
	_ = os.Remove(filepath.Join(dir, "root-key.used")) // as if 0.1.0 had made the folder
	for len(secrets) < stripe.Bands {
		secrets = append(secrets, next())
	}
	synctest.Test(t, func(t *testing.T) {
		for i, earlier := range secrets {
			h := holdInBand(t, code.Shape{Profile: "rs", Sites: 4, PerSite: 3}, earlier)
			h.lost = h.v.Positions(2)
			for j, later := range secrets[i+1:] {
				if _, sameBand := keyring.Only(later).ToVerify(h.extent); i == 0 || sameBand {
					if err := h.readAll(later); err != nil {
						t.Fatalf("key %d does not read what key %d wrote: %v", i+1+j, i, err)
					}
				}
			}
		}
	})
	next() // which has to share a band, and must not look for a free one for ever
}

func TestStaleNewsOfDeadSitesMakesNoForgerBelieved(t *testing.T) {
	forEachStripe(t, func(h *held, secret string, _ bool) {
		h.forge(forgedAt, code.Set{})
		a := h.gateway(0, secret)
		a.Sites.(*heldSites).health = placement.NewHealth(h.file, map[topology.SiteID]placement.View{0: {}})
		if err := h.read(a, forgedAt-50, 100); err != nil {
			h.t.Error(err)
		}
	})
}

func TestMACsCostNoCallButOneForATableThatLiesApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rs := code.Shape{Profile: "rs", Sites: 4, PerSite: 3}
		for h, want := range map[*held]int64{
			hold(t, rs, true): 10, hold(t, rs.Copies(), true): 10,
			holdInBand(t, rs, writersSecret): 11, holdInBand(t, rs.Copies(), writersSecret): 10,
		} {
			a := h.gateway(0, writersSecret)
			var reads sync.WaitGroup
			for range 10 {
				reads.Go(func() {
					if err := h.read(a, 3*stripe.BlockSize, 100); err != nil {
						t.Error(err)
					}
				})
			}
			if reads.Wait(); h.calls.Load() != want {
				t.Errorf("ten ranges of %v in framing %d took %d calls, not %d", h.v.Shape, h.extent.Framing, h.calls.Load(), want)
			}
		}
	})
}

// Every disk is slow, and that of the MACs slowest, so no read ends for seconds.
func TestReadsThatWaitForTagsHideNoOverloadAndAddNoWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := holdInBand(t, code.Shape{Profile: "rs", Sites: 4, PerSite: 3}, writersSecret)
		a, gate := h.gateway(0, writersSecret), admission.New(func() int { return 4 })
		var mu sync.Mutex
		var asked code.Set
		h.takes = func(p code.Position) time.Duration {
			mu.Lock()
			defer mu.Unlock()
			asked = asked.With(p)
			if p == h.v.Code().Holder(0) {
				return 5 * time.Second
			}
			return 300 * time.Millisecond
		}
		const at = 10 * stripe.BlockSize
		var reads sync.WaitGroup
		for range 200 {
			reads.Go(func() {
				ticket, err := gate.Enter(t.Context(), admission.Request{Allowance: 100 * time.Millisecond})
				if err != nil {
					return
				}
				defer ticket.Leave()
				ctx, watch, cancel := ticket.Watch(t.Context(), time.Minute)
				defer cancel()
				defer watch.Stop()
				if r, err := a.Read(ctx, []stripe.Extent{h.extent}, at, 100); err != nil {
					t.Error(err)
				} else {
					r.Close()
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		if gate.State().Refused == 0 {
			t.Error("after a second of overload, none has been refused")
		}
		reads.Wait()
		if asked.Len() != 2 {
			t.Errorf("positions %v were asked for one block and its MACs", asked)
		}
	})
}

// get waits for an extent's MACs, as a read does that has its blocks.
func (t *tables) get(ctx context.Context, e stripe.Extent, read func(context.Context) []byte) []byte {
	found := t.claim(ctx, e, read)
	defer t.leave(e, found)
	return found.await(ctx)
}

func TestTheTablesOfTagsStayWithinTheirRoom(t *testing.T) {
	e := stripe.Extent{Length: stripe.MaxRun}
	all := &tables{room: 3 * tableWeight(e), kept: map[stripe.Extent]*table{}}
	for e.Offset = range 10 {
		all.get(t.Context(), e, func(context.Context) []byte { return []byte{1} })
	}
	if all.forget(e); len(all.kept) != 2 || all.room != tableWeight(e) {
		t.Errorf("%d are kept, with room for %d bytes", len(all.kept), all.room)
	}
}

func TestAReadOfTagsLastsWhileAnyoneWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := stripe.Extent{Length: stripe.MaxRun}
		all := &tables{room: tableWeight(e), kept: map[stripe.Extent]*table{}}
		var begun, ended atomic.Int32
		get := func(patience time.Duration) []byte {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			return all.get(ctx, e, func(ctx context.Context) []byte {
				begun.Add(1)
				select {
				case <-time.After(time.Second):
					return []byte{1}
				case <-ctx.Done():
					ended.Add(1)
					return nil
				}
			})
		}
		get(time.Millisecond)
		synctest.Wait()
		if ended.Load() != 1 || len(all.kept) != 0 || all.room != tableWeight(e) {
			t.Fatal("a read that nobody waits for goes on, or is kept")
		}
		for range 15 { // none waits for as long as the read takes
			go get(350 * time.Millisecond)
			time.Sleep(100 * time.Millisecond)
		}
		if get(time.Millisecond) == nil || begun.Load() != 2 {
			t.Errorf("after %d reads there are no MACs", begun.Load())
		}
	})
}

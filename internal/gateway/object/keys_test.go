package object

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// sealedSites has all the nodes of a site refuse a stripe.
type sealedSites struct{ Sites }

func (sealedSites) Spread(_ context.Context, v *volume.Volume, _ topology.SiteID, _, _ []byte, _ pace.Class, _ time.Duration) (*protocol.Spreading, error) {
	return &protocol.Spreading{Outcomes: []protocol.Outcome{protocol.Sealed}}, nil
}

func (h *held) gatewayWith(site topology.SiteID, r keyring.Ring) *Archive {
	a, keys := h.gateway(site, writersSecret), r.Keys(r.Entries[0])
	a.Keys = func() *keyring.Keys { return keys }
	return a
}

// holdEncrypted stores an object at the third attempt.
func holdEncrypted(t *testing.T, shape code.Shape) (*held, keyring.Ring) {
	h := newHeld(t, shape)
	ring, _ := keyring.Ring{}.WithNewKey(time.Now())
	a, b := h.gatewayWith(0, ring), new(blob)
	run, err := a.Load(stripe.Label{Key: "the object's name"}, bytes.NewReader(h.object), heldBytes)
	if err != nil {
		t.Fatal(err)
	}
	var extents []stripe.Extent
	for i, sites := range []Sites{sealedSites{a.Sites}, sealedSites{a.Sites}, a.Sites} {
		a.Sites = sites
		if extents, err = a.attempt(t.Context(), b, newHoldout(h.v), run.data, []stripe.Label{run.label}, 0); (err == nil) != (i == 2) {
			t.Fatalf("attempt %d: %v", i, err)
		}
	}
	h.extent = extents[0]
	return h, ring
}

func forEachEncrypted(t *testing.T, test func(*held, keyring.Ring)) {
	local := code.Shape{Profile: "local", Sites: 4, PerSite: 4}
	for _, shape := range []code.Shape{local, local.Copies(), {Profile: "mbr", Sites: 4, PerSite: 3}} {
		t.Run(shape.String(), func(t *testing.T) { test(holdEncrypted(t, shape)) })
	}
}

func TestAnEncryptedStripeThatWasWrittenAgainShowsNothingAndReadsBack(t *testing.T) {
	forEachEncrypted(t, func(h *held, ring keyring.Ring) {
		if all := bytes.Join(h.fragments, nil); bytes.Contains(all, h.object[forgedAt:][:16]) || bytes.Contains(all, []byte("name")) {
			h.t.Error("a fragment shows the object")
		}
		a := h.gatewayWith(1, ring)
		if err := errors.Join(h.read(a, 0, heldBytes), h.read(a, forgedAt, 40_000)); err != nil {
			h.t.Error(err)
		}
		a.cache = newCache(1 << 20)
		if err := errors.Join(h.read(a, 0, heldBytes), h.read(a, 0, heldBytes), h.read(a, forgedAt, 40_000)); err != nil {
			h.t.Errorf("through the cache: %v", err)
		}
		runs, err := a.Labels(h.t.Context(), protocol.QuarantinedStripe{Ref: h.extent.Ref(), Length: uint32(len(h.fragments[0]))})
		if err != nil || len(runs) != 1 || runs[0].Label.Key != "the object's name" || runs[0].Extent != h.extent {
			h.t.Errorf("its labels are %+v: %v", runs, err)
		}
	})
}

func TestAForgedEncryptedBlockIsReadRoundAlsoAfterItsKeyIsDistrusted(t *testing.T) {
	forEachEncrypted(t, func(h *held, ring keyring.Ring) {
		h.forge(forgedAt, code.Set{})
		distrusted, _ := ring.Distrusting(ring.IDs()...)
		for _, r := range []keyring.Ring{ring, distrusted} {
			h.disputes.Store(0)
			for _, site := range h.v.Sites {
				a := h.gatewayWith(site, r)
				if err := errors.Join(h.read(a, forgedAt-50, 100), h.read(a, 0, heldBytes)); err != nil {
					h.t.Error(err)
				}
			}
			if !h.v.Shape.Whole() && h.disputes.Load() == 0 {
				h.t.Error("the forgery was not reported")
			}
		}
	})
}

func TestAMissingKeyIsFetchedOrNamedAndIsNoDamage(t *testing.T) {
	forEachEncrypted(t, func(h *held, ring keyring.Ring) {
		a := h.gateway(1, writersSecret)
		err := h.read(a, 0, heldBytes)
		if !errors.Is(err, stripe.ErrNoKey) || errors.Is(err, stripe.ErrUnreadable) || h.calls.Load()+h.disputes.Load() > 0 {
			h.t.Errorf("%v, after %d calls and %d disputes", err, h.calls.Load(), h.disputes.Load())
		}
		a.FetchKeys = func(context.Context, func(*keyring.Keys) bool) { a.Keys = h.gatewayWith(1, ring).Keys }
		if err := h.read(a, 0, heldBytes); err != nil {
			h.t.Error(err)
		}
	})
}

func TestNothingIsWrittenWithoutAKey(t *testing.T) {
	h := newHeld(t, code.Shape{Profile: "local", Sites: 4, PerSite: 4})
	a := h.gateway(0, writersSecret)
	a.Keys = func() *keyring.Keys { return keyring.OfRootKey("", writersSecret, time.Now()).Keys(keyring.Entry{}) }
	_, written := a.Write(t.Context(), 0, stripe.Label{}, bytes.NewReader(h.object), heldBytes)
	_, loaded := a.Load(stripe.Label{}, bytes.NewReader(h.object), heldBytes)
	if !errors.Is(written, stripe.ErrNoKey) || !errors.Is(loaded, stripe.ErrNoKey) {
		t.Errorf("a write gives %v, and packing %v", written, loaded)
	}
}

func TestAWriteThatIsUnderWayStoresNoMoreWithADistrustedKey(t *testing.T) {
	h := newHeld(t, code.Shape{Profile: "local", Sites: 4, PerSite: 4})
	ring, _ := keyring.Ring{}.WithNewKey(time.Now())
	run, err := h.gatewayWith(0, ring).Load(stripe.Label{}, bytes.NewReader(h.object), heldBytes)
	if err != nil {
		t.Fatal(err)
	}
	later := h.gatewayWith(0, ring.Heeding(ring.IDs()))
	if _, err := later.place(t.Context(), new(blob), placement.Coded, run.data, []stripe.Label{run.label}); err != errDistrusted {
		t.Errorf("its next stripe gives %v", err)
	}
}

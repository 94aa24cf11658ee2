package reclaim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

var errBehind = errors.New("the metadata is behind the nodes")

func behind() func(context.Context) error { return func(context.Context) error { return errBehind } }

func TestNothingIsDeadOnTheWordOfACatalogThatIsBehind(t *testing.T) {
	s, uncommitted := newSite(t, 2, 1)
	s.config.Begin = behind
	r, ctx, v := New(s.config), t.Context(), s.config.Map.Snapshot().Volumes[1]
	if _, err := r.erase(ctx, uncommitted, time.Time{}, byRecord); !errors.Is(err, errBehind) {
		t.Errorf("erasing gives %v", err)
	}
	if dead, err := r.Settle(ctx, v, idsOf(uncommitted)); !errors.Is(err, errBehind) || len(dead) > 0 {
		t.Errorf("a repair may skip %v: %v", dead, err)
	}
	// Those attempts have buried the stripes, and that is no proof either.
	whole := listing.Stripe{Entry: stripe.Entry{ID: uncommitted[0].ID, Length: uint32(v.Code().Parts())}, Has: code.SetOf(0)}
	if dead, _, err := r.Sift(ctx, v, []listing.Stripe{whole}, whole.Has); !errors.Is(err, errBehind) || len(dead) > 0 {
		t.Errorf("a repair may skip %v: %v", dead, err)
	}
}

func TestARepairSkipsTornWritesAndNoOthers(t *testing.T) {
	s, uncommitted := newSite(t, 2, 1)
	r, v := New(s.config), s.config.Map.Snapshot().Volumes[1]
	line := func(id stripe.ID, has ...code.Position) listing.Stripe {
		return listing.Stripe{Entry: stripe.Entry{ID: id, Length: uint32(v.Code().Parts())}, Has: code.SetOf(has...)}
	}
	torn, slow, committed := line(uncommitted[0].ID, 0), line(uncommitted[1].ID, 0, 1), line(s.lists[1][2], 0)
	dead, _, err := r.Sift(t.Context(), v, []listing.Stripe{torn, slow, committed}, code.SetOf(0, 1))
	if err != nil || !slices.Equal(dead, []stripe.ID{torn.ID}) {
		t.Errorf("it skips %v, want %v: %v", dead, torn.ID, err)
	}
}

func TestARepairBuriesWhatItSkipsUnlessThatIsOneNodesWord(t *testing.T) {
	s, _ := newSite(t, 2, 1)
	s.config.Begin = func() func(context.Context) error { return func(context.Context) error { return nil } }
	r, v := New(s.config), s.config.Map.Snapshot().Volumes[1]
	all, siteB := v.Everywhere(), v.Positions(1)
	for name, c := range map[string]struct {
		seen   Presence
		buried bool
	}{
		"one node has it":              {Presence{Lacking: all.Without(5)}, false},
		"only a silent site may":       {Presence{Lacking: all.Minus(siteB), Silent: siteB}, false},
		"two nodes have it":            {Presence{Lacking: all.Without(5).Without(9)}, true},
		"half of the nodes are silent": {Presence{Lacking: code.SetOf(0, 1, 2, 3, 8, 9), Silent: siteB.With(10).With(11)}, true},
	} {
		torn, failed, committed := stripe.NewBlob(0, time.Now()).Stripe(0), stripe.NewBlob(0, time.Now()).Stripe(0), s.lists[1][2]
		s.seen = map[stripe.ID]Presence{torn: c.seen, failed: c.seen, committed: c.seen}
		line := func(id stripe.ID) listing.Stripe {
			return listing.Stripe{Entry: stripe.Entry{ID: id, Length: uint32(v.Code().Parts())}}
		}
		sifted, _, err := r.Sift(t.Context(), v, []listing.Stripe{line(committed), line(torn)}, code.SetOf(0, 1))
		s.must(err)
		settled, err := r.Settle(t.Context(), v, []stripe.ID{committed, failed})
		s.must(err)
		dead := slices.Concat(sifted, settled)
		if !slices.Equal(dead, []stripe.ID{torn, failed}) {
			t.Errorf("if %s, it skips %v, and not %v and %v", name, dead, torn, failed)
		}
		if n := s.tombstones(dead); (n == 2) != c.buried || n == 1 {
			t.Errorf("if %s, %d of 2 are buried", name, n)
		}
	}
}

func (s *site) tombstones(ids []stripe.ID) (n int) {
	fates, err := s.config.Catalog.Fates(s.tb.Context(), ids, time.Time{})
	s.must(err)
	for _, fate := range fates {
		if fate == catalog.Buried {
			n++
		}
	}
	return n
}

// The node says again and again that it has a slot which it once held, each time with other stripes.
func TestMadeUpStripesOnAStrayMakeFewTombstones(t *testing.T) {
	const holder, former, each = 0, 7, mostBurials/2 + 1
	disks := map[topology.NodeID][]stripe.ID{holder: nil}
	r, v := withDisks(t, disks)
	r.writeOnce = nil
	s := &site{tb: t, config: r.Config}
	for claim, allowed := range []bool{true, false, false} {
		blob := stripe.NewBlob(0, time.Now().Add(time.Hour))
		disks[former] = nil
		for seq := range uint16(each) {
			disks[former] = append(disks[former], blob.Stripe(seq))
		}
		found, err := r.compare(t.Context(), sighting{stray{former, protocol.SlotUsage{Slot: v.Slot(0)}}, v, true})
		s.must(err)
		if n := s.tombstones(disks[former]); (n > 0) != allowed || found.lacks != (n < each) {
			t.Errorf("claim %d has %d of %d stripes buried, and the slot is kept is %t", claim, n, each, found.lacks)
		}
	}
}

// withStray is a site whose one node has a slot of volume 1.
type withStray struct {
	Site
	slot           protocol.SlotUsage
	silent, broken bool
}

func (s withStray) Answers(topology.NodeID) bool                  { return !s.silent }
func (s withStray) Slots(topology.NodeID) []protocol.SlotUsage    { return []protocol.SlotUsage{s.slot} }
func (s withStray) Verdicts(topology.NodeID) []protocol.SlotUsage { return nil }
func (s withStray) Freeing(volume.ID, []stripe.ID)                {}
func (s withStray) Permits() permits                              { return nil }
func (s withStray) Whole(*volume.Volume) bool                     { return !s.broken }
func (s withStray) Salvage(volume.Slot, topology.NodeID)          {}

func TestASlotIsDroppedOnlyWhenItIsSurelyNeedless(t *testing.T) {
	s, _ := newSite(t, 2, 1)
	empty, used := protocol.SlotUsage{Slot: volume.Slot{Volume: 1}}, protocol.SlotUsage{Slot: volume.Slot{Volume: 1}, Stripes: 1}
	const never, always = -time.Hour, time.Hour
	for name, c := range map[string]struct {
		site                     withStray
		due                      time.Duration
		holds, behind, forgetful bool
		holderLacks              int // the first so many stripes, of which two are not committed
		dropped                  bool
	}{
		"it is empty":                    {site: withStray{slot: empty}, due: never, dropped: true},
		"its grace period is over":       {site: withStray{slot: used}, due: always, dropped: true},
		"its grace period is not over":   {site: withStray{slot: used}, due: never},
		"its node holds the position":    {site: withStray{slot: used}, due: always, holds: true},
		"its volume is not whole":        {site: withStray{slot: used, broken: true}, due: always},
		"its volume is not in the map":   {site: withStray{slot: protocol.SlotUsage{Slot: volume.Slot{Volume: 9}}}, due: always},
		"its node is silent":             {site: withStray{slot: used, silent: true}, due: always},
		"the map is behind":              {site: withStray{slot: used}, due: always, behind: true},
		"its bucket may be write-once":   {site: withStray{slot: used}, due: always, forgetful: true},
		"the holder lacks only garbage":  {site: withStray{slot: used}, due: always, holderLacks: 2, dropped: true},
		"the holder lacks a live stripe": {site: withStray{slot: used}, due: always, holderLacks: 3},
	} {
		node := &topology.Process{ID: 7, Role: topology.Node}
		if c.holds {
			node.ID = 0
		}
		file := (&topology.Cluster{Sites: []*topology.Site{{Nodes: []*topology.Process{node}}}}).Index()
		s.config.Site, s.config.Cluster = c.site, func() *topology.Cluster { return file }
		_, k := s.lead(0)
		k.recalled = !c.forgetful
		k.vouch = func(context.Context, topology.NodeID, *protocol.VouchRequest) (*map[stripe.ID]protocol.Fingerprint, error) {
			return new(map[stripe.ID]protocol.Fingerprint), nil
		}
		list := k.list
		k.list = func(ctx context.Context, id topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
			page, err := list(ctx, id, q)
			if id != node.ID {
				page.Entries = page.Entries[c.holderLacks:]
			}
			return page, err
		}
		confirm := func(context.Context) error { return nil }
		if c.behind {
			confirm = behind()
		}
		strays, _ := k.findStrays()
		err := k.drop(t.Context(), k.droppable(strays, c.due), confirm)
		if dropped := len(k.Strays(node.ID)) > 0; dropped != c.dropped || (err != nil) != c.behind {
			t.Errorf("if %s, dropped is %t: %v", name, dropped, err)
		}
	}
}

func TestAWriteOnceStripeIsFreedOnlyAfterItsReprieve(t *testing.T) {
	s, _ := newSite(t, 2, 1)
	s.config.Reprieves, s.config.Cluster().Timing.Grace = new(Reprieves), time.Hour
	r, v, dead := New(s.config), s.config.Map.Snapshot().Volumes[1], s.lists[1][:1]
	r.whose = func(context.Context, topology.NodeID, *protocol.SlotStripes) (*map[stripe.ID]protocol.Owned, error) {
		return nil, errAway
	}
	want := func(when string, freed int) {
		t.Helper()
		if free, _ := r.unreprieved(t.Context(), place{slot: v.Slot(0)}, dead, byRecord); len(free) != freed {
			t.Errorf("%s, %d stripes are freed", when, len(free))
		}
	}
	want("before the write-once buckets are known", 0)
	r.recalled = true
	want("with none of those", 1)
	r.writeOnce = stripe.Buckets{1}
	want("while no node says whose it is", 0)
	quarantined := protocol.QuarantinedStripe{Ref: stripe.Ref{ID: dead[0], Volume: v.ID}}
	r.Reprieves.begin(quarantined, byRecord)
	r.Reprieves.examined(quarantined.Ref, protocol.Examination{Finding: protocol.Harmless})
	r.Reprieves.pass(time.Hour - 1)
	want("during its reprieve", 0)
	r.Reprieves.begin(quarantined, byRecord) // which does not begin it again
	r.Reprieves.pass(1)
	want("after that", 1)
}

func TestOnlyWhatIsNotAliveIsQuarantined(t *testing.T) {
	s, uncommitted := newSite(t, 2, 1)
	_, k := s.lead(0)
	discarded, found, err := k.investigate(t.Context(), []stripe.Ref{uncommitted[0], {ID: s.lists[1][2], Volume: 1}})
	if err != nil || len(discarded) > 0 || len(found[1]) != 1 || found[1][0].ID != uncommitted[0].ID || !found[1][0].Whole {
		t.Errorf("discarded %v, and found %v: %v", discarded, slices.Collect(maps.Values(found)), err)
	}
}

// The catalog is behind, so that an attempt to erase shows as its error.
func TestQuarantinedStripesAreErasedAfterTheGracePeriodUnlessErasingIsStopped(t *testing.T) {
	for name, c := range map[string]struct {
		grace   time.Duration
		stripes int
		erased  bool
	}{
		"the grace period is over":         {0, 1, true},
		"it is not":                        {time.Hour, 1, false},
		"an unusual amount is quarantined": {0, 5000, false},
	} {
		s, uncommitted := newSite(t, 2, 1)
		s.config.Begin, s.config.Site, s.config.Cluster().Timing.Grace = behind, withStray{}, c.grace
		_, k := s.lead(0)
		quarantined := make([]quarantinedStripe, c.stripes)
		for i := range quarantined {
			quarantined[i] = quarantinedStripe{ID: uncommitted[0].ID.Blob().Stripe(uint16(i)), Bytes: 1 << 20, Whole: true}
		}
		k.add(1, quarantined, 0)
		if err := k.round(t.Context()); errors.Is(err, errBehind) != c.erased {
			t.Errorf("if %s, a round gives %v", name, err)
		}
	}
}

// partlySilent is a site in which only the nodes with the lowest ids answer.
type partlySilent struct {
	withStray
	answering topology.NodeID
}

func (s partlySilent) Answers(id topology.NodeID) bool  { return id < s.answering }
func (partlySilent) Boot(topology.NodeID) protocol.Boot { return 1 }

// Here too an attempt to erase shows as the catalog's error.
func TestAQuarantinedStripeIsErasedOnlyWhileMostOfItsNodesAnswer(t *testing.T) {
	s, uncommitted := newSite(t, 2, 1)
	copy(s.config.Map.Snapshot().Volumes[1].Nodes, []topology.NodeID{0, 1, 2, 3})
	for answering, erased := range map[topology.NodeID]bool{2: false, 3: true} {
		s.config.Begin, s.config.Site = behind, partlySilent{answering: answering}
		_, k := s.lead(0)
		k.add(1, []quarantinedStripe{{ID: uncommitted[0].ID, Whole: true}}, 0)
		if err := k.expire(t.Context(), 0); errors.Is(err, errBehind) != erased {
			t.Errorf("if %d of 4 answer, it gives %v", answering, err)
		}
	}
}

func TestAnOperatorCannotAcceptWhatIsYetToBeQuarantined(t *testing.T) {
	s, _ := newSite(t, 2, 1)
	for word, want := range map[time.Duration]time.Duration{time.Hour + 1: time.Hour + 1, time.Hour + 2: 0} {
		_, k := s.lead(0)
		k.last.Served = time.Hour
		s.must(k.Term.Records().Set(t.Context(), map[string]any{resumeRecord: word}))
		s.must(k.heed(t.Context()))
		if k.saved().Accepted != want {
			t.Errorf("on the word %v, all before %v is accepted", word, k.saved().Accepted)
		}
	}
}

// permitting is a site whose nodes all have the same permit.
type permitting struct {
	withStray
	permit *protocol.Permit
}

func (permitting) Freeing(volume.ID, []stripe.ID) {}

func (s permitting) Permits() permits { return permits{0: *s.permit} }

// A restore looks at the nodes just after the catalog has been confirmed, and the healer polls them before it calls them.
func TestAStripeIsFreedOnlyUnderAPermitFromBeforeTheCatalogWasAsked(t *testing.T) {
	s, uncommitted := newSite(t, 2, 1)
	for restores, wantMissed := range map[int]int{0: 0, 1: 0, permitTries: 1} {
		permit, asked := protocol.Permit(2), 0
		s.config.Site, s.config.Begin = permitting{permit: &permit}, func() func(context.Context) error {
			return func(context.Context) error {
				if asked++; asked <= restores {
					permit++
				}
				return nil
			}
		}
		r := New(s.config)
		r.recalled, r.order = true, func(_ context.Context, _ topology.NodeID, q *protocol.FreeRequest) (*protocol.Freed, error) {
			return &protocol.Freed{Outdated: q.Permit != permit}, nil
		}
		missed, err := r.erase(t.Context(), uncommitted, time.Time{}, byRecord)
		if err != nil || len(missed) != wantMissed || asked != min(restores+1, permitTries) {
			t.Errorf("with %d restores, the catalog was asked %d times, and %v missed it: %v", restores, asked, missed, err)
		}
	}
}

// Repair buries the torn attempt of a write that goes on for hours, and its gateway releases that only at the end.
func TestATornAttemptOfAWriteThatIsStillGoingIsNotQuarantined(t *testing.T) {
	s, _ := newSite(t, 2, 1)
	torn := stripe.NewBlob(0, time.Now().Add(-2*s.config.Cluster().Timing.AbandonAfter)).Stripe(0)
	s.lists[1] = append(s.lists[1], torn)
	_, k := s.lead(0)
	k.recalled = true
	s.must(k.Catalog.Renew(t.Context(), torn.Blob()))
	_, err := k.Catalog.Settle(t.Context(), []stripe.ID{torn}, time.Time{})
	s.must(err)
	s.must(k.examine(t.Context(), []stripe.Ref{{ID: torn, Volume: 1}}))
	if found := k.tally(0); found.stripes > 0 {
		t.Errorf("in quarantine: %+v", found)
	}
}

// When a part is sent again, the log names its stripe, although other parts of the upload may still be in that.
func TestTheLogDoesNotExplainTheLossOfAStripeThatPartsShare(t *testing.T) {
	s, _ := newSite(t, 2, 1)
	s.config.Cluster().Timing.ReclaimAfter = -time.Minute // so that every entry has had its time
	for i, shared := range []bool{false, true} {
		blob := stripe.NewBlob(0, time.Now().Add(time.Duration(i-3)*time.Hour))
		if shared {
			blob = blob.AsShared()
		}
		refs := []stripe.Ref{{ID: blob.Stripe(0), Volume: 1}}
		s.lists[1] = append(s.lists[1], refs[0].ID)
		_, k := s.lead(0)
		s.must(k.Catalog.Release(t.Context(), refs))
		s.must(k.examine(t.Context(), refs))
		if found := k.tally(0); found.stripes != 1 || (found.alarming == 1) != shared {
			t.Errorf("if shared is %t, in quarantine: %+v", shared, found)
		}
	}
}

// leaving is a site whose every node has the first three slots of volume 1.
type leaving struct{ *site }

func (leaving) Slots(topology.NodeID) (all []protocol.SlotUsage) {
	for p := range uint8(3) {
		all = append(all, protocol.SlotUsage{Slot: volume.Slot{Volume: 1, Position: p}})
	}
	return all
}

func TestAReleaseDuringAMoveIsRememberedOnlyIfTheStripeIsDead(t *testing.T) {
	s, uncommitted := newSite(t, 2, 1)
	s.config.Cluster().Timing.ReclaimAfter = -time.Minute
	s.config.Site, s.config.Begin = leaving{s}, func() func(context.Context) error { return func(context.Context) error { return nil } }
	s.config.Map.Snapshot().Volumes[1].Former = []volume.Former{{Position: 0, Node: 7}, {Position: 1, Node: 8}, {Position: 2, Node: 9}}
	r, dead, live := New(s.config), uncommitted[0], stripe.Ref{ID: s.lists[1][2], Volume: 1}
	r.recalled, r.order = true, func(context.Context, topology.NodeID, *protocol.FreeRequest) (*protocol.Freed, error) {
		return new(protocol.Freed), nil
	}
	s.must(r.Catalog.Release(t.Context(), []stripe.Ref{dead, live}))
	s.must((&follower{Reclaimer: r}).follow(t.Context()))
	if !r.released.Contains(dead.ID) || r.released.Contains(live.ID) {
		t.Errorf("it remembers %v, and only %v is dead", r.released.Keys(), dead.ID)
	}
}

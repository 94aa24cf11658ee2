package recovery

import (
	"context"
	"crypto/md5"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

var (
	epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	shape = code.Shape{Profile: "rs", Sites: 4, PerSite: 10}
)

func at(second int) time.Time { return epoch.Add(time.Duration(second) * time.Second) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fourSites has 12 nodes in 4 racks in each.
func fourSites() *topology.Cluster {
	c := &topology.Cluster{PerSite: 10}
	for s := range topology.SiteID(4) {
		site := &topology.Site{ID: s}
		for i := range 12 {
			name := fmt.Sprint(s, "-", i)
			n := &topology.Process{Name: name, Role: topology.Node, Site: s, ID: topology.NodeIDOf(name), Rack: fmt.Sprint(i % 4)}
			site.Nodes = append(site.Nodes, n)
		}
		c.Sites = append(c.Sites, site)
	}
	return c
}

func holding(n *topology.Process, position int, stripes int64) census.Holding {
	slot := volume.Slot{Volume: 5, Position: uint8(position)}
	return census.Holding{Node: n, SlotUsage: protocol.SlotUsage{Slot: slot, Stripes: stripes}}
}

func TestLayOutFollowsTheNodes(t *testing.T) {
	c := fourSites()
	var holdings []census.Holding
	for index, site := range []int{2, 0, 3} { // site 1 is blank
		for i := range 10 {
			holdings = append(holdings, holding(c.Sites[site].Nodes[i], 10*index+i, 7))
		}
	}
	holdings = append(holdings,
		holding(c.Sites[2].Nodes[10], 0, 3), // an old copy
		holding(c.Sites[2].Nodes[11], 1, 9), // the slot has moved here
		holding(c.Sites[0].Nodes[11], 2, 1), // in the wrong site
		holding(c.Sites[0].Nodes[11], 99, 1))
	v, held, err := layOut(c, census.Census{}, shape, holdings, nil)
	if err != nil || v.Check() != nil {
		t.Fatal(err, v.Check())
	}
	if !slices.Equal(v.Sites, []topology.SiteID{2, 0, 3, 1}) || held.Len() != 30 ||
		v.Nodes[0] != c.Sites[2].Nodes[0].ID || v.Nodes[1] != c.Sites[2].Nodes[11].ID {
		t.Fatalf("%+v, held %v", v, held)
	}
	inRack := map[string]int{}
	for _, n := range c.Sites[1].Nodes {
		if slices.Contains(v.Nodes[30:], n.ID) {
			inRack[n.Rack]++
		}
	}
	if counts := slices.Sorted(maps.Values(inRack)); !slices.Equal(counts, []int{2, 2, 3, 3}) {
		t.Fatalf("the blank site's racks got %v", counts)
	}

	// A node that is only silent keeps its slot.
	again, _, err := layOut(c, census.Census{}, shape, slices.Delete(holdings, 5, 6), v)
	if err != nil || !slices.Equal(again.Nodes, v.Nodes) {
		t.Fatalf("%+v, error %v", again, err)
	}
}

func stockOf(c *topology.Cluster) *stock {
	v, _, err := layOut(c, census.Census{}, shape, []census.Holding{holding(c.Sites[0].Nodes[0], 0, 1)}, nil)
	return &stock{Volume: must(v, err)}
}

func TestAStripeThatSilentNodesMightCompleteIsInDoubt(t *testing.T) {
	for _, c := range []struct {
		have                       int
		silent                     []int
		present, partial, doubtful int
	}{
		{30, []int{0, 0, 0, 12}, 1, 0, 0},
		{20, []int{0, 0, 0, 0}, 0, 1, 0},
		{20, []int{0, 0, 0, 12}, 0, 1, 1},
		{3, []int{0, 0, 0, 12}, 0, 1, 0},
	} {
		s, found := stockOf(fourSites()), listing.Stripe{}
		s.older = s.Everywhere().Minus(s.Positions(3)) // so that they are not on new disks
		if c.silent[3] == 0 {
			s.older = s.Everywhere()
		}
		for p := range code.Position(c.have) {
			found.Has = found.Has.With(p)
		}
		if s.note(found, hearing{silent: c.silent, emptied: make([]int, 4)}); len(s.stripes) != c.present || len(s.partial) != c.partial || len(s.doubtful) != c.doubtful {
			t.Errorf("%+v: got %d, %d, %d", c, len(s.stripes), len(s.partial), len(s.doubtful))
		}
	}
}

func TestAWriteThatWasCutShortIsNotInDoubt(t *testing.T) {
	v := stockOf(fourSites()).Volume
	found := listing.Stripe{Entry: stripe.Entry{ID: nthStripe(v.ID, 0)}, Has: v.Positions(0).Union(v.Positions(1))}
	changed := func(change func(*volume.Volume)) *volume.Volume {
		was := *v
		was.Nodes = slices.Clone(v.Nodes)
		change(&was)
		return &was
	}
	third := v.Positions(2) // which answers, and lacks the stripe
	var inPlace volume.Intent
	for p := range third.All() {
		inPlace.Moves = append(inPlace.Moves, volume.Move{Position: p, To: v.Nodes[p]})
	}
	for name, c := range map[string]struct {
		was      *volume.Volume
		doubtful int
	}{
		"its slots are settled":   {v, 0},
		"there is no map":         {nil, 1},
		"they are on other nodes": {changed(func(was *volume.Volume) { slices.Reverse(was.Nodes[20:30]) }), 1},
		"they are being rebuilt":  {changed(func(was *volume.Volume) { was.Intents = []volume.Intent{inPlace} }), 1},
		"they have a gap":         {changed(func(was *volume.Volume) { was.Gaps = []volume.Gap{{Positions: third}} }), 1},
	} {
		s := &stock{Volume: v}
		s.note(found, hearing{verified: settled(v, c.was).Minus(v.Positions(3)), silent: []int{0, 0, 0, 12}, emptied: make([]int, 4)})
		if len(s.partial) != 1 || len(s.doubtful) != c.doubtful {
			t.Errorf("%s: %d stripes are partial, and %d in doubt", name, len(s.partial), len(s.doubtful))
		}
		p := &pass{restore: &restore{stock: inventory{v.ID: s}, nodes: new(roster)}}
		e := catalog.Entry{Object: &catalog.Object{Size: 1, Extents: []stripe.Extent{{Stripe: found.ID, Volume: v.ID, Length: 1}}}}
		p.claim(e, false)
		p.doubtMissing()
		if p.sure() == nil && !p.stands(name0, new(news), &e) {
			t.Errorf("%s: a record names the stripe, and would be dropped", name)
		}
	}
}

var name0 = name{Bucket: "b", Key: "k"}

func TestOnlyWitnessesShowThatAStripeWasFreed(t *testing.T) {
	c := fourSites()
	v := must2(layOut(c, census.Census{}, code.Shape{Profile: "rs", Sites: 4, PerSite: 10}.Copies(), []census.Holding{holding(c.Sites[0].Nodes[0], 0, 1)}, nil))
	first := func(n int) (s code.Set) {
		for p := range code.Position(n) {
			s = s.With(p)
		}
		return s
	}
	few, others, none := first(5), v.Everywhere().Minus(first(5)), make([]int, 4)
	for title, x := range map[string]struct {
		h               hearing
		older           code.Set
		leftover, freed bool // the stripe that a few have, and one that nobody has
	}{
		"the others are verified":            {h: hearing{verified: others}, leftover: true, freed: true},
		"they are on empty disks":            {h: hearing{verified: few}, freed: true},
		"nothing is known of them":           {},
		"one is verified":                    {h: hearing{verified: code.SetOf(7)}},
		"they agree, and hold older ones":    {h: hearing{agreeing: others}, older: others, leftover: true, freed: true},
		"they agree, but only on later ones": {h: hearing{agreeing: others}, freed: true},
	} {
		s := &stock{Volume: v, contents: contents{older: x.older}}
		x.h.silent, x.h.emptied = none, none
		s.note(listing.Stripe{Has: few}, x.h)
		if freed := s.lackedBy(v.Everywhere(), x.h); s.stripes[0].leftover != x.leftover || freed != x.freed {
			t.Errorf("if %s: leftover %t, freed %t", title, s.stripes[0].leftover, freed)
		}
	}
}

func must2[T, U any](v T, _ U, err error) T { return must(v, err) }

func TestEachGenerationPassesTheLast(t *testing.T) {
	s := stockOf(fourSites())
	s.Epoch = 40
	was := clustermap.Saved{Volumes: map[volume.ID]*volume.Volume{5: s.Volume}, NextVolume: 3}
	first, second := newGeneration(was, inventory{5: s}.volumes(), firstEpoch(was, 0, at(0))), newGeneration(was, inventory{5: s}.volumes(), firstEpoch(was, 0, at(1)))
	if a, b := first.Volumes[5].Epoch, second.Volumes[5].Epoch; a < 1e6 || b < a+1e6 || first.NextVolume < 60_000 {
		t.Fatalf("epochs %d and %d, next volume %d", a, b, first.NextVolume)
	}
}

func TestASharedStripeIsReadAgainWhileItsUploadWasOpen(t *testing.T) {
	always, never := func(stripe.Blob) bool { return true }, func(stripe.Blob) bool { return false }
	plain, shared := stripe.NewBlob(0, epoch).Stripe(0), stripe.NewBlob(0, epoch).AsShared().Stripe(0)
	for l, want := range map[listed]int{
		{Entry: stripe.Entry{ID: shared}, claimed: true}:                 1,
		{Entry: stripe.Entry{ID: shared}, released: true}:                1,
		{Entry: stripe.Entry{ID: shared}, claimed: true, complete: true}: 0,
		{Entry: stripe.Entry{ID: plain}, claimed: true}:                  0,
		{Entry: stripe.Entry{ID: plain}, released: true}:                 0,
	} {
		if got := (inventory{0: {contents: contents{stripes: []listed{l}}}}).unknown(always, never); len(got) != want {
			t.Errorf("%+v: %d blobs are read", l, len(got))
		}
	}
}

func TestReadBlobJoinsRunsInAnyOrder(t *testing.T) {
	b := stripe.NewBlob(0, epoch)
	const text = "abcdefghi"
	for name, c := range map[string]struct{ starts, want []int }{
		"in order":        {[]int{0, 3, 6}, []int{0, 1, 2}},
		"first retried":   {[]int{3, 0, 6}, []int{1, 0, 2}},
		"a failed double": {[]int{0, 3, 0, 6}, []int{2, 1, 3}},
		"no last run":     {[]int{0, 3}, nil},
		"a gap":           {[]int{0, 6}, nil},
	} {
		var sources []source
		for seq := range c.starts {
			sources = append(sources, source{listed: listed{Entry: stripe.Entry{ID: b.Stripe(uint16(seq))}}})
		}
		writes := must(readBlob(sources, func(from source) ([]run, error) {
			start := c.starts[from.ID.Seq()]
			label := stripe.Label{Key: "k", Start: int64(start), Length: 3, Last: start == 6}
			data := make([]byte, 200)
			copy(data[label.Room():], text[start:start+3])
			stripe.SealRun(from.ID, data, 0, label)
			return openStripe(from.ID, 1, 1, data)
		}))
		var got []int
		for _, w := range writes {
			for _, e := range w.extents {
				got = append(got, int(e.Stripe.Seq()))
			}
			if w.md5 != md5.Sum([]byte(text)) || w.size != 9 {
				t.Errorf("%s: wrong MD5 or size", name)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: stripes %v, want %v", name, got, c.want)
		}
	}
}

func wrote(second int, upload string, part int) *write {
	return &write{
		label:   stripe.Label{Bucket: "b", Key: "k", Upload: upload, Part: part, Meta: catalog.Headers{}.Encode()},
		extents: []stripe.Extent{{Stripe: stripe.NewBlob(1, at(second)).Stripe(0), Length: 5}}, size: 5,
	}
}

func traced(second int, upload string, parts ...*write) *write {
	var chosen []catalog.Part
	for _, p := range parts {
		chosen = append(chosen, catalog.Part{Number: p.label.Part, Size: p.size, Extents: p.extents})
	}
	w := wrote(second, upload, catalog.TracePart)
	w.trace = catalog.EncodeTrace(&catalog.Object{}, chosen)
	return w
}

// seconds describes entries by when their stripes were written.
func seconds(entries []catalog.Entry) string {
	var all []string
	for _, e := range entries {
		var times []int
		for _, x := range e.Extents() {
			times = append(times, int(x.Stripe.Blob().Time().Sub(epoch).Seconds()))
		}
		all = append(all, map[bool]string{true: "open"}[e.Upload != nil]+fmt.Sprint(times))
	}
	return strings.Join(all, " ")
}

func TestWhichVersionIsRestored(t *testing.T) {
	saved := objectOf(wrote(10, "", 0), catalog.Headers{})
	one, oneAgain, two := wrote(11, "u", 1), wrote(12, "u", 1), wrote(13, "u", 2)
	savedUpload := must(catalog.Assemble(&catalog.Upload{Bucket: "b", Key: "k", ID: "u"},
		[]catalog.Part{{Number: 1, Size: 5, Extents: one.extents}}, &catalog.Object{}))
	garbage, abortedPart := wrote(20, "", 0), wrote(21, "aborted", 1)
	garbage.released, abortedPart.released = true, true
	stale, staleTrace := wrote(30, "", 0), traced(31, "u", one)
	stale.leftover, staleTrace.leftover = true, true

	for title, c := range map[string]struct {
		saved       *catalog.Entry
		writes      []*write
		writeOnce   bool
		keep, aside string
	}{
		"the latest":               {&saved, []*write{wrote(30, "", 0), wrote(20, "", 0)}, false, "[30]", "[20] [10]"},
		"not an older write":       {&saved, []*write{wrote(5, "", 0)}, false, "[10]", "[5]"},
		"write-once, saved":        {&saved, []*write{wrote(5, "", 0), wrote(20, "", 0)}, true, "[10]", "[5] [20]"},
		"write-once, new":          {nil, []*write{wrote(30, "", 0), wrote(20, "", 0)}, true, "[20]", "[30]"},
		"deleted before":           {nil, []*write{garbage, abortedPart, wrote(22, "", 0)}, false, "[22]", ""},
		"a leftover copy":          {nil, []*write{wrote(20, "", 0), stale}, false, "[20]", "[30]"},
		"a leftover trace":         {nil, []*write{one, staleTrace}, false, "open[11]", ""},
		"the parts that it chose":  {nil, []*write{one, oneAgain, two, traced(14, "u", one, two)}, false, "[11 13 14]", ""},
		"an upload never finished": {&saved, []*write{one, oneAgain, two}, false, "[10] open[12 13]", ""},
		"a half-freed upload":      {nil, []*write{two, traced(14, "u", one, two)}, false, "", ""},
		"completed twice":          {nil, []*write{one, traced(14, "u", one), traced(15, "u", one)}, false, "[11 15]", ""},
		"completed in the backup":  {&savedUpload, []*write{two}, false, "[11]", ""},
	} {
		keep, aside := must(digest(c.writes, nil, nil))[name{Bucket: "b", Key: "k"}].resolve(c.saved, c.writeOnce)
		if seconds(keep) != c.keep || seconds(aside) != c.aside {
			t.Errorf("%s: kept %q and set aside %q, want %q and %q", title, seconds(keep), seconds(aside), c.keep, c.aside)
		}
	}
}

func TestAPartOutlivesASiblingThatWasReleasedBeforeTheBackup(t *testing.T) {
	replaced, again, sibling := wrote(10, "u", 1), wrote(11, "u", 1), wrote(10, "u", 2)
	replaced.released, sibling.released = true, true
	open := catalog.Entry{
		Bucket: "b", Upload: &catalog.Upload{Bucket: "b", Key: "k", ID: "u"},
		Parts: []catalog.Part{{Number: 1, Size: 5, Extents: again.extents, Modified: at(11)}},
	}
	keep, _ := must(digest([]*write{replaced, sibling}, []catalog.Entry{open}, nil))[name{Bucket: "b", Key: "k"}].resolve(nil, false)
	if got := seconds(keep); got != "open[11 10]" {
		t.Errorf("kept %s", got)
	}
}

func TestAPartThatAPausedOwnerStoredLateDisplacesNoLaterOne(t *testing.T) {
	stray, acknowledged := wrote(30, "u", 1), wrote(20, "u", 1)
	stray.label.Received, acknowledged.label.Received = at(10).UnixMilli(), at(20).UnixMilli()
	keep, _ := must(digest([]*write{stray, acknowledged}, nil, nil))[name{Bucket: "b", Key: "k"}].resolve(nil, false)
	if got := seconds(keep); got != "open[20]" {
		t.Errorf("kept %s", got)
	}
}

func TestARefusedCompletionLeavesItsUploadOpen(t *testing.T) {
	part := wrote(10, "u", 1)
	refused := traced(11, "u", part)
	refused.released = true
	open := catalog.Entry{Bucket: "b", Upload: &catalog.Upload{Bucket: "b", Key: "k", ID: "u"}}
	keep, _ := must(digest([]*write{part, refused}, []catalog.Entry{open}, nil))[name{Bucket: "b", Key: "k"}].resolve(nil, false)
	if got := seconds(keep); got != "open[10]" {
		t.Errorf("kept %s", got)
	}
}

func TestARecodedCopyStandsForItsOriginal(t *testing.T) {
	copyOf := func(w *write) *write {
		c := wrote(50+int(w.time().Sub(epoch).Seconds()), w.label.Upload, w.label.Part)
		c.label.Origin, c.trace = &w.extents[0], w.trace
		return c
	}
	whole, one, two := wrote(10, "", 0), wrote(11, "u", 1), wrote(12, "u", 2)
	trace := traced(14, "u", one, two)
	savedWhole := func() *catalog.Entry { return new(objectOf(whole, catalog.Headers{})) }
	savedUpload := must(catalog.Assemble(&catalog.Upload{Bucket: "b", Key: "k", ID: "u"},
		[]catalog.Part{{Number: 1, Size: 5, Extents: one.extents}, {Number: 2, Size: 5, Extents: two.extents}},
		&catalog.Object{Trace: trace.extents}))

	for title, c := range map[string]struct {
		saved       *catalog.Entry
		writes      []*write
		keep, aside string
	}{
		"beside its original":   {nil, []*write{copyOf(whole), whole}, "[60]", ""},
		"after an overwrite":    {nil, []*write{copyOf(whole), wrote(20, "", 0)}, "[20]", "[60]"},
		"of a saved object":     {savedWhole(), []*write{copyOf(whole)}, "[60]", ""},
		"saved and overwritten": {savedWhole(), []*write{copyOf(whole), wrote(20, "", 0)}, "[20]", "[60]"},
		"of a part and a trace": {nil, []*write{one, copyOf(two), copyOf(trace)}, "[11 62 64]", ""},
		"of a saved part":       {&savedUpload, []*write{copyOf(two)}, "[11 62 14]", ""},
	} {
		found := distinct(c.writes)
		if c.saved != nil {
			found.update(c.saved)
		}
		keep, aside := must(digest(slices.Collect(maps.Values(found)), nil, nil))[name{Bucket: "b", Key: "k"}].resolve(c.saved, false)
		if seconds(keep) != c.keep || seconds(aside) != c.aside {
			t.Errorf("%s: kept %q and set aside %q, want %q and %q", title, seconds(keep), seconds(aside), c.keep, c.aside)
		}
	}
}

func TestASetAsideKeyStaysInItsGroup(t *testing.T) {
	e := objectOf(wrote(1, "", 0), catalog.Headers{})
	e.Object.Key = strings.Repeat("é", 512)
	groupOf := func(_, key string) stripe.Group { return stripe.Group(key[len(key)-1] % 7) }
	if got := setAside(e, groupOf); groupOf(got.Bucket, got.Key()) != 1 || len(got.Key()) > 1024 || got.Key() == e.Key() {
		t.Fatalf("set aside as %s", got.Key())
	}
}

// The volume was opened while site 2 was out. Now site 3 is, and a few nodes of site 2.
func TestAVolumeOfThreeSitesGetsTheThirdThatIsSilent(t *testing.T) {
	c := fourSites()
	var holdings []census.Holding
	for i := range 20 {
		holdings = append(holdings, holding(c.Sites[i/10].Nodes[i%10], i, 7))
	}
	for _, down := range []int{0, 2, 10} {
		nodes := census.Census{Silent: slices.Concat(c.Sites[3].Nodes, c.Sites[2].Nodes[:down])}
		if v := must2(layOut(c, nodes, code.Shape{Profile: "rs", Sites: 3, PerSite: 10}, holdings, nil)); v.Sites[2] != 3 {
			t.Errorf("with %d nodes of site 2 down, it is given the sites %v", down, v.Sites)
		}
	}
}

func TestOneDiskDoesNotDecideAVolumesSites(t *testing.T) {
	c := fourSites()
	holdings := []census.Holding{holding(c.Sites[3].Nodes[11], 0, 1000), holding(c.Sites[3].Nodes[11], 1, 1000)}
	for i := range 40 {
		holdings = append(holdings, holding(c.Sites[i/10].Nodes[i%10], i, 7))
	}
	if v, held, err := layOut(c, census.Census{}, shape, holdings, nil); err != nil || held.Len() != 40 {
		t.Errorf("it lies in the sites %v, and %d slots are held: %v", v.Sites, held.Len(), err)
	}
}

// A write was cut short after two sites, and was the first in a volume that the backup does not have.
func TestAFirstWriteThatWasCutShortIsInNoDoubtIfNoDiskHasChanged(t *testing.T) {
	c := fourSites().Index()
	for changed, doubtful := range map[bool]int{false: 0, true: 1} {
		disks := make(map[topology.NodeID]uint32)
		nodes := census.Of(t.Context(), c.Sites, func(context.Context, *topology.Process) (*protocol.Holdings, error) {
			return &protocol.Holdings{Disk: 1, Slots: make([]protocol.SlotUsage, 1)}, nil
		})
		for _, site := range c.Sites {
			for _, n := range site.Nodes {
				if !changed || site.ID < 2 { // or else the backup cannot tell
					disks[n.ID] = 1
				}
			}
		}
		nodes.Recall(c, disks)
		s := stockOf(c)
		s.unrecorded, s.summaries = true, make([]protocol.Summary, len(s.Nodes))
		s.note(listing.Stripe{Has: s.Positions(0).Union(s.Positions(1))}, s.hear(c, nodes))
		if len(s.doubtful) != doubtful {
			t.Errorf("disks may have changed: %t; %d stripes are in doubt", changed, len(s.doubtful))
		}
	}
}

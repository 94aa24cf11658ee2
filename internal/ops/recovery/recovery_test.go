package recovery

import (
	"crypto/md5"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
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

func wholeVolume(c *topology.Cluster) *volume.Volume {
	var holdings []census.Holding
	for i := range 40 {
		holdings = append(holdings, holding(c.Sites[i/10].Nodes[i%10], i, 7))
	}
	return must2(layOut(c, census.Census{}, shape, holdings, nil))
}

func must2[T, U any](v T, _ U, err error) T { return must(v, err) }

func TestEachGenerationPassesTheLast(t *testing.T) {
	s := wholeVolume(fourSites())
	s.Epoch = 40
	was := clustermap.Saved{Volumes: map[volume.ID]*volume.Volume{5: s}, NextVolume: 3}
	first, second := newGeneration(was, was.Volumes, firstEpoch(was, 0, at(0))), newGeneration(was, was.Volumes, firstEpoch(was, 0, at(1)))
	if a, b := first.Volumes[5].Epoch, second.Volumes[5].Epoch; a < 1e6 || b < a+1e6 || first.NextVolume < 60_000 {
		t.Fatalf("epochs %d and %d, next volume %d", a, b, first.NextVolume)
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
			sources = append(sources, source{Entry: stripe.Entry{ID: b.Stripe(uint16(seq))}})
		}
		writes := must(readBlob(sources, func(from source) ([]run, error) {
			start := c.starts[from.ID.Seq()]
			label := stripe.Label{Key: "k", Start: int64(start), Length: 3, Last: start == 6}
			data := make([]byte, 200)
			copy(data[label.Room():], text[start:start+3])
			stripe.SealRun(from.ID, data, 0, label)
			return openStripe(nil, from.ID, 1, 1, data)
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
		label:   stripe.Label{Bucket: "b", Key: "k", Upload: upload, Part: part, Meta: catalog.Meta{}.Encode()},
		extents: []stripe.Extent{{Stripe: stripe.NewBlob(1, at(second)).Stripe(0), Length: 5}}, size: 5,
		from: []source{{volume: new(volume.Volume), fate: catalog.Unreferenced}},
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

// seconds describes versions by when their stripes were written.
func seconds(versions []version) string {
	var all []string
	for _, v := range versions {
		var times []int
		for _, x := range v.Extents() {
			times = append(times, int(x.Stripe.Blob().Time().Sub(epoch).Seconds()))
		}
		all = append(all, fmt.Sprint(times))
	}
	return strings.Join(all, " ")
}

func TestWhichObjectsSomeWritesMake(t *testing.T) {
	copyOf := func(w *write) *write {
		c := wrote(50+int(w.time().Sub(epoch).Seconds()), w.label.Upload, w.label.Part)
		c.label.Origin, c.trace = &w.extents[0], w.trace
		return c
	}
	whole, one, oneAgain, two := wrote(10, "", 0), wrote(11, "u", 1), wrote(12, "u", 1), wrote(13, "u", 2)
	refused, unused, forged := traced(15, "u", one), copyOf(whole), copyOf(whole)
	refused.released, unused.released, forged.md5[0] = true, true, 1
	packed, repacked := copyOf(whole), wrote(110, "", 0)
	repacked.label.Origin = &packed.extents[0]
	for title, c := range map[string]struct {
		writes []*write
		want   string
	}{
		"two writes":                     {[]*write{wrote(20, "", 0), whole}, "[10] [20]"},
		"an empty object":                {[]*write{traced(14, "")}, "[14]"},
		"the parts that it chose":        {[]*write{one, oneAgain, two, traced(14, "u", one, two)}, "[11 13 14]"},
		"an upload never finished":       {[]*write{one, two}, ""},
		"a half-freed upload":            {[]*write{two, traced(14, "u", one, two)}, ""},
		"completed twice":                {[]*write{one, traced(14, "u", one), traced(15, "u", one)}, "[11 15]"},
		"completed, and then refused":    {[]*write{one, traced(14, "u", one), refused}, "[11 14]"},
		"a copy beside its original":     {[]*write{copyOf(whole), whole}, "[60]"},
		"a copy of a copy":               {[]*write{whole, packed, repacked}, "[110]"},
		"a copy that was never used":     {[]*write{unused, whole}, "[10]"},
		"a copy with other bytes":        {[]*write{forged, whole}, "[10] [60]"},
		"copies of a part and its trace": {[]*write{one, copyOf(two), copyOf(traced(14, "u", one, two))}, "[11 63 64]"},
	} {
		if got, malformed := assemble(c.writes); seconds(got) != c.want || malformed > 0 {
			t.Errorf("%s: got %q and %d malformed writes, want %q", title, seconds(got), malformed, c.want)
		}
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

func TestAGapMovesWithItsShare(t *testing.T) {
	c := fourSites()
	was := wholeVolume(c)
	was.Gaps = []volume.Gap{{Site: 0, Positions: was.Positions(0), Count: 1}}
	var holdings []census.Holding
	for i := range 40 {
		holdings = append(holdings, holding(c.Sites[[]int{1, 0, 2, 3}[i/10]].Nodes[i%10], i, 7))
	}
	if v := must2(layOut(c, census.Census{}, shape, holdings, was)); v.Check() != nil || v.GapOf(1) == nil {
		t.Errorf("%+v: %v", v, v.Check())
	}
}

// The era began under a clock that was a year ahead, and has had a month's tokens.
func TestANewEraPassesTheTokensOfTheLast(t *testing.T) {
	token := lineage.Token{Era: lineage.Era(volume.EpochAt(time.Now().AddDate(1, 0, 0))), Seq: 1e6}
	said := lineage.Testimonies{0: {Tokens: map[lineage.Group]lineage.Token{topology.MapGroup: token}}}
	if _, next := goOnFrom(fourSites(), clustermap.Saved{}, said); next <= token.Reached() {
		t.Errorf("it begins at %d, and the last had reached %d", next, token.Reached())
	}
}

package check

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// shelf is an archive of stripes with one run each.
type shelf map[stripe.ID]*shelved

type shelved struct {
	stripe.Labelled
	data       string
	inManifest string // the bucket
	err        error
}

func (s shelf) write(key string, pieces ...string) (extents []stripe.Extent) {
	var start int64
	for i, data := range pieces {
		e := stripe.Extent{Stripe: stripe.NewBlob(0, time.Now()).Stripe(0), Volume: 1, PartSize: 100, Length: uint32(len(data))}
		if i > 0 {
			e.Stripe = extents[0].Stripe.Blob().Stripe(uint16(i))
		}
		l := stripe.Label{Bucket: bucket, Key: key, Start: start, Length: e.Length, Last: i == len(pieces)-1}
		s[e.Stripe] = &shelved{Labelled: stripe.Labelled{Label: l, Extent: e}, data: data, inManifest: bucket}
		extents, start = append(extents, e), start+int64(e.Length)
	}
	return extents
}

func (s shelf) Labels(_ context.Context, q protocol.QuarantinedStripe, _ ...uint32) ([]stripe.Labelled, error) {
	return []stripe.Labelled{s[q.Ref.ID].Labelled}, nil
}

func (s shelf) Digests(context.Context, protocol.QuarantinedStripe, ...uint32) ([]stripe.Digested, bool) {
	return nil, false
}

func (s shelf) Read(_ context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error) {
	var all strings.Builder
	for _, e := range extents {
		if err := s[e.Stripe].err; err != nil {
			return nil, err
		}
		all.WriteString(s[e.Stripe].data)
	}
	return io.NopCloser(strings.NewReader(all.String()[offset:][:length])), nil
}

// showManifests has the world's nodes give those of the shelf.
func (s shelf) showManifests(w *world) {
	w.Inspect = func(ctx context.Context, site topology.SiteID, q *protocol.InspectRequest) (*protocol.Inspection, error) {
		id := q.Volumes[0].Stripes[0]
		m := stripe.Manifest{ID: id, PartSize: 100, Shape: shape, Buckets: stripe.BucketsOf([]stripe.Label{{Bucket: s[id].inManifest}})}
		m.Describe(make([][]byte, len(w.volume.Nodes)))
		answer, err := w.inspect(ctx, site, q)
		for p := range w.volume.Positions(site).All() {
			answer.Manifests[p] = m.Marshal()
		}
		return answer, err
	}
}

// otherSites is a cluster's clock that is an hour ahead of this machine's.
type otherSites struct{}

func (otherSites) Now() time.Time              { return time.Now().Add(time.Hour) }
func (c otherSites) Median() time.Time         { return c.Now() }
func (otherSites) Await(context.Context) error { return nil }

func TestALockLapsesByTheClustersTimeAndNotByThisMachines(t *testing.T) {
	w, s := start(t), make(shelf)
	w.must(w.Catalog.SetVersioning(t.Context(), bucket, catalog.Enabled))
	w.must(w.Catalog.SetLocking(t.Context(), bucket, catalog.Term{}))
	w.Catalog = w.Catalog.WithClock(otherSites{})
	lock := catalog.Lock{Retention: catalog.Retention{Mode: catalog.Compliance, Until: time.Now().Add(30 * time.Minute).UnixMilli()}}
	r := run{Labelled: s[s.write("k", "abc")[0].Stripe].Labelled, later: lock}
	if bound, _ := NewDoomed(w.Checker, s.Labels, s).splitLapsed(t.Context(), []run{r}); len(bound) > 0 {
		t.Error("its lawful delete would be called forged")
	}
}

func TestWriteOnceGarbageIsSilentOnlyIfItsKeyHasAProtectedCopy(t *testing.T) {
	w, s := start(t), make(shelf)
	s.showManifests(w)
	for name, c := range map[string]struct {
		present    []string // the doomed run is "def", the end of "abcdef"
		spoil      func(last *shelved)
		torn       bool
		now, later bool // whether it warns
	}{
		"the same bytes":          {present: []string{"abc", "def"}},
		"in other runs":           {present: []string{"ab", "cd", "ef"}},
		"one other byte":          {present: []string{"abcdeF"}, now: true, later: true},
		"fewer bytes":             {present: []string{"abcde"}, now: true, later: true},
		"more bytes":              {present: []string{"abcdefg"}, now: true, later: true},
		"other bytes, but torn":   {present: []string{"ABCDEF"}, torn: true},
		"another key's copy":      {present: []string{"abcdef"}, spoil: func(s *shelved) { s.Label.Key = "other" }, now: true, later: true},
		"a copy that has no end":  {present: []string{"abcdef"}, spoil: func(s *shelved) { s.Label.Last = false }, now: true, later: true},
		"a copy with no reprieve": {present: []string{"abcdef"}, spoil: func(s *shelved) { s.inManifest = "ordinary" }, later: true},
		"an unreadable copy":      {present: []string{"abcdef"}, spoil: func(s *shelved) { s.err = stripe.ErrUnreadable }, later: true},
	} {
		doomed := s.write(name, "abc", "def")[1]
		o := &catalog.Object{Key: name, Size: int64(len(strings.Join(c.present, ""))), Extents: s.write(name, c.present...)}
		w.must(w.Catalog.Commit(t.Context(), bucket, o, catalog.Condition{}))
		if c.spoil != nil {
			c.spoil(s[o.Extents[len(o.Extents)-1].Stripe])
		}
		if c.torn {
			w.lose(doomed.Stripe)
		}
		d, now := NewDoomed(w.Checker, s.Labels, s), time.Now()
		d.duplicates.now = func() time.Time { return now }
		asked := NewDoomed(w.Checker, s.Labels, s)
		asked.duplicates.now = d.duplicates.now
		sites := []*protocol.SiteReport{{Reprieved: []protocol.QuarantinedStripe{{Ref: stripe.Ref{ID: doomed.Stripe, Volume: 1}}}}}
		for i, want := range []bool{c.now, c.later} {
			var status report.Status
			d.Report(t.Context(), sites, new(report.Status))
			for _, p := range d.duplicates.oneOfEachSite() {
				d.duplicates.settle(t.Context(), p)
			}
			d.Report(t.Context(), sites, &status)
			if warned := len(status.Problems) > 0; warned != want {
				t.Errorf("%s: at look %d the problems are %+v", name, i, status.Problems)
			}
			found, err := asked.Examine(t.Context(), &sites[0].Reprieved[0])
			if err != nil || (found.Finding > protocol.Harmless) != want || (found.Finding == protocol.Harmless) == c.later {
				t.Errorf("%s: at look %d a healer is told %+v: %v", name, i, found, err)
			}
			now = now.Add(unreadFor)
		}
	}
}

func TestWhatIsLeftOfAnErasedSuspectAwaitsNoOperator(t *testing.T) {
	w, s, erased := start(t), make(shelf), false
	e := s.write("refused", "abc")[0]
	d := NewDoomed(w.Checker, func(ctx context.Context, q protocol.QuarantinedStripe, _ ...uint32) ([]stripe.Labelled, error) {
		if erased {
			return nil, stripe.ErrUnreadable
		}
		return s.Labels(ctx, q)
	}, s)
	for _, want := range []protocol.Finding{protocol.Unexplained, protocol.Harmless} {
		if found, err := d.Examine(t.Context(), &protocol.QuarantinedStripe{Ref: e.Ref()}); err != nil || found.Finding != want {
			t.Errorf("if erased is %t, a healer is told %+v: %v", erased, found, err)
		}
		w.lose(e.Stripe)
		erased = true
	}
}

func TestAnAbortedPartIsLookedForWhereItsBytesBelong(t *testing.T) {
	write := func(part int, size uint32) catalog.Write {
		return catalog.Write{Part: part, Extents: []stripe.Extent{{Length: size}}}
	}
	for name, writes := range map[string][]catalog.Write{
		"whole":          {write(0, 25)},
		"in other parts": {write(1, 20), write(2, 5), write(catalog.TracePart, 99)},
	} {
		for i, size := range []uint32{10, 10, 5} {
			r := run{Labelled: stripe.Labelled{Label: stripe.Label{Part: i + 1, Last: true}, Extent: stripe.Extent{Length: size}}}
			if got := pairOf(r, catalog.Stored{Writes: writes}, recordHash{}).offsets(); !slices.Contains(got, int64(10*i)) {
				t.Errorf("in the object sent again %s, part %d is looked for at %v", name, i+1, got)
			}
		}
	}
}

func TestWithoutTheCatalogOnlyExaminedSuspectsAreCalledForged(t *testing.T) {
	w, s := start(t), make(shelf)
	s.showManifests(w)
	old := []protocol.QuarantinedStripe{{Ref: s.write("moved", "abc")[0].Ref()}}
	w.must(w.Catalog.Commit(t.Context(), bucket, &catalog.Object{Key: "moved", Size: 3, Extents: s.write("moved", "abc")}, catalog.Condition{}))
	stolen := []protocol.QuarantinedStripe{{Ref: s.write("stolen", "def")[0].Ref()}}
	d, sites := NewDoomed(w.Checker, s.Labels, s), []*protocol.SiteReport{{Reprieved: slices.Concat(old, stolen), Suspected: stolen}}
	d.Report(t.Context(), sites, new(report.Status)) // which reads the labels

	outOfTime, cancel := context.WithCancel(t.Context())
	cancel()
	var status report.Status
	d.Report(outOfTime, sites, &status)
	if p := status.Problems; len(p) != 1 || !strings.Contains(p[0].Text, "stolen") || strings.Contains(p[0].Text, "moved") {
		t.Errorf("the problems are %+v", p)
	}
}

func TestAReplacedPartIsComparedWithItsOpenUpload(t *testing.T) {
	w, s := start(t), make(shelf)
	s.showManifests(w)
	for name, c := range map[string]struct {
		second  string // the doomed first try is "abc"
		aborted bool
		want    protocol.Finding
	}{
		"sent again":         {second: "abc", want: protocol.Harmless},
		"other bytes":        {second: "abC", want: protocol.Conflicting},
		"again, but aborted": {second: "abc", aborted: true, want: protocol.Conflicting},
		"never replaced":     {want: protocol.Unexplained},
	} {
		u := &catalog.Upload{Bucket: bucket, Key: name}
		w.must(w.Catalog.CreateUpload(t.Context(), u))
		send := func(data string) stripe.Ref {
			extents := s.write(name, data)
			label := &s[extents[0].Stripe].Label
			label.Upload, label.Part = u.ID, 2
			w.must(w.Catalog.PutPart(t.Context(), u, &catalog.Part{Number: 2, Size: 3, Extents: extents}))
			return extents[0].Ref()
		}
		doomed := protocol.QuarantinedStripe{Ref: send("abc")}
		if c.second != "" {
			send(c.second)
		}
		if c.aborted {
			w.must(w.Catalog.Abort(t.Context(), u))
		}
		if found, err := NewDoomed(w.Checker, s.Labels, s).Examine(t.Context(), &doomed); err != nil || found.Finding != c.want {
			t.Errorf("%s: a healer is told %+v, and not %v: %v", name, found, c.want, err)
		}
	}
}

// Examine is ExamineAll for one stripe.
func (d *Doomed) Examine(ctx context.Context, s *protocol.QuarantinedStripe) (*protocol.Examination, error) {
	v := d.verdicts(ctx, []protocol.QuarantinedStripe{*s}, false)[0]
	return &v.found, v.err
}

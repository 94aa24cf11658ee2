package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// modelled is a version, as S3's documentation has it.
type modelled struct {
	id      string
	marker  bool
	extents []stripe.Extent
}

// versionModel makes each change to a catalog and to plain lists, and compares them.
type versionModel struct {
	*world
	random     *rand.Rand
	versioning Versioning
	versions   map[string][]*modelled // newest first
	dead       []stripe.Extent
	given      map[string]bool // ids
}

var modelKeys = []string{"a", "a/", "a/b", "a/é/c", "a0", "b/a", "é"}

func TestVersionsFollowTheirModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &versionModel{
				world: start(t, 1+int(seed%3)), random: rand.New(rand.NewPCG(seed, 0)),
				versions: make(map[string][]*modelled), given: make(map[string]bool),
			}
			for step := range 160 {
				if step >= 10 && step%10 == 0 {
					m.versioning = []Versioning{Enabled, Enabled, Suspended}[m.random.IntN(3)]
					m.must(m.SetVersioning(ctx, bucket, m.versioning))
				}
				key := modelKeys[m.random.IntN(1+m.random.IntN(len(modelKeys)))]
				m.change(key)
				m.compareKey(key)
				if step%40 == 15 {
					m.compareAll()
				}
			}
			m.compareAll()
			m.must(m.later(2 * keepLog).Prune(ctx))
			m.dead = nil
			m.compareAll()
		})
	}
}

// client may have a wrong clock, or miss the answer to its write.
func (m *versionModel) client() *Catalog {
	switch m.random.IntN(10) {
	case 0:
		var sent atomic.Bool
		return m.gateway(func(c *call) (*pb.TxnResponse, error) {
			r, err := c.send()
			if c.writes() && !sent.Swap(true) {
				return nil, errLost
			}
			return r, err
		})
	case 1:
		return m.later(time.Hour)
	case 2:
		return m.later(-time.Hour)
	}
	return m.Catalog
}

func (m *versionModel) change(key string) {
	c, all := m.client(), m.versions[key]
	switch op := m.random.IntN(12); {
	case op < 4 || len(all) == 0 && op >= 8:
		o := m.object(key, "any", 1)
		m.must(c.Commit(ctx, bucket, o, Condition{}))
		m.add(key, &modelled{id: o.VersionID, extents: o.Extents})
	case op < 6:
		u, o, stripes := m.upload(key), new(Object), 1
		if m.random.IntN(6) == 0 {
			stripes = maxInline
		}
		parts := []Part{m.part(u, 1, 1), m.part(u, 2, stripes)}
		m.must(c.Complete(ctx, u, parts, o, Condition{}))
		m.add(key, &modelled{id: o.VersionID, extents: slices.Concat(parts[0].Extents, parts[1].Extents)})
	case op < 8:
		d, err := c.DeleteVersion(ctx, bucket, key, "", Condition{})
		m.must(err)
		if m.versioning == Unversioned {
			m.remove(key, NullVersion)
		} else {
			m.add(key, &modelled{id: d.VersionID, marker: true})
		}
	case op < 10:
		v := all[m.random.IntN(1+m.random.IntN(len(all)))]
		d, err := c.DeleteVersion(ctx, bucket, key, v.id, Condition{})
		if err != nil || m.versioning != Unversioned && d != (Deletion{v.id, v.marker}) {
			m.t.Fatalf("deleting %+v gave %+v, %v", v, d, err)
		}
		m.remove(key, v.id)
		_, err = m.LookupVersion(ctx, bucket, key, v.id)
		m.want(err, ErrNoSuchVersion)
	default:
		if v := all[m.random.IntN(1+m.random.IntN(len(all)))]; !v.marker {
			o, err := m.LookupVersion(ctx, bucket, key, v.id)
			m.must(err)
			copied := m.written(key, 1)
			m.must(c.Relocate(ctx, bucket, o, Write{min(len(o.Parts), 1), v.extents[:1]}, copied))
			m.dead, v.extents = append(m.dead, v.extents[0]), slices.Concat(copied, v.extents[1:])
		}
	}
}

func (m *versionModel) add(key string, v *modelled) {
	if want, fixed := map[Versioning]string{Unversioned: "", Suspended: NullVersion}[m.versioning]; fixed && v.id != want {
		m.t.Fatalf("with versioning %q, a version has the id %q", m.versioning, v.id)
	} else if !fixed && (!validUploadID(v.id) || m.given[v.id]) {
		m.t.Fatalf("the id %q is not new", v.id)
	}
	v.id = cmp.Or(v.id, NullVersion)
	m.remove(key, v.id)
	m.versions[key], m.given[v.id] = slices.Insert(m.versions[key], 0, v), true
}

func (m *versionModel) remove(key, id string) {
	if i := slices.IndexFunc(m.versions[key], func(v *modelled) bool { return v.id == id }); i >= 0 {
		m.dead = append(m.dead, m.versions[key][i].extents...)
		m.versions[key] = slices.Delete(m.versions[key], i, i+1)
	}
}

func (m *versionModel) compareKey(key string) {
	if all := m.versions[key]; len(all) > 0 {
		m.compareVersion(key, "", all[0])
	} else if _, err := m.Lookup(ctx, bucket, key); err != ErrNoSuchKey {
		m.t.Fatalf("%q has no version, and gives %v", key, err)
	}
}

func (m *versionModel) compareVersion(key, id string, want *modelled) {
	var got modelled
	o, err := m.LookupVersion(ctx, bucket, key, id)
	if deleted := new(MarkerError); errors.As(err, &deleted) {
		o, err, got.marker = deleted.Marker, nil, true
	}
	m.must(err)
	got.extents, _, err = m.Extents(ctx, bucket, o, 0, o.Size)
	if err != nil || o.id() != want.id || got.marker != want.marker || !slices.Equal(got.extents, want.extents) {
		m.t.Fatalf("version %q of %q is %+v (%v), want %s", id, key, o, err, want.id)
	}
}

func (m *versionModel) compareAll() {
	var alive []stripe.Extent
	var usage Usage
	var current []string
	for _, key := range modelKeys {
		for i, v := range m.versions[key] {
			m.compareVersion(key, v.id, v)
			alive, usage = append(alive, v.extents...), usage.plus(Usage{1, Write{Extents: v.extents}.Size()})
			if i == 0 && !v.marker {
				current = append(current, key+v.id)
			}
		}
	}
	page, err := m.List(ctx, bucket, Query{Limit: maxPage})
	if err != nil || !slices.EqualFunc(page.Entries, current, func(o *Object, want string) bool { return o.Key+o.id() == want }) {
		m.t.Fatalf("the plain listing is not %q: %v", current, err)
	}
	if got, err := m.Usage(ctx); err != nil || got[bucket] != usage {
		m.t.Fatalf("the usage is %v, want %v: %v", got, usage, err)
	}
	m.must(m.later(0).Fits(ctx, bucket, usage.Bytes+1, 1))
	m.want(m.later(0).Fits(ctx, bucket, usage.Bytes+1, 2), ErrQuota)
	m.wantDead(m.Catalog, ids(alive, m.dead), ids(m.dead))
	if !slices.Equal(m.released(), ids(m.dead)) {
		m.t.Fatal("the log does not name just the dead stripes")
	}
	m.compareWalks(ids(alive))
	m.compareExport()
	for _, q := range []Query{{}, {Delimiter: "/"}, {Prefix: "a/", Delimiter: "/"}, {Prefix: "a", After: "a"}, {Delimiter: "é"}, {Delimiter: "\xbf"}} {
		m.compareListing(q)
	}
}

func (m *versionModel) compareWalks(alive []stripe.ID) {
	var walked, paged []stripe.Extent
	for w, done := new(Walk), false; !done; {
		objects, end, err := m.Next(ctx, w, 1+m.random.IntN(40))
		m.must(err)
		var names []Name
		for _, o := range objects {
			names, walked = append(names, o.Name), append(walked, o.Extents...)
		}
		now, err := m.Current(ctx, names)
		if err != nil || slices.ContainsFunc(objects, func(o Stored) bool { return !slices.Equal(now[o.Name].Extents, o.Extents) }) {
			m.t.Fatalf("some of %v are not found by their names: %v", names, err)
		}
		done = end
	}
	for _, g := range m.groups {
		for place := []byte{}; place != nil; {
			entries, next, err := m.Page(ctx, g.id, place, 1+m.random.IntN(40))
			m.must(err)
			for _, e := range entries {
				paged = append(paged, e.Extents()...)
			}
			place = next
		}
	}
	if !slices.Equal(ids(walked), alive) || !slices.Equal(ids(paged), alive) {
		m.t.Fatalf("of %d stripes, a check meets %d and recoding %d", len(alive), len(walked), len(paged))
	}
}

// compareExport wants a backup to stand for the very rows of the objects, the versions and their index.
func (m *versionModel) compareExport() {
	for _, g := range m.groups {
		saved, stored := make(map[string]string), make(map[string]string)
		note := func(rows map[string]string, kv *keyValue) {
			if strings.Contains(objectSpace+versionSpace+indexSpace, string(kv.Key[:1])) {
				rows[string(kv.Key)] = string(kv.Value)
			}
		}
		m.must(m.Contents(g.id).Export(ctx, func(e Entry) error {
			var read Entry
			written, err := e.MarshalBinary()
			m.must(errors.Join(err, read.UnmarshalBinary(written)))
			for _, row := range read.Rows() {
				note(saved, row)
			}
			return nil
		}))
		m.must(g.walk(ctx, 0, span{from: "a", to: "z"}, func(kv *keyValue) error { note(stored, kv); return nil }))
		if !maps.Equal(saved, stored) {
			m.t.Fatalf("a backup has %d rows for %d, or other ones", len(saved), len(stored))
		}
	}
}

func (m *versionModel) compareListing(q Query) {
	var got, want, gotFolders, wantFolders []string
	for _, key := range modelKeys {
		if key <= q.After || !strings.HasPrefix(key, q.Prefix) {
			continue
		}
		for i, v := range m.versions[key] {
			if folder, rolled := q.commonPrefix(key); rolled {
				wantFolders = slices.Compact(append(wantFolders, folder))
			} else {
				want = append(want, fmt.Sprintln(key, v.id, v.marker, i == 0))
			}
		}
	}
	for more := true; more; {
		q.Limit = 1 + m.random.IntN(1+m.random.IntN(30))
		page, err := m.ListVersions(ctx, bucket, q)
		m.must(err)
		for _, o := range page.Entries {
			got = append(got, fmt.Sprintln(o.Key, o.VersionID, o.DeleteMarker, o.Latest))
		}
		gotFolders, more, q.After, q.AfterVersion = append(gotFolders, page.Prefixes...), page.Truncated, page.Next, page.NextVersion
		if q.AfterVersion != "" && m.random.IntN(2) == 0 {
			q.AfterVersion = page.Entries[len(page.Entries)-1].VersionID
		}
	}
	if !slices.Equal(got, want) || !slices.Equal(gotFolders, wantFolders) {
		m.t.Fatalf("%+v lists\n%v%q, want\n%v%q", q, got, gotFolders, want, wantFolders)
	}
}

package recovery

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// target is a catalog.Restore, or a rehearsal of one.
type target interface {
	AddBucket(context.Context, catalog.Bucket) error
	Add(context.Context, []catalog.Entry) error
	Remove(context.Context, []catalog.Entry) error
	RemoveParts(context.Context, []catalog.Entry) error
}

type rehearsal struct{}

func (rehearsal) AddBucket(context.Context, catalog.Bucket) error    { return nil }
func (rehearsal) Add(context.Context, []catalog.Entry) error         { return nil }
func (rehearsal) Remove(context.Context, []catalog.Entry) error      { return nil }
func (rehearsal) RemoveParts(context.Context, []catalog.Entry) error { return nil }

func (r *restore) fillCatalog(ctx context.Context, all map[name]*news) error {
	if !slices.Contains(r.restoring(), true) {
		return nil
	}
	into, err := r.Catalog.BeginRestore(ctx, r.restoring())
	if err != nil {
		return err
	}
	into.Era = lineage.Era(r.epoch)
	if r.groups[home].restored() {
		if err := r.fillSettings(ctx, into); err != nil {
			return err
		}
	}
	if err := r.merge(ctx, all, into); err != nil {
		return err
	}
	if err := into.Finish(ctx); err != nil {
		return err
	}
	buckets, err := r.Catalog.Buckets(ctx)
	for _, b := range buckets {
		if b.Unconfirmed {
			r.report.UnconfirmedBuckets = append(r.report.UnconfirmedBuckets, b.Name)
		}
	}
	return err
}

// fillSettings restores buckets and keys. Which buckets are write-once is known if a sound group has copies of
// them, or if the nodes say that none has been made so since the backup or the group's own state.
func (r *restore) fillSettings(ctx context.Context, into *catalog.Restore) (err error) {
	g := r.groups[home]
	nonce, known := r.said.nonce(r.File, g)
	into.Nonce = nonce
	if !known || nonce != r.header.Nonce && (g.empty || nonce != g.history.Nonce) {
		into.Nonce, into.Unconfirmed = lineage.Nonce(rand.Uint64()), !slices.Contains(r.restoring(), false)
	}
	for _, b := range r.header.Buckets {
		if err := into.AddBucket(ctx, b); err != nil {
			return err
		}
	}
	r.report.AccessKeys, err = into.AddAccessKeys(ctx, r.header.AccessKeys)
	return err
}

// merger decides each key, and collects what that changes.
type merger struct {
	*restore
	all       map[name]*news
	writeOnce map[string]bool

	add, gone []catalog.Entry
	rewrite   []catalog.Entry // as they are, but with their references and without tombstones
	buckets   map[string]bool // of the objects that stay as they are
	open      map[string]bool // the uploads that stay so
	paged     map[string]bool // those that are completed, and whose parts the object needs
}

// merge goes through the groups that are behind and the backup again, and brings the target up to date.
func (r *restore) merge(ctx context.Context, all map[name]*news, into target) error {
	m := &merger{
		restore: r, all: all, writeOnce: make(map[string]bool),
		buckets: make(map[string]bool), open: make(map[string]bool), paged: make(map[string]bool),
	}
	for _, b := range r.header.Buckets {
		m.writeOnce[b.Name] = b.WriteOnce
	}
	for _, e := range r.decayed {
		m.open[e.UploadID()], m.paged[e.UploadID()] = false, false
	}
	if err := m.mergeLive(ctx, into); err != nil {
		return err
	}
	flush := func(atLeast int) (err error) {
		if len(m.add) >= atLeast {
			err, m.add = into.Add(ctx, m.add), nil
		}
		r.Progress("filling the catalog", r.report.FromBackup, r.saved)
		return err
	}
	err := r.readItems(func(i item) error {
		if e := i.Entry; e != nil && e.Object != nil && r.groupOf(e.Bucket, e.Key()).empty {
			m.decide(name{e.Bucket, e.Key()}, e)
		}
		return flush(addAtOnce)
	})
	for _, key := range slices.SortedFunc(maps.Keys(all), compareNames) {
		if err == nil {
			m.decide(key, nil)
			err = flush(addAtOnce)
		}
	}
	if err == nil {
		err = flush(0)
	}
	if err != nil {
		return err
	}
	return m.closeUploads(ctx, into)
}

// mergeLive decides the keys that the groups which are behind have, and takes out what is on no node. It adds nothing
// yet, which would turn up again in its reading.
func (m *merger) mergeLive(ctx context.Context, into target) error {
	rewrite := func(atLeast int) (err error) {
		if len(m.rewrite) >= atLeast {
			err, m.rewrite = into.Add(ctx, m.rewrite), nil
		}
		return err
	}
	err := m.eachBehind(func(_ stripe.Group, live catalog.Salvage) error {
		err := live.WriteOnce(ctx, func(bucket string) { m.writeOnce[bucket] = true })
		if err != nil {
			return err
		}
		return live.Export(ctx, func(e catalog.Entry) error {
			if e.Object != nil {
				m.decide(name{e.Bucket, e.Key()}, &e)
			}
			return rewrite(addAtOnce)
		})
	})
	if err == nil {
		err = rewrite(0)
	}
	for bucket := range m.buckets {
		if err == nil {
			err = into.AddBucket(ctx, catalog.Bucket{Name: bucket, Created: time.Now()})
		}
	}
	if err == nil {
		err = into.Remove(ctx, m.gone)
	}
	if err != nil {
		return err
	}
	return into.RemoveParts(ctx, slices.Concat(m.gone, m.decayed))
}

// decide settles one key. saved is its object in the records that its group starts from, or nil.
func (m *merger) decide(key name, saved *catalog.Entry) {
	n, behind := m.all[key], m.groupOf(key.bucket, key.key).behind
	if delete(m.all, key); n == nil {
		n = &news{}
	}
	var unchanged bool
	if saved != nil {
		before := saved.Extents()
		m.found.update(saved)
		unchanged = behind && slices.Equal(before, saved.Extents())
	}
	if saved != nil && !m.stock.has(saved.Extents()) {
		if behind {
			m.gone = append(m.gone, *saved)
		}
		if saved = nil; len(n.versions) == 0 {
			m.report.noteGone(key)
		}
	}
	keep, aside := n.resolve(saved, m.writeOnce[key.bucket])
	// What is displaced is stored first, so that a restore which fails in between has lost nothing.
	for _, e := range aside {
		m.report.SetAside++
		m.store(setAside(e, m.Catalog.Group))
	}
	for _, e := range keep {
		switch was := saved != nil && e.Object == saved.Object; {
		case e.Upload != nil:
			m.report.Uploads++
		case was && behind:
			m.report.Kept++
		case was:
			m.report.FromBackup++
		default:
			m.report.FromFragments++
		}
		if unchanged && saved != nil && e.Object == saved.Object {
			m.buckets[e.Bucket] = true
			m.note(e)
			if m.mayBeForged(m.groupOf(key.bucket, key.key), key.bucket) {
				m.rewrite = append(m.rewrite, e)
			}
		} else {
			m.store(e)
		}
	}
}

func (m *merger) store(e catalog.Entry) {
	m.add = append(m.add, e)
	m.note(e)
}

// note keeps track of what becomes of the uploads that were open in a group that is behind.
func (m *merger) note(e catalog.Entry) {
	if _, wasOpen := m.open[e.UploadID()]; wasOpen && e.Upload != nil {
		m.open[e.UploadID()] = true
	} else if wasOpen && len(e.Parts) > 0 {
		m.paged[e.UploadID()] = true
	}
}

// closeUploads takes out those that were completed in the history that was lost.
func (m *merger) closeUploads(ctx context.Context, into target) error {
	closed := slices.DeleteFunc(slices.Clone(m.restore.open), func(e catalog.Entry) bool {
		stays, wasOpen := m.open[e.UploadID()]
		return stays || !wasOpen
	})
	if err := into.Remove(ctx, closed); err != nil {
		return err
	}
	return into.RemoveParts(ctx, slices.DeleteFunc(closed, func(e catalog.Entry) bool { return m.paged[e.UploadID()] }))
}

func (r *Report) noteGone(key name) {
	if r.Gone++; len(r.GoneExamples) < maxExamples {
		r.GoneExamples = append(r.GoneExamples, key.bucket+"/"+key.key)
	}
}

package recovery

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

const editsAtOnce = 5000

// target is a catalog.Restore, or a rehearsal of one.
type target interface {
	AddBucket(context.Context, catalog.Bucket) error
	EndBucket(_ context.Context, name string, created int64) error
	EndEarlierBucket(context.Context, catalog.Bucket) error
	Apply(context.Context, []catalog.Edit) error
	Flush(context.Context) error
	Release(context.Context, []stripe.Ref) error
}

type rehearsal struct{}

func (rehearsal) AddBucket(context.Context, catalog.Bucket) error        { return nil }
func (rehearsal) EndBucket(context.Context, string, int64) error         { return nil }
func (rehearsal) EndEarlierBucket(context.Context, catalog.Bucket) error { return nil }
func (rehearsal) Apply(context.Context, []catalog.Edit) error            { return nil }
func (rehearsal) Flush(context.Context) error                            { return nil }
func (rehearsal) Release(context.Context, []stripe.Ref) error            { return nil }

// merge brings the target up to date: every key of the backup if the group is empty, and every key with news.
func (p *pass) merge(ctx context.Context, into target) error {
	var edits []catalog.Edit
	var done int
	flush := func() (err error) {
		done += len(edits)
		p.Progress("filling the catalog", done, 0)
		err, edits = into.Apply(ctx, edits), nil
		return err
	}
	add := func(edit catalog.Edit) error {
		edits = append(edits, edit)
		if len(edits) < editsAtOnce {
			return nil
		}
		return flush()
	}
	for bucket, created := range p.verdicts.buckets {
		if err := into.EndBucket(ctx, bucket, created); err != nil {
			return err
		}
	}
	for bucket, life := range p.verdicts.made {
		if err := into.AddBucket(ctx, catalog.Bucket{Name: bucket, Created: time.UnixMilli(life.Created), Guessed: life.Guessed}); err != nil {
			return err
		}
	}
	var err error
	if p.empty {
		err = p.backup.Read(p.id, func(i backup.Item) error {
			if e := i.Entry; e != nil && e.Object != nil {
				return add(p.decide(nameOf(*e), e))
			}
			return nil
		})
	} else if p.named && len(p.everWriteOnce) > 0 {
		err = p.live.Export(ctx, func(e catalog.Entry) error {
			if e.Object != nil && p.news[nameOf(e)] == nil && p.mayBeForged(e.Bucket) {
				return add(catalog.Edit{Add: []catalog.Entry{e}, Repeats: true}) // with its references, and without tombstones
			}
			return nil
		})
	}
	for bucket := range p.buckets {
		if err == nil {
			err = into.AddBucket(ctx, catalog.Bucket{Name: bucket, Created: time.Now(), Guessed: true})
		}
	}
	for keys := range slices.Chunk(slices.SortedFunc(maps.Keys(p.news), compareNames), editsAtOnce) {
		saved := make([]*catalog.Entry, len(keys))
		if err == nil && p.behind {
			saved, err = p.live.Objects(ctx, keys)
		}
		for i := 0; err == nil && i < len(keys); i++ {
			err = add(p.decide(keys[i], saved[i]))
		}
	}
	if err != nil {
		return err
	}
	return flush()
}

// decide settles one key. saved is its object in the records that the group starts from, or nil.
func (p *pass) decide(key name, saved *catalog.Entry) (edit catalog.Edit) {
	n := about(p.news, key)
	delete(p.news, key)
	var stays bool // saved is in the group already, as it is to be
	if saved != nil {
		before := saved.Extents()
		p.relocate(n, saved)
		n.mend(saved)
		stays = p.behind && !p.mayBeForged(key.Bucket) && slices.Equal(before, saved.Extents())
		if p.behind {
			p.report.Kept--
		}
	}
	had := saved
	if saved != nil && !p.stands(key, n, saved) {
		saved = nil
	}
	if len(p.report.Doubts) == 0 {
		for _, x := range n.remains {
			if p.stock.presence(x) == present {
				p.unfreed = append(p.unfreed, stripe.Ref{ID: x.Stripe, Volume: x.Volume})
			}
		}
	}
	if len(n.remains) > 0 && saved == nil && len(n.versions) == 0 && !n.gone {
		n.gone = true
		p.report.noteGone(key)
	}
	current := p.judge(key, n, saved, had != nil)
	p.unfreed = append(p.unfreed, stripe.RefsOf(n.garbage)...)
	if p.sound {
		n.yield(current, p.verdicts.begun)
	}
	keep, aside := n.resolve(current, p.writeOnce[key.Bucket])
	if p.behind && had != nil && (saved == nil || current != saved) {
		edit.Gone = append(edit.Gone, *had)
	}
	// What is displaced is stored first, so that a restore which fails in between has lost nothing.
	for _, e := range aside {
		p.report.SetAside++
		edit.Add = append(edit.Add, setAside(e, p.Catalog.Group))
	}
	for _, e := range keep {
		isSaved := saved != nil && e.Object == saved.Object
		switch {
		case e.Upload != nil:
			p.report.Uploads++
		case isSaved && p.behind:
			p.report.Kept++
		case isSaved:
			p.report.FromBackup++
		default:
			p.report.FromFragments++
		}
		asItWas := func(was catalog.Entry) bool {
			return reflect.DeepEqual(e, was) && !p.mayBeForged(key.Bucket)
		}
		if !(isSaved && stays) && !slices.ContainsFunc(n.were, asItWas) {
			edit.Add = append(edit.Add, e)
		}
	}
	edit.Closed, edit.Parts = ended(n.were, slices.Concat(keep, aside))
	return edit
}

// stands says whether the nodes leave a key's record standing, before any later version is looked at.
func (p *pass) stands(key name, n *news, saved *catalog.Entry) bool {
	extents := saved.Extents()
	outlived := p.recordOutlived(*saved, p.behind)
	switch is := p.stock.presenceOf(extents); {
	case is == present && (outlived || !p.sound && !p.writeOnce[key.Bucket] && p.stock.onlyLeftovers(extents)),
		is == present && !p.sound && !p.locked(key.Bucket) && p.verdicts.setAside(*saved):
		n.offer(*saved, true)
		return false
	case is == present && saved.LacksParts():
		p.report.noteDamaged(key)
		return true
	case is == present:
		return true
	case p.sound || is == halfFreed && len(n.versions) == 0 && !outlived && !p.replaced(*saved):
		p.report.noteDamaged(key)
		return true
	case is == freed:
		n.remains = append(n.remains, extents...)
	}
	n.gone = len(n.versions) == 0
	if n.gone {
		p.report.noteGone(key)
	}
	return false
}

// ended gives those of a group's uploads that were completed in the history that was lost, and the parts which nothing
// that stays lists any more.
func ended(were, stay []catalog.Entry) (closed, parts []catalog.Entry) {
	for _, was := range were {
		open, needed := false, make(map[int]bool)
		for _, e := range stay {
			if e.UploadID() == was.UploadID() {
				open = open || e.Upload != nil
				for _, part := range e.Parts {
					needed[part.Number] = true
				}
			}
		}
		if !open {
			closed = append(closed, was)
		}
		was.Parts = slices.DeleteFunc(slices.Clone(was.Parts), func(part catalog.Part) bool { return needed[part.Number] })
		parts = append(parts, was)
	}
	return closed, parts
}

func (r *Report) noteGone(key name) {
	r.Gone++
	if len(r.GoneExamples) < maxExamples {
		r.GoneExamples = append(r.GoneExamples, key.Bucket+"/"+key.Key)
	}
}

func (r *Report) noteDamaged(key name) {
	r.Damaged++
	if len(r.DamagedExamples) < maxExamples {
		r.DamagedExamples = append(r.DamagedExamples, key.Bucket+"/"+key.Key)
	}
}

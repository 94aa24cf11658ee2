package recovery

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// A whole write of which a group has no record was either lost with the group's history, or never committed. Its
// fragments do not say which. This file holds such writes against what the group does know. Whatever loses is set aside.

// disownSuperseded keeps a key deleted if the group knows it so, whatever attempts to write it were left behind.
//
// A sound group is believed about every key that it has committed. One that has gone back is believed about an attempt
// that had been given up while its history was still whole, if it has committed a later write of the key.
func (p *pass) disownSuperseded(ctx context.Context, writes []*write) error {
	if !p.behind {
		return nil
	}
	givenUpBy := p.history.Confirmed(len(p.File.Sites)).Time().Add(-p.File.Timing.AbandonAfter)
	suspects, since := make(map[name][]*write), givenUpBy
	for _, w := range writes {
		if w.disowned || w.label.Part > 0 || !p.sound && !w.time().Before(givenUpBy) {
			continue
		} else if !p.sound {
			sign, err := p.live.LastSign(ctx, w.origin().Stripe.Blob())
			if err != nil {
				return err
			} else if !sign.Before(givenUpBy) {
				continue
			}
		}
		suspects[w.name()] = append(suspects[w.name()], w)
		if w.time().Before(since) {
			since = w.time()
		}
	}
	if len(suspects) == 0 {
		return nil
	} else if p.sound {
		since = time.Time{}
	}
	return p.live.Commits(ctx, since, func(key name, begun time.Time) {
		for _, w := range suspects[key] {
			w.disowned = w.disowned || p.sound || begun.After(w.time())
		}
	})
}

// yield leaves a sound group's records of a key as they are. saved is its object, or nil. Only a verdict proves
// that another write was acknowledged, so one without can only get a key that has nothing. begun are the uploads that
// the group is proved to have lost.
func (n *news) yield(saved *catalog.Entry, begun map[string]catalog.Verdict) {
	if saved != nil {
		n.disowned, n.versions = append(n.disowned, n.versions...), nil
	}
	lost := slices.DeleteFunc(slices.Clone(n.uploads), func(e catalog.Entry) bool {
		_, proved := begun[e.UploadID()]
		return !proved
	})
	n.uploads = slices.DeleteFunc(slices.Clone(n.were), func(was catalog.Entry) bool {
		return !slices.ContainsFunc(n.uploads, func(e catalog.Entry) bool { return e.UploadID() == was.UploadID() })
	})
	n.uploads = append(n.uploads, lost...)
}

// recallLives finds the last that is known of each bucket's name. It comes before the restore spreads any bucket.
func (r *restore) recallLives(ctx context.Context) error {
	r.lives = make(map[string]catalog.Life)
	for id, g := range r.catalog() {
		believed := id == 0 || !r.groups[home].sound
		if g.empty || !believed && !g.behind {
			continue
		}
		own, err := r.Catalog.ContentsBehindFence(stripe.Group(id)).Lives(ctx)
		if err != nil {
			return err
		}
		r.catalog()[id].lives = own
		for bucket, life := range own {
			if believed {
				r.lives[bucket] = r.lives[bucket].Later(life)
			}
		}
	}
	for _, b := range r.header.Buckets {
		if created := b.Created.UnixMilli(); !r.groups[home].sound && created > r.lives[b.Name].Created {
			r.lives[b.Name] = catalog.Life{Created: created, Guessed: b.Guessed}
		}
	}
	return nil
}

// deletedSince says that one of the backup's buckets is known to have been deleted.
func (r *restore) deletedSince(b catalog.Bucket) bool {
	life := r.lives[b.Name]
	return life.Ended && (r.groups[home].sound || life.Created >= b.Created.UnixMilli())
}

// outlived says that something was written to a bucket that has been deleted since, and so was deleted itself.
// Under its name it would be open to whoever may read the bucket that has the name now.
func (p *pass) outlived(bucket string, life int64, written time.Time) bool {
	now := p.restore.lives[bucket]
	return now.Ended && p.groups[home].sound || now.Outlives(life, written)
}

// recordOutlived is that for a record of the group, or else of the backup.
func (p *pass) recordOutlived(e catalog.Entry, ofGroup bool) bool {
	life, written := p.savedLives[e.Bucket], time.Time{}
	if ofGroup {
		life = p.group.lives[e.Bucket].Created
	}
	if e.Object != nil {
		written = e.Object.Modified
	} else {
		written = e.Upload.Started
	}
	switch now := p.restore.lives[e.Bucket]; {
	case ofGroup && p.sound:
		return false
	case e.Upload != nil && e.Upload.Life != 0: // its bucket may be later than the backup's list
		return p.outlived(e.Bucket, e.Upload.Life, written)
	case !now.Ended && written.UnixMilli() >= now.Created: // a backup reads the buckets before the objects
		return false
	}
	// A restore that failed has given the group the later bucket already, so the time is asked too.
	return p.outlived(e.Bucket, life, written) || ofGroup && p.outlived(e.Bucket, 0, written)
}

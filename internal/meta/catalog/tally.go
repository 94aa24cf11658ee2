package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// This file is for a catalog in etcd alone. A ledger keeps totals itself.
//
// A counter that commits wrote would be the one key that they all contend for. So each group's usage is worked out
// afterwards, from etcd's own history of the objects' records, and commits know nothing of it.
//
// The totals are exactly those of the objects before Uncounted, as they were at Revision. Changes move Revision on.
// A recount moves Uncounted on, reading at Revision. Totals and tally are saved together, and only if the tally is as
// it was read, so any number of gateways may try, and any may die.
//
// A part's key does not name its bucket. So the open uploads of buckets with a quota are simply added up again and again.

const (
	tallyEvery = 2 * time.Second
	// An idle group's tally is saved too, or etcd would compact the history from which the next gateway must go on.
	tallyAtLeastEvery = time.Minute
	tallyStaleAfter   = 3 * tallyAtLeastEvery
	mostUnsaved       = maxOps / 2 // buckets
	mostCompleted     = 1 << 16
	mostSilentTicks   = 3
	recountRest       = 4 // times as long as a page took
)

type tallyRecord struct {
	Revision  int64  `cbor:"1,keyasint"`
	Uncounted string `cbor:"2,keyasint"` // a key
	Saved     int64  `cbor:"3,keyasint"` // in Unix milliseconds
}

func (r tallyRecord) counting() bool { return r.Uncounted < beyond(objectSpace) }

type tally struct {
	tallyRecord
	c         *Catalog
	g         *group
	stored    *keyValue // only its revision
	totals    map[string]Usage
	parts     map[string]int64      // the bytes in open uploads, by bucket
	open      map[string]uploadSize // by id
	completed map[string]bool       // the uploads that have become objects since the last count
	unsaved   map[string]bool
}

type uploadSize struct {
	bucket string
	bytes  int64
}

var errTallyTaken = errors.New("the tally was changed by another gateway, or by a restore")

// Tally keeps a group's usage up to date for as long as wanted says, or until it fails.
func (c *Catalog) Tally(ctx context.Context, group stripe.Group, wanted func() bool) error {
	if c.home().ledger != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	t := &tally{c: c, g: c.groups[group], totals: make(map[string]Usage), parts: make(map[string]int64), unsaved: make(map[string]bool)}
	t.completed = make(map[string]bool)
	if err := t.load(ctx); err != nil {
		return err
	}
	changes := t.g.watcher.Watch(ctx, objectSpace, clientv3.WithPrefix(), clientv3.WithRev(t.Revision+1), clientv3.WithPrevKV())
	tick, rested := time.NewTicker(tallyEvery), time.After(0)
	defer tick.Stop()
	counted := make(chan map[string]uploadSize)
	go t.g.keepCountingParts(ctx, counted)
	var err error
	for silent := 0; err == nil; {
		select {
		case change, ok := <-changes:
			if !ok {
				return errors.New("the watch ended")
			}
			silent, err = 0, t.follow(ctx, change)
		case open := <-counted:
			err = t.setParts(ctx, open)
		case <-rested:
			if start := time.Now(); t.counting() {
				err = t.countPage(ctx)
				rested = time.After(recountRest * time.Since(start))
			}
		case <-tick.C:
			if !wanted() {
				return nil
			}
			if silent++; silent > mostSilentTicks {
				return errors.New("the watch is silent")
			}
			err = t.keep(ctx, silent == 1)
		}
	}
	return err
}

// eachTallied is eachUsage, as the tally last saved it.
func (g *group) eachTallied(ctx context.Context, revision int64, visit func(bucket string, _ Usage)) error {
	return g.walk(ctx, revision, under(usageSpace), func(kv *keyValue) error {
		u, err := decode[Usage](kv.Value)
		if u != (Usage{}) {
			visit(string(kv.Key[len(usageSpace):]), u)
		}
		return err
	})
}

// readTallied is measure, likewise.
func (g *group) readTallied(ctx context.Context, how consistency, bucket string, into *usageRecord) error {
	seen, err := g.read(ctx, how, one(usageSpace+bucket))
	if err == nil {
		*into, _ = decode[usageRecord](seen.first(0).GetValue()) // an empty bucket has no record
	}
	return err
}

// StaleUsage says why the usage is not to be trusted, or is empty. It asks this site's members.
func (c *Catalog) StaleUsage(ctx context.Context) string {
	if c.home().ledger != nil {
		return ""
	}
	err := c.eachGroup(func(g *group) error {
		seen, err := g.read(ctx, local, one(tallyKey))
		if err != nil {
			return err
		}
		switch t, err := decode[tallyRecord](seen.first(0).GetValue()); {
		case err != nil || t.counting():
			return fmt.Errorf("the objects of catalog group %d are being counted", g.id)
		case c.now().Sub(fromMillis(t.Saved)) > tallyStaleAfter:
			return fmt.Errorf("catalog group %d was last counted at %s", g.id, fromMillis(t.Saved).Format(time.RFC3339))
		}
		return nil
	})
	if err != nil {
		return err.Error()
	}
	return ""
}

// load reads the tally, or begins one.
func (t *tally) load(ctx context.Context) error {
	seen, err := t.g.read(ctx, linearizable, one(tallyKey))
	if err != nil {
		return err
	}
	t.stored = seen.first(0)
	t.tallyRecord, err = decode[tallyRecord](t.stored.GetValue())
	if err != nil || t.Revision >= t.stored.ModRevision { // the latter is of another history
		t.tallyRecord = tallyRecord{Revision: seen.revision, Uncounted: objectSpace}
		return t.save(ctx, clientv3.OpDelete(usageSpace, clientv3.WithPrefix()))
	}
	err = t.g.walk(ctx, seen.revision, under(usageSpace), func(kv *keyValue) error {
		bucket := string(kv.Key[len(usageSpace):])
		r, err := decode[usageRecord](kv.Value)
		t.totals[bucket], t.parts[bucket] = Usage{r.Objects, r.Bytes}, r.Parts
		return err
	})
	if errors.Is(err, ErrCorrupt) {
		return t.discard(ctx, err)
	}
	return err
}

// discard has the next Tally count afresh.
func (t *tally) discard(ctx context.Context, why error) error {
	_, err := t.g.write(ctx, txn{when: []clientv3.Cmp{unchanged(tallyKey, t.stored)}, then: []clientv3.Op{clientv3.OpDelete(tallyKey)}})
	return errors.Join(fmt.Errorf("the objects must be counted again: %w", why), err)
}

func (t *tally) follow(ctx context.Context, change clientv3.WatchResponse) error {
	switch {
	case change.CompactRevision != 0:
		return t.discard(ctx, change.Err())
	case change.Err() != nil:
		return change.Err()
	case change.IsProgressNotify():
		t.Revision = max(t.Revision, change.Header.Revision)
	}
	for _, e := range change.Events {
		if e.PrevKv == nil && !e.IsCreate() {
			return t.discard(ctx, errors.New("etcd has forgotten what a change replaced"))
		}
		if e.Kv.ModRevision > t.Revision && len(t.unsaved) >= mostUnsaved {
			if err := t.save(ctx); err != nil {
				return err
			}
		}
		t.Revision = e.Kv.ModRevision
		if string(e.Kv.Key) >= t.Uncounted {
			continue
		}
		if e.PrevKv != nil {
			t.add(e.PrevKv, -1)
		}
		if e.Type == clientv3.EventTypePut {
			t.add(e.Kv, 1)
			t.endUpload(e.Kv)
		}
	}
	return nil
}

// endUpload stops counting the parts that have become an object, in the same step in which that begins to count.
func (t *tally) endUpload(object *keyValue) {
	r, _ := decode[objectRecord](object.Value)
	if u, counted := t.open[r.Upload]; counted {
		t.parts[u.bucket] -= u.bytes
		delete(t.open, r.Upload)
	}
	if r.Upload != "" && len(t.completed) < mostCompleted {
		t.completed[r.Upload] = true
	}
}

func (t *tally) add(object *keyValue, times int64) {
	r, _ := decode[objectRecord](object.Value) // one that cannot be read has no size, both coming and going
	bucket := nameOf(object.Key).Bucket
	t.totals[bucket], t.unsaved[bucket] = t.totals[bucket].plus(Usage{Objects: times, Bytes: times * r.Size}), true
}

func (t *tally) countPage(ctx context.Context) error {
	scan := newScanner(t.g, span{from: t.Uncounted, to: beyond(objectSpace)}, maxBatch, t.Revision)
	scan.at = t.Revision
	for range maxBatch {
		kv, err := scan.next(ctx)
		if err != nil {
			return err
		} else if kv == nil {
			t.Uncounted = beyond(objectSpace)
			return t.save(ctx)
		}
		t.add(kv, 1)
		t.Uncounted = after(string(kv.Key))
		if len(t.unsaved) >= mostUnsaved {
			return t.save(ctx)
		}
	}
	return nil
}

// keepCountingParts asks only this site's member, and rests for longer than it works.
func (g *group) keepCountingParts(ctx context.Context, counted chan<- map[string]uploadSize) {
	for rest := time.Duration(0); pace.Sleep(ctx, rest) == nil; {
		start := time.Now()
		parts, err := g.countParts(ctx)
		rest = max(tallyEvery/2, recountRest*time.Since(start))
		if err != nil {
			continue // the last figures stand
		}
		select {
		case counted <- parts:
		case <-ctx.Done():
		}
	}
}

func (g *group) countParts(ctx context.Context) (map[string]uploadSize, error) {
	parts, buckets := make(map[string]uploadSize), make(map[string]bucketRecord)
	return parts, g.walk(ctx, 0, under(uploadSpace), func(kv *keyValue) error {
		u, born, err := decodeUpload(kv)
		if err != nil {
			return nil // it has no bucket
		}
		if _, known := buckets[u.Bucket]; !known {
			seen, err := g.read(ctx, local, one(copySpace+u.Bucket))
			if err != nil {
				return err
			}
			buckets[u.Bucket], _ = decodeBucket(seen.first(0))
		}
		if b := buckets[u.Bucket]; b.Settings.Quota == 0 || b.State == absent || !b.began(u, born) {
			return nil
		}
		return g.walk(ctx, 0, u.parts(), func(kv *keyValue) error {
			p, _ := decodePart(kv) // one that cannot be read has no size
			parts[u.ID] = uploadSize{u.Bucket, parts[u.ID].bytes + p.Size}
			return nil
		})
	})
}

func (t *tally) setParts(ctx context.Context, open map[string]uploadSize) error {
	maps.DeleteFunc(open, func(id string, _ uploadSize) bool { return t.completed[id] })
	clear(t.completed)
	t.open = open
	parts := make(map[string]int64)
	for _, u := range open {
		parts[u.bucket] += u.bytes
	}
	for _, bucket := range slices.Concat(slices.Collect(maps.Keys(t.parts)), slices.Collect(maps.Keys(parts))) {
		if t.parts[bucket] == parts[bucket] {
			continue
		}
		if len(t.unsaved) >= mostUnsaved {
			if err := t.save(ctx); err != nil {
				return err
			}
		}
		t.parts[bucket], t.unsaved[bucket] = parts[bucket], true
	}
	return nil
}

// keep saves what is due, and asks the watch for a sign of life. Only one that has been heard is taken to be current.
func (t *tally) keep(ctx context.Context, heard bool) error {
	if err := t.g.watcher.RequestProgress(ctx); err != nil {
		return err
	}
	if len(t.unsaved) > 0 || heard && t.c.now().Sub(fromMillis(t.Saved)).Abs() > tallyAtLeastEvery {
		return t.save(ctx)
	}
	seen, err := t.g.readSince(ctx, t.stored.ModRevision, one(tallyKey))
	if err == nil && seen.first(0).GetModRevision() != t.stored.ModRevision {
		return errTallyTaken
	}
	return err
}

func (t *tally) save(ctx context.Context, ops ...clientv3.Op) error {
	for _, bucket := range slices.Sorted(maps.Keys(t.unsaved)) {
		if r := (usageRecord{t.totals[bucket].Objects, t.totals[bucket].Bytes, t.parts[bucket]}); r != (usageRecord{}) {
			ops = append(ops, clientv3.OpPut(usageSpace+bucket, encode(r)))
		} else {
			ops = append(ops, clientv3.OpDelete(usageSpace+bucket))
			delete(t.totals, bucket)
			delete(t.parts, bucket)
		}
	}
	clear(t.unsaved)
	t.Saved = t.c.now().UnixMilli()
	r, err := t.g.write(ctx, txn{
		when: []clientv3.Cmp{unchanged(tallyKey, t.stored)}, then: append(ops, clientv3.OpPut(tallyKey, encode(t.tallyRecord))),
	})
	if err != nil {
		return err
	} else if !r.Succeeded {
		return errTallyTaken
	}
	t.stored = &keyValue{ModRevision: r.Header.Revision}
	return nil
}

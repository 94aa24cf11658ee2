package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/fence"
)

// Format stamps the groups of a new cluster, which answer nothing until then. The caller must know
// that no node holds any data, since the groups will call every stripe dead. It can be repeated.
func (c *Catalog) Format(ctx context.Context, era lineage.Era) error {
	return c.eachGroup(func(g *group) error {
		if era != 0 {
			if err := g.fence.Found(ctx, stampKey, era); err != nil {
				return fmt.Errorf("%w: group %d: %v", ErrUnavailable, g.id, err)
			}
		}
		_, _, err := g.repeat(ctx, txn{
			when: []clientv3.Cmp{unchanged(stampKey, nil), g.fence.Open()},
			then: []clientv3.Op{clientv3.OpPut(stampKey, g.stamp)},
		})
		if err == nil {
			_, err = g.read(ctx, linearizable, one(stampKey))
		}
		return err
	})
}

// Lost says which groups are empty, or were and have been left by a restore that did not finish.
func (c *Catalog) Lost(ctx context.Context) ([]bool, error) { return c.lostBy(ctx, recordSpaces) }

// Blank is Lost for a healer, which may not look at the access keys. Nothing is to be erased on its word.
func (c *Catalog) Blank(ctx context.Context) ([]bool, error) {
	return c.lostBy(ctx, []string{objectSpace, bucketSpace})
}

// recordSpaces are those of which a group that is not lost has something, even without its stamp.
var recordSpaces = []string{objectSpace, bucketSpace, accessSpace}

func (c *Catalog) lostBy(ctx context.Context, spaces []string) ([]bool, error) {
	lost := make([]bool, len(c.groups))
	return lost, c.eachGroup(func(g *group) (err error) {
		lost[g.id], _, err = g.lost(ctx, spaces)
		return err
	})
}

// Unstamped says that the group lacks its stamp. Unless it is Lost, it needs a merge to answer again.
func (s Contents) Unstamped(ctx context.Context) (bool, error) {
	_, unstamped, err := s.group.lost(ctx, recordSpaces)
	return unstamped, err
}

// lost goes by the records that healers cannot change, since a restore erases all that a lost group has.
func (g *group) lost(ctx context.Context, spaces []string) (lost, unstamped bool, _ error) {
	r, _, err := g.repeat(ctx, txn{then: gets(linearizable, []span{one(stampKey), one(fillingKey)})})
	if err != nil {
		return false, false, err
	}
	seen := snapshotOf(r, linearizable)
	if kv := seen.first(0); kv != nil && string(kv.Value) == g.stamp {
		return false, false, nil
	} else if kv != nil {
		stamp, err := decode[stampRecord](kv.Value)
		if err == nil {
			own, _ := decode[stampRecord]([]byte(g.stamp))
			err = fmt.Errorf("%w: the cluster file's group %d of %d was set up as %d of %d", ErrInvalid, g.id, own.Of, stamp.Group, stamp.Of)
		}
		return false, false, err
	} else if seen.first(1) != nil {
		return true, true, nil
	}
	var records []span
	for _, space := range spaces {
		records = append(records, span{from: space, to: beyond(space), limit: 1})
	}
	if r, _, err = g.repeat(ctx, txn{then: gets(linearizable, records)}); err != nil {
		return false, true, err
	}
	seen = snapshotOf(r, linearizable)
	for i := range spaces {
		if seen.first(i) != nil {
			return false, true, nil
		}
	}
	return true, true, nil
}

// Pause fences a sound group for a restore, until resume is called or this process stops.
func (c *Catalog) Pause(ctx context.Context, id stripe.Group) (resume func(), _ error) {
	return c.groups[id].fence.Pause(ctx, c.groups[id].leases)
}

// Restore fills lost groups, and merges into fenced ones. They answer no one else until it is finished.
//
// If it fails, what it wrote to a lost group is thrown away by the next, and what it wrote to a fenced one is
// taken for the group's own. A group that was only paused then opens, so each key changes in one transaction.
type Restore struct {
	// Era is the least that the groups are to begin. Nonces replace some of group 0's.
	Era    lineage.Era
	Nonces map[lineage.Restriction]uint64
	// Unconfirmed says that any bucket may have been made write-once without the restore's knowing.
	Unconfirmed bool

	public *Catalog
	own    *Catalog // the same groups, the claimed ones usable by this restore alone
	claims []*fence.Claim
	empty  []bool
	born   map[string]uint64 // of the buckets
}

// BeginRestore takes over these groups, which must be Lost or fenced. An earlier restore that is still running
// fails from then on.
func (c *Catalog) BeginRestore(ctx context.Context, groups []bool) (_ *Restore, err error) {
	r := &Restore{public: c, own: &Catalog{now: c.now}, born: make(map[string]uint64), Nonces: make(map[lineage.Restriction]uint64)}
	r.claims, r.empty = make([]*fence.Claim, len(groups)), make([]bool, len(groups))
	for _, g := range c.groups {
		own := *g
		if groups[g.id] {
			if r.claims[g.id], err = g.fence.Claim(ctx, stampKey); err != nil {
				return nil, fmt.Errorf("%w: group %d: %v", ErrUnavailable, g.id, err)
			}
			own.usable, own.memory = []clientv3.Cmp{r.claims[g.id].Stands()}, new(memory)
		}
		r.own.groups = append(r.own.groups, &own)
	}
	err = r.eachClaimed(func(g *group) error {
		lost, _, err := r.public.groups[g.id].lost(ctx, recordSpaces)
		if err != nil {
			return err
		}
		floor := []clientv3.Op{clientv3.OpPut(timeKey(floorSpace, c.now()), "")} // as in Finish, since a pause may end without it
		unstated := clientv3.OpPut(restatedKey, "")
		floor = append(floor, unstated)
		if !lost {
			return g.writeAll(ctx, floor)
		}
		emptied, err := g.write(ctx, txn{
			when: []clientv3.Cmp{unchanged(stampKey, nil)},
			then: []clientv3.Op{
				clientv3.OpDelete("\x00", clientv3.WithRange(fillingKey)), clientv3.OpPut(fillingKey, ""),
				clientv3.OpDelete(after(fillingKey), clientv3.WithRange(fenceSpace)),
			},
			otherwise: floor,
		})
		if r.empty[g.id] = err == nil && emptied.Succeeded; r.empty[g.id] {
			err = g.writeAll(ctx, []clientv3.Op{unstated}) // etcd lets no transaction delete a key and put it
		}
		return err
	})
	if err == nil && slices.Contains(groups, true) {
		err = r.recallBuckets(ctx)
	}
	return r, err
}

// eachClaimed runs f on the claimed groups at once. A group whose claim was not taken, or has been, fails it.
func (r *Restore) eachClaimed(f func(*group) error) error {
	return r.own.eachGroup(func(g *group) error {
		if r.claims[g.id] == nil {
			return nil
		}
		if err := f(g); err != nil {
			return fmt.Errorf("restoring group %d: %w", g.id, err)
		}
		return nil
	})
}

// recallBuckets makes each bucket's record and copies agree. If group 0 is among those restored, its own may be
// behind the others' copies. Otherwise its own replace those of the groups that are, whatever their versions: those may
// have been counted before an earlier restore began again from one.
func (r *Restore) recallBuckets(ctx context.Context) error {
	latest := make(map[string]bucketRecord)
	recall := func(g *group, space string) error {
		return g.walkLatest(ctx, under(space), func(kv *keyValue) error {
			b, err := decodeBucket(kv)
			name := string(kv.Key[len(space):])
			latest[name] = laterBucket(latest[name], b)
			return err
		})
	}
	err := recall(r.own.home(), bucketSpace)
	for _, g := range r.own.groups {
		if err == nil && r.claims[0] != nil {
			err = recall(g, copySpace)
		}
	}
	if err == nil {
		err = r.own.eachGroup(func(g *group) error { return g.dateUploads(ctx, latest) })
	}
	if err == nil && r.claims[0] == nil {
		err = r.eachClaimed(func(g *group) error { return g.replaceCopies(ctx, latest) })
	}
	for name, b := range latest {
		switch {
		case err != nil:
		case r.claims[0] != nil:
			err = r.reinstate(ctx, name, b)
		default:
			err = r.own.spread(ctx, name, b)
		}
	}
	return err
}

// dateUploads comes before a group's copy gives way to another count of the same bucket's versions. An upload that 0.1.0
// began knows its bucket only by the old count.
func (g *group) dateUploads(ctx context.Context, records map[string]bucketRecord) error {
	return g.walkLatest(ctx, under(copySpace), func(kv *keyValue) error {
		bucket := string(kv.Key[len(copySpace):])
		old, err := decodeBucket(kv)
		if next := records[bucket]; err != nil || old.State == absent || old.Created != next.Created || old.Born == next.Born {
			return nil
		}
		return g.walkLatest(ctx, under(uploadSpace+name(bucket, "")), func(kv *keyValue) error {
			u, born, err := decodeUpload(kv)
			if err != nil || born != old.Born || u.Life != 0 {
				return nil
			}
			u.Life = old.Created
			_, err = g.write(ctx, txn{ // in a sound group it may end meanwhile
				when: []clientv3.Cmp{unchanged(u.key(), kv)},
				then: []clientv3.Op{clientv3.OpPut(u.key(), encodeUpload(u, born))},
			})
			return err
		})
	})
}

func (g *group) replaceCopies(ctx context.Context, records map[string]bucketRecord) error {
	var ops []clientv3.Op
	err := g.walkLatest(ctx, under(copySpace), func(kv *keyValue) error {
		if b, known := records[string(kv.Key[len(copySpace):])]; known {
			ops = append(ops, clientv3.OpPut(string(kv.Key), b.encode()))
		} else {
			ops = append(ops, clientv3.OpDelete(string(kv.Key)))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return g.writeAll(ctx, ops)
}

// reinstate makes b a bucket's record in group 0, and spreads it.
func (r *Restore) reinstate(ctx context.Context, name string, b bucketRecord) error {
	record := func() error {
		return r.own.home().writeAll(ctx, []clientv3.Op{clientv3.OpPut(bucketSpace+name, b.encode())})
	}
	b.Version += 1 << 20 // past any copy that is still on its way
	if b.State == closing {
		b.State = open
	}
	if err := record(); err != nil {
		return err
	}
	if err := r.own.spread(ctx, name, b); err != nil || !b.Spreading {
		return err
	}
	b.Version, b.Spreading = b.Version+1, false // as SetWriteOnce ends, which no copy is told of
	return record()
}

// laterBucket merges two records of a name. Their versions may be of different histories, so those decide last.
func laterBucket(a, b bucketRecord) bucketRecord {
	version := max(a.Version, b.Version)
	if sameStage := a.Created == b.Created && a.life().Ended == b.life().Ended; sameStage && b.Version > a.Version ||
		!sameStage && a.life().Later(b.life()) == b.life() {
		a, b = b, a
	}
	a.Version = version
	if a.State != absent && b.State != absent && b.Unconfirmed && !a.WriteOnce { // at worst the operator confirms it once more
		a.Unconfirmed = true
	}
	return a.heeding(b)
}

// heeding gives a bucket that both records have the settings that were made last, and keeps it write-once if either says so.
func (b bucketRecord) heeding(other bucketRecord) bucketRecord {
	if b.State != absent && other.State != absent && other.WriteOnce && !b.WriteOnce {
		b.WriteOnce = b.Created == other.Created
		b.Unconfirmed = !b.WriteOnce
	}
	if b.Created == other.Created && other.Settings.Changed > b.Settings.Changed {
		b.Settings = other.Settings
	}
	return b
}

// AddBucket creates a bucket, or gives the one that exists the restrictions that want has.
func (r *Restore) AddBucket(ctx context.Context, want Bucket) error {
	if _, err := r.own.createBucket(ctx, want); err != nil && !errors.Is(err, ErrBucketExists) {
		return err
	}
	b, err := r.own.readBucket(ctx, want.Name)
	if err != nil {
		return err
	}
	r.born[want.Name] = b.Born
	next := b.heeding(bucketRecord{State: open, Created: want.Created.UnixMilli(), WriteOnce: want.WriteOnce, Settings: want.Settings})
	next.Unconfirmed = cmp.Or(next.Unconfirmed, want.Unconfirmed)
	if next == b {
		return nil
	}
	if b, err = r.own.advance(ctx, want.Name, b, func(b *bucketRecord) { *b = next }); err != nil {
		return err
	}
	return r.own.spread(ctx, want.Name, b)
}

// AddAccessKeys stores those of the saved keys that group 0 knows nothing of. It makes Unconfirmed the group's own keys
// and the saved ones, unless told that they are current, and says how many are so now. Group 0 must be among the restored.
func (r *Restore) AddAccessKeys(ctx context.Context, saved []*AccessKey, ownCurrent, savedCurrent bool) (unconfirmed int, _ error) {
	if r.claims[0] == nil {
		return 0, fmt.Errorf("%w: the access keys were not lost", ErrInvalid)
	}
	all := make(map[string]*AccessKey) // nil if revoked
	for _, k := range saved {
		all[k.ID] = new(*k)
		all[k.ID].Unconfirmed = k.Unconfirmed || !savedCurrent
	}
	err := r.own.home().walkLatest(ctx, under(accessSpace), func(kv *keyValue) error {
		k, err := decodeAccessKey(kv)
		if k != nil && !ownCurrent {
			k.Unconfirmed = true
		}
		all[string(kv.Key[len(accessSpace):])] = k
		return err
	})
	if err != nil {
		return 0, err
	}
	var ops []clientv3.Op
	for id, k := range all {
		if k == nil {
			continue
		}
		if bucket, public := strings.CutPrefix(id, PublicKey("")); public {
			b, err := r.own.readBucket(ctx, bucket)
			if err != nil && !errors.Is(err, ErrNoSuchBucket) {
				return 0, err
			} else if err != nil || b.Created != k.Created.UnixMilli() { // it was an earlier bucket's
				ops = append(ops, clientv3.OpPut(accessSpace+id, revoked))
				continue
			}
		}
		ops = append(ops, clientv3.OpPut(accessSpace+id, encodeAccessKey(k)))
		if k.Unconfirmed {
			unconfirmed++
		}
	}
	return unconfirmed, r.own.home().writeAll(ctx, ops)
}

// Edit is all that a restore does to one key, and to the versions that it sets aside from that. If it is too large for
// one transaction, its steps are taken in this order, and a group that was paused stays fenced until a restore finishes.
type Edit struct {
	Gone   []Entry // objects, which are deleted with their parts
	Add    []Entry // each with its record last, when all that belongs to it is there
	Closed []Entry // uploads, which are deleted without their parts
	Parts  []Entry // only the Parts that these list are deleted
	// Repeats says that it only writes again what the records already say, so that any part of it is harmless.
	Repeats bool
}

// Apply makes edits of different keys, in any order. Buckets are created as needed.
func (r *Restore) Apply(ctx context.Context, edits []Edit) error {
	batches := make([][][]clientv3.Op, len(r.claims)) // by group
	size := make([]int, len(r.claims))                // of the last batch
	for _, edit := range edits {
		g, ops, err := r.operations(ctx, edit)
		if err != nil {
			return err
		}
		last := len(batches[g]) - 1
		switch n := sizeOf(ops); {
		case len(ops) == 0:
		case last >= 0 && fits(len(batches[g][last])+len(ops), size[g]+n):
			batches[g][last], size[g] = append(batches[g][last], ops...), size[g]+n
		case edit.Repeats || fits(len(ops), n):
			batches[g], size[g] = append(batches[g], ops), n
		default:
			batches[g], size[g] = append(batches[g], slices.Insert(ops, 0, r.claims[g].Pin())), n
		}
	}
	return r.eachClaimed(func(g *group) error {
		all, ctx := errgroup.WithContext(ctx)
		all.SetLimit(restoringAtOnce)
		for _, ops := range batches[g.id] {
			all.Go(func() error { return g.writeAll(ctx, ops) })
		}
		return all.Wait()
	})
}

// Release is Catalog.Release, for stripes of the groups that are being restored.
func (r *Restore) Release(ctx context.Context, refs []stripe.Ref) error {
	return r.own.Release(ctx, refs)
}

// restoringAtOnce is enough transactions to hide the round trips between sites.
const restoringAtOnce = 8

// fits says that writeAll sends so much in one transaction.
func fits(ops, bytes int) bool { return ops <= maxOps-maxGuards && bytes <= maxRequest }

func sizeOf(ops []clientv3.Op) (bytes int) {
	for _, op := range ops {
		bytes += len(op.KeyBytes()) + len(op.ValueBytes())
	}
	return bytes
}

// operations gives an edit's group, and the last thing that it does to each of etcd's keys.
func (r *Restore) operations(ctx context.Context, edit Edit) (g stripe.Group, ops []clientv3.Op, _ error) {
	for i, e := range slices.Concat(edit.Gone, edit.Add, edit.Closed, edit.Parts) {
		own := r.own.Group(e.Bucket, e.Key())
		foreign := func(x stripe.Extent) bool { return x.Stripe.Blob().Group() != own }
		if r.claims[own] == nil || i > 0 && own != g || slices.ContainsFunc(e.Extents(), foreign) {
			return 0, nil, fmt.Errorf("%w: %s/%s does not belong in a lost group", ErrInvalid, e.Bucket, e.Key())
		}
		g = own
	}
	for _, e := range edit.Gone {
		ops = slices.Concat(ops, r.own.groups[g].deleteListed(objectKey(e.Bucket, e.Key())), e.deleteParts())
	}
	for _, e := range edit.Add {
		if _, known := r.born[e.Bucket]; !known {
			if err := r.AddBucket(ctx, Bucket{Name: e.Bucket, Created: r.own.now(), Guessed: true}); err != nil {
				return 0, nil, err
			}
		}
		if r.empty[g] {
			ops = append(ops, e.putsWith(r.own.groups[g], r.born[e.Bucket], func(ref bundled) []clientv3.Op { return r.refer(g, ref) })...)
			continue
		}
		for _, b := range blobsOf(e.Extents()) { // it may have buried the stripes while it was behind
			ops = append(ops, clientv3.OpDelete(blobKey(markSpace, b)))
		}
		ops = append(ops, e.puts(r.own.groups[g], r.born[e.Bucket])...)
	}
	for _, e := range edit.Closed {
		ops = append(ops, r.own.groups[g].deleteListed(e.Upload.key())...)
	}
	for _, e := range edit.Parts {
		ops = append(ops, e.deleteParts()...)
	}
	last := make(map[string]int, len(ops))
	for i, op := range ops {
		last[string(op.KeyBytes())] = i
	}
	unique := ops[:0]
	for i, op := range ops {
		if last[string(op.KeyBytes())] == i {
			unique = append(unique, op)
		}
	}
	return g, unique, nil
}

func (r *Restore) refer(g stripe.Group, ref bundled) []clientv3.Op {
	return r.own.groups[g].putLoose(ref)
}

// Flush writes what Apply has kept in memory. A group takes no more edits afterwards.
func (r *Restore) Flush(ctx context.Context) error {
	return nil
}

func (e Entry) deleteParts() (ops []clientv3.Op) {
	for _, p := range e.Parts {
		ops = append(ops, clientv3.OpDelete(partKey(e.UploadID(), p.Number)))
	}
	return ops
}

func blobsOf(extents []stripe.Extent) (blobs []stripe.Blob) {
	for _, x := range extents {
		blobs = append(blobs, x.Stripe.Blob())
	}
	return slices.Compact(blobs)
}

// puts writes the entry, with a reference for each of its blobs.
func (e Entry) puts(g *group, born uint64) []clientv3.Op { return e.putsWith(g, born, g.putLoose) }

func (g *group) putLoose(ref bundled) []clientv3.Op {
	return g.putListed(string(ref.Key), string(ref.Value))
}

func (e Entry) putsWith(g *group, born uint64, put func(bundled) []clientv3.Op) (ops []clientv3.Op) {
	refer := func(extents []stripe.Extent, owner reference) {
		referred := make(map[stripe.Blob]bool)
		for _, x := range extents {
			if b := x.Stripe.Blob(); !referred[b] {
				referred[b] = true
				ops = append(ops, put(bundled{Key: []byte(refKey(x)), Value: []byte(encode(owner))})...)
			}
		}
	}
	for _, p := range e.Parts {
		refer(p.Extents, reference{Bucket: e.Bucket, Key: e.Key(), Upload: e.UploadID(), Part: uint16(p.Number)})
		ops = append(ops, clientv3.OpPut(partKey(e.UploadID(), p.Number), encodePart(&p)))
	}
	if o := e.Object; o != nil {
		refer(slices.Concat(o.Extents, o.Trace), reference{Bucket: e.Bucket, Key: o.Key})
		return append(ops, g.putListed(objectKey(e.Bucket, o.Key), encodeObject(o))...)
	}
	return append(ops, g.putListed(e.Upload.key(), encodeUpload(e.Upload, born))...)
}

// Finish opens the groups. From then on, any of their stripes that they do not list is dead. They have lost
// tombstones, so a floor refuses the writes that began before now.
func (r *Restore) Finish(ctx context.Context) error {
	if err := r.Flush(ctx); err != nil {
		return err
	}
	if r.Unconfirmed {
		buckets, err := r.own.Buckets(ctx)
		for _, b := range buckets {
			b.Unconfirmed = !b.WriteOnce
			if err == nil {
				err = r.AddBucket(ctx, b)
			}
		}
		if err != nil {
			return err
		}
	}
	return r.eachClaimed(func(g *group) error {
		h, err := g.fence.Read(ctx, nil)
		if err != nil {
			return fmt.Errorf("%w: %v", ErrUnavailable, err)
		}
		era := max(r.Era, h.Head.Era+1)
		ops := append(r.claims[g.id].Lift(era), clientv3.OpPut(timeKey(floorSpace, r.own.now()), ""), clientv3.OpPut(stampKey, g.stamp))
		ops = append(ops, clientv3.OpDelete(fillingKey))
		for kind, nonce := range r.Nonces {
			if g.id == 0 {
				ops = append(ops, g.fence.SetNonce(kind, nonce))
			}
		}
		if _, _, err = g.repeat(ctx, txn{when: g.usable, then: ops}); err != nil {
			return err
		}
		// Only the era tells a copy that applied from a claim that had ended.
		opened, _, err := r.public.groups[g.id].send(ctx, txn{
			when: []clientv3.Cmp{g.fence.Has(lineage.Token{Era: era})}, then: gets(linearizable, []span{one(stampKey)}),
		})
		if err == nil && !opened.Succeeded {
			err = fmt.Errorf("%w: it has opened without this restore", ErrUnavailable)
		}
		return err
	})
}

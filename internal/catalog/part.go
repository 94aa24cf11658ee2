package catalog

import (
	"context"
	"encoding/binary"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// PutPart adds a part, or replaces the one that it has seen, so that a try which is held up undoes no later one. Clients that
// send the same part together go in rounds, as the writers of a hot key do. After an error the caller should Release the stripes.
func (c *Catalog) PutPart(ctx context.Context, u *Upload, p *Part) error {
	if p.Number < 1 || p.Number > MaxParts {
		return fmt.Errorf("%w: part %d is not between 1 and %d", ErrInvalid, p.Number, MaxParts)
	}
	if err := checkSize(p.Size, p.Extents); err != nil {
		return err
	}
	c.date(&p.Modified)
	g, key, turn := c.groupOf(u.Bucket, u.Key), partKey(u.ID, p.Number), u.partRound(p.Number)
	releasePart := func(kv *keyValue) []clientv3.Op {
		if kv == nil {
			return nil
		}
		old, _ := decodePart(kv) // an unreadable part names no stripes
		return c.log(g, logRecord{Refs: stripe.RefsOf(old.Extents)})
	}
	const upload, stored, ending, ownRound = 0, 1, 2, 3
	late := latecomer{c: c, upload: u}
	var rival entrant
	var tried bool
	decide := func(ctx context.Context, b bucketRecord, seen snapshot) (t txn, _ error) {
		if _, err := openUpload(b, seen.first(upload)); err != nil {
			return t, err
		}
		old, round := seen.first(stored), seen.first(ownRound)
		if err := rival.await(ctx, g, c.now, seen, round); err != nil {
			return t, err
		}
		t.when = []clientv3.Cmp{unchanged(u.key(), seen.first(upload))}
		t.then = append(g.putListed(key, encodePart(p)), releasePart(old)...)
		if overtakes := tried && round != nil; !overtakes {
			t.when = append(t.when, unchanged(key, old))
		}
		noRival := []clientv3.Cmp{unchanged(key, old), sameRound(turn, round)}
		t.otherwise = []clientv3.Op{clientv3.OpTxn(noRival, nil, []clientv3.Op{rival.openRound(turn, c.now())})}
		tried = true
		return late.giveWay(ctx, rival.keepTo(t, turn, round), seen.first(ending))
	}
	return c.apply(ctx, change{
		group: g, bucket: u.Bucket, extents: p.Extents, record: key, decide: decide, release: releasePart,
		reads: []span{upload: one(u.key()), stored: one(key), ending: one(u.round()), ownRound: one(turn)},
		owner: reference{Bucket: u.Bucket, Key: u.Key, Upload: u.ID, Part: uint16(p.Number)},
	})
}

// partRound is one of the rows that keys share. It is never the one in which the upload is ended, since no part's number is zero.
func (u *Upload) partRound(number int) string {
	ending := binary.BigEndian.Uint16([]byte(u.round()[len(roundSpace):]))
	return string(binary.BigEndian.AppendUint16([]byte(roundSpace), ending^uint16(number)))
}

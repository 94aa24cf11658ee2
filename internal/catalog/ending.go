package catalog

import (
	"context"
	"encoding/binary"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// An abort or a completion applies only if no part has landed since it looked. Parts that keep arriving would starve it, so a try
// that loses to one opens a round (see round.go), in which the upload's parts give way. They cannot tell whether it has been given up
// since, so the round ends by itself. Only fairness depends on it: the parts are compared in every try.

// round is one of the rows that keys share. It is never that of the upload's own key, which a completion may write as well.
func (u *Upload) round() string {
	own := binary.BigEndian.Uint16([]byte(roundOf(u.Bucket, u.Key)[len(roundSpace):]))
	return string(binary.BigEndian.AppendUint16([]byte(roundSpace), own^(uint16(u.opener())|1)))
}

func (u *Upload) opener() uint64 { return xxh3.HashString(u.ID) }

// ending says whether a round, which may be nil, was opened to end this upload.
func (u *Upload) ending(round *keyValue) (roundRecord, bool) {
	r, err := decode[roundRecord](round.GetValue())
	return r, err == nil && r.Opener == u.opener()
}

// aheadOfParts has a try that ends an upload apply only if no part has landed since a revision, and open a round if one has.
func (c *Catalog) aheadOfParts(t txn, u *Upload, revision int64, round *keyValue) txn {
	lasts := roundLasts
	if _, ok := u.ending(round); ok {
		t.then = append(t.then, clientv3.OpDelete(u.round()))
		lasts = patience // if it loses even in a round, its tries take longer than parts can wait
	}
	noPart := unwrittenSince(u.parts(), revision)
	open := clientv3.OpPut(u.round(), encode(roundRecord{c.now().Add(lasts).UnixMilli(), u.opener()}))
	t.when = append(t.when, noPart)
	t.otherwise = append(t.otherwise, clientv3.OpTxn([]clientv3.Cmp{noPart}, nil, []clientv3.Op{open}))
	return t
}

// latecomer is a part, as its upload's rounds see it.
type latecomer struct {
	c      *Catalog
	upload *Upload
	waited bool
}

// giveWay keeps a part's try out of a round that it has not seen. For one that it has seen, it waits once and gives errReread.
// After that it is refused while the round lasts, and otherwise removes it.
func (l *latecomer) giveWay(ctx context.Context, t txn, round *keyValue) (txn, error) {
	u := l.upload
	r, ending := u.ending(round)
	switch {
	case round == nil:
	case !ending: // a hot key's, which would starve the part
		return t, nil
	case !l.waited:
		l.waited = true
		if err := l.c.groupOf(u.Bucket, u.Key).awaitChange(ctx, round); err != nil {
			return t, err
		}
		return t, errReread
	case r.lastsAt(l.c.now()):
		return t, ErrEnding
	default:
		t.then = append(t.then, clientv3.OpDelete(u.round()))
	}
	t.when = append(t.when, unchanged(u.round(), round))
	return t, nil
}

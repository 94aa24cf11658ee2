package clustermap

import (
	"context"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// noteBytes is about the most that one transaction carries, well under etcd's limit.
const noteBytes = 512 << 10

// Note is a record that a site's leader keeps for its successors. Nobody watches or backs up notes, so losing
// one, or finding an older one, must do no harm.
type Note []byte

// Decode reads a note into a value of the type that was saved.
func (n Note) Decode(into any) error { return decode(n, into) }

func noteKey(site topology.SiteID, name string) string { return fmt.Sprint("notes/", site, "/", name) }

// Notes reads those of a site's notes whose names begin with prefix, by the rest of their names.
func Notes(ctx context.Context, etcd *clientv3.Client, site topology.SiteID, prefix string) (map[string]Note, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := etcd.Get(ctx, noteKey(site, prefix), clientv3.WithPrefix())
	if err != nil {
		return nil, fmt.Errorf("reading the healers' notes: %w", err)
	}
	notes := make(map[string]Note, len(got.Kvs))
	for _, kv := range got.Kvs {
		notes[strings.TrimPrefix(string(kv.Key), noteKey(site, prefix))] = kv.Value
	}
	return notes, nil
}

// LeaveNote is an operator's word to a site's leader.
func LeaveNote(ctx context.Context, etcd *clientv3.Client, site topology.SiteID, name string, value any) error {
	_, err := commit(ctx, etcd, nil, put(noteKey(site, name), value))
	return err
}

// Notes reads this site's.
func (t *Term) Notes(ctx context.Context, prefix string) (map[string]Note, error) {
	return Notes(ctx, t.m.etcd, t.site, prefix)
}

// SetNotes saves notes by name, in no order and not atomically. nil deletes one.
func (t *Term) SetNotes(ctx context.Context, notes map[string]any) error {
	var batches [][]clientv3.Op
	size := 0
	for name, value := range notes {
		op := clientv3.OpDelete(noteKey(t.site, name))
		if value != nil {
			op = put(noteKey(t.site, name), value)
		}
		if size += len(op.ValueBytes()); batches == nil || size > noteBytes || len(batches[len(batches)-1]) == maxBatch {
			batches, size = append(batches, nil), len(op.ValueBytes())
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], op)
	}
	for _, ops := range batches {
		limited, cancel := context.WithTimeout(ctx, callLimit)
		done, err := t.m.etcd.Txn(limited).If(t.leading).Then(ops...).Commit()
		if cancel(); err != nil {
			return fmt.Errorf("saving the healer's notes: %w", err)
		} else if !done.Succeeded {
			return errors.New("another healer leads the site")
		}
	}
	return nil
}

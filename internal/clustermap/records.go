package clustermap

import (
	"context"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	recordKeys    = "records/"
	sharedRecords = recordKeys + "all/"
)

// batchBytes is about the most that one transaction carries, well under etcd's limit.
const batchBytes = 512 << 10

// Records are kept beside the map. Nobody watches them and no backup has them, so losing one, or finding an older
// one, must do no harm. Only PausedJobs and the request to encrypt are mirrored.
type Records struct {
	kv     clientv3.KV
	prefix string
	guards []clientv3.Cmp // of every write
}

// Records are those that the gateways of all sites share.
func (m *Map) Records() Records { return SharedRecords(m.etcd) }

// SharedRecords are the same, for one who does not follow the map.
func SharedRecords(etcd clientv3.KV) Records { return Records{kv: etcd, prefix: sharedRecords} }

// SiteRecords are those that a site's leader keeps for its successors, and in which an operator may leave word for it.
func SiteRecords(etcd clientv3.KV, site topology.SiteID) Records {
	return Records{kv: etcd, prefix: fmt.Sprint(recordKeys, site, "/")}
}

// Records are the site's own. Writes fail once another healer leads.
func (t *Term) Records() Records {
	r := SiteRecords(t.m.etcd, t.site)
	r.guards = t.leading
	return r
}

// Record is a value as it is stored.
type Record []byte

// Decode reads a record into a value of the type that was saved.
func (r Record) Decode(into any) error { return format.Decode(r, into) }

// List gives the latest of the records whose keys begin with prefix, by the rest of their keys.
func (r Records) List(ctx context.Context, prefix string) (map[string]Record, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := r.kv.Get(ctx, r.prefix+prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, fmt.Errorf("reading %s in the map's group: %w", r.prefix+prefix, err)
	}
	records := make(map[string]Record, len(got.Kvs))
	for _, kv := range got.Kvs {
		records[strings.TrimPrefix(string(kv.Key), r.prefix+prefix)] = kv.Value
	}
	return records, nil
}

// Set saves values by their keys, in no order and not atomically. nil deletes a record.
func (r Records) Set(ctx context.Context, values map[string]any) error {
	var batches [][]clientv3.Op
	size := 0
	for key, value := range values {
		op := clientv3.OpDelete(r.prefix + key)
		if value != nil {
			op = put(r.prefix+key, value)
		}
		size += len(op.ValueBytes())
		if batches == nil || size > batchBytes || len(batches[len(batches)-1]) == maxBatch {
			batches, size = append(batches, nil), len(op.ValueBytes())
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], op)
	}
	for _, ops := range batches {
		if done, err := r.write(ctx, nil, ops...); err != nil {
			return err
		} else if !done {
			return errors.New("another healer leads the site")
		}
	}
	return nil
}

func (r Records) write(ctx context.Context, when []clientv3.Cmp, ops ...clientv3.Op) (done bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := r.kv.Txn(ctx).If(append(when, r.guards...)...).Then(ops...).Commit()
	if err != nil {
		return false, fmt.Errorf("writing %s in the map's group: %w", ops[0].KeyBytes(), err)
	}
	return got.Succeeded, nil
}

// Read asks this site's member. It leaves value alone if there is no such record.
func (r Records) Read(ctx context.Context, key string, value any) error {
	_, _, err := r.get(ctx, key, value, clientv3.WithSerializable())
	return err
}

func (r Records) get(ctx context.Context, key string, value any, how ...clientv3.OpOption) (raw []byte, revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := r.kv.Get(ctx, r.prefix+key, how...)
	if err == nil && len(got.Kvs) > 0 {
		raw, revision = got.Kvs[0].Value, got.Kvs[0].ModRevision
		err = format.Decode(raw, value)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("reading %s in the map's group: %w", key, err)
	}
	return raw, revision, nil
}

// UpdateRecord replaces a record with change's result, atomically. If that is the same, nothing crosses a link.
func UpdateRecord[V any](ctx context.Context, r Records, key string, change func(V) V) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	how := []clientv3.OpOption{clientv3.WithSerializable()}
	for range maxConflicts {
		var old V
		raw, revision, err := r.get(ctx, key, &old, how...)
		if err != nil {
			return err
		}
		write := put(r.prefix+key, change(old))
		if string(write.ValueBytes()) == string(raw) {
			return nil
		}
		if done, err := r.write(ctx, []clientv3.Cmp{unchanged(r.prefix+key, revision)}, write); done || err != nil {
			return err
		}
		how = nil
	}
	return errors.New(key + " in the map's group keeps changing")
}

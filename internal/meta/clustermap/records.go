package clustermap

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const recordPrefix = "records/"

// Records are observations that any site may write and read, kept beside the map. Nobody watches them and no
// backup has them, since they can be made again.
type Records struct{ kv clientv3.KV }

// Records are those of the map's group.
func (m *Map) Records() Records { return Records{m.etcd} }

// Read asks this site's member. It leaves value alone if there is no such record.
func (r Records) Read(ctx context.Context, key string, value any) error {
	_, _, err := r.get(ctx, key, value, clientv3.WithSerializable())
	return err
}

func (r Records) get(ctx context.Context, key string, value any, how ...clientv3.OpOption) (raw []byte, revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	got, err := r.kv.Get(ctx, recordPrefix+key, how...)
	if err == nil && len(got.Kvs) > 0 {
		raw, revision = got.Kvs[0].Value, got.Kvs[0].ModRevision
		err = decode(raw, value)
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
		write := put(recordPrefix+key, change(old))
		if string(write.ValueBytes()) == string(raw) {
			return nil
		}
		done, err := r.kv.Txn(ctx).If(unchanged(recordPrefix+key, revision)).Then(write).Commit()
		if err != nil {
			return fmt.Errorf("writing %s in the map's group: %w", key, err)
		} else if done.Succeeded {
			return nil
		}
		how = nil
	}
	return errors.New(key + " in the map's group keeps changing")
}

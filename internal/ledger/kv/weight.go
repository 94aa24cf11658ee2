package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

func weightOf(put *pb.PutRequest) (ledgerapi.Weight, error) {
	if len(put.ProtoReflect().GetUnknown()) == 0 {
		return ledgerapi.Weight{}, nil
	}
	field, content := ledgerapi.ExtraOf(put)
	if field != ledgerapi.WeightField {
		return ledgerapi.Weight{}, ErrUnsupported
	}
	in := numbers{rest: content}
	w := in.weight()
	if in.malformed || !w.Fits(put.Key) {
		return ledgerapi.Weight{}, ErrWeight
	}
	return w, nil
}

func (in *numbers) weight() ledgerapi.Weight {
	return ledgerapi.Weight{Account: int(in.next()), Amount: in.next()}
}

// sums are changes to totals, by account. They wrap around.
type sums map[string]*ledgerapi.Total

func (s sums) add(r *row, times int64) {
	if r == nil || r.weight.Account == 0 {
		return
	}
	t := s[string(r.Key[:r.weight.Account])]
	if t == nil {
		t = &ledgerapi.Total{Account: string(r.Key[:r.weight.Account])}
		s[t.Account] = t
	}
	t.Keys += uint64(times)
	t.Amount += uint64(times) * r.weight.Amount
}

func (s sums) save(before pebble.Reader, to *pebble.Batch) error {
	for account, change := range s {
		key := []byte(totalSpace + account)
		stored, err := lsm.Get(before, key)
		if err != nil {
			return err
		}
		t, err := decodeTotal(account, stored)
		if err != nil {
			return err
		}
		if keys := t.Keys + change.Keys; keys == 0 {
			err = to.Delete(key, nil)
		} else {
			err = to.Set(key, binary.AppendUvarint(binary.AppendUvarint(nil, keys), t.Amount+change.Amount), nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func decodeTotal(account string, stored []byte) (ledgerapi.Total, error) {
	t, sound := ledgerapi.DecodeTotal(account, stored)
	if !sound && stored != nil {
		return t, fmt.Errorf("%w: the total of %q cannot be read", ErrDamaged, account)
	}
	return t, nil
}

// Totals gives the first accounts in a range that have any keys, and the revision at which they had those totals.
// The range is as in etcd's requests, so without an end it is one account.
func (s *Store) Totals(from, end []byte, limit int) (totals []ledgerapi.Total, revision int64, _ error) {
	v, err := s.acquire()
	if err != nil {
		return nil, 0, err
	}
	defer s.release(v)
	err = v.walk(totalSpace, spanOf(from, end), func(account, stored []byte) (bool, error) {
		t, err := decodeTotal(string(account), stored)
		totals = append(totals, t)
		return len(totals) < pageSize(int64(limit)), err
	})
	return totals, v.Revision, err
}

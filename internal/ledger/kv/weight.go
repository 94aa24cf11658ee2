package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

// weightField carries a weight in etcd's PutRequest, whose own fields end at 6.
const weightField = 1000

// Weight is what a key adds to the total of its account. An account is a prefix of its keys, such as a bucket's name,
// so it costs a row one byte.
type Weight struct {
	Account int // the length of the prefix; zero for a key that is not weighed
	Amount  uint64
}

// Weigh gives a put a weight. The key keeps it until it is deleted or given another value.
func Weigh(put *pb.PutRequest, w Weight) { setExtra(put, weightField, w.append(nil)) }

func weightOf(put *pb.PutRequest) (Weight, error) {
	if len(put.ProtoReflect().GetUnknown()) == 0 {
		return Weight{}, nil
	}
	field, content := extraOf(put)
	if field != weightField {
		return Weight{}, ErrUnsupported
	}
	in := numbers{rest: content}
	w := in.weight()
	if in.malformed || !w.fits(put.Key) {
		return Weight{}, ErrWeight
	}
	return w, nil
}

func (w Weight) fits(key []byte) bool { return w.Account >= 0 && w.Account <= len(key) }

func (w Weight) append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(w.Account)), w.Amount)
}

func (in *numbers) weight() Weight { return Weight{int(in.next()), in.next()} }

// Total sums up the keys of one account.
type Total struct {
	Account      string
	Keys, Amount uint64
}

// sums are changes to totals, by account. They wrap around.
type sums map[string]*Total

func (s sums) add(r *row, times int64) {
	if r == nil || r.weight.Account == 0 {
		return
	}
	t := s[string(r.Key[:r.weight.Account])]
	if t == nil {
		t = &Total{Account: string(r.Key[:r.weight.Account])}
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

func decodeTotal(account string, stored []byte) (Total, error) {
	in := numbers{rest: stored}
	t := Total{account, in.next(), in.next()}
	if in.malformed && stored != nil {
		return t, fmt.Errorf("%w: the total of %q cannot be read", ErrDamaged, account)
	}
	return t, nil
}

// Totals gives the first accounts in a range that have any keys, and the revision at which they had those totals.
// The range is as in etcd's requests, so without an end it is one account.
func (s *Store) Totals(from, end []byte, limit int) (totals []Total, revision int64, _ error) {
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

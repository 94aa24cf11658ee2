package kv

import (
	"bytes"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const mostLeaseSeconds = 9e9 // as in etcd, so that it fits a time.Duration

// LeaseAction says what to do with a lease. These numbers are stored.
type LeaseAction uint8

const (
	Grant  LeaseAction = 1
	Renew  LeaseAction = 2
	Revoke LeaseAction = 3
	Expire LeaseAction = 4 // revoke it, unless it has been renewed meanwhile
)

// LeaseCommand changes one lease.
type LeaseCommand struct {
	Action  LeaseAction `cbor:"1,keyasint"`
	ID      int64       `cbor:"2,keyasint"`
	Seconds int64       `cbor:"3,keyasint,omitempty"` // for Grant
	// Term is a random name for the time from one Grant or Renew to the next. Expire names the one that has run out.
	Term uint64 `cbor:"4,keyasint,omitempty"`
}

// Lease deletes its keys when it ends. Any ledger may expire one whose term it has seen last for so many seconds.
type Lease struct {
	Seconds int64    `cbor:"1,keyasint"`
	Term    uint64   `cbor:"2,keyasint"`
	Keys    [][]byte `cbor:"3,keyasint,omitempty"` // that were put with it. Some may have been replaced since
}

// leases are copied before any change, since views share them.
type leases map[int64]Lease

func (all leases) with(id int64, l Lease) leases {
	changed := leases{}
	maps.Copy(changed, all)
	changed[id] = l
	return changed
}

// Leases gives all leases, by id.
func (s *Store) Leases() map[int64]Lease { return s.latest().leases }

func (t *txn) attach(id int64, key []byte) {
	l, granted := t.leases[id]
	switch {
	case !granted:
		t.fail(rpctypes.ErrGRPCLeaseNotFound)
	case slices.ContainsFunc(l.Keys, func(other []byte) bool { return bytes.Equal(key, other) }):
	case len(l.Keys) >= mostLeasedKeys:
		t.fail(ErrLeaseLimit)
	default:
		l.Keys = append(slices.Clip(l.Keys), key)
		t.setLeases(t.leases.with(id, l))
	}
}

func (t *txn) setLeases(all leases) { t.leases, t.leasesChanged = all, true }

func (t *txn) changeLease(c *LeaseCommand) Lease {
	l, granted := t.leases[c.ID]
	switch {
	case c.Action == Grant:
		t.grant(c)
	case !granted:
		t.fail(rpctypes.ErrGRPCLeaseNotFound)
	case c.Action == Renew:
		l.Term = c.Term
		t.setLeases(t.leases.with(c.ID, l))
	case c.Action == Revoke, c.Action == Expire && c.Term == l.Term:
		t.revoke(c.ID)
	case c.Action != Expire:
		t.fail(ErrUnsupported)
	}
	return t.leases[c.ID]
}

func (t *txn) grant(c *LeaseCommand) {
	_, granted := t.leases[c.ID]
	switch {
	case granted || c.ID == 0:
		t.fail(rpctypes.ErrGRPCLeaseExist)
	case c.Seconds > mostLeaseSeconds:
		t.fail(rpctypes.ErrGRPCLeaseTTLTooLarge)
	case len(t.leases) >= mostLeases:
		t.fail(ErrLeaseLimit)
	default:
		t.setLeases(t.leases.with(c.ID, Lease{Seconds: max(c.Seconds, 1), Term: c.Term}))
	}
}

func (t *txn) revoke(id int64) {
	for _, key := range slices.SortedFunc(slices.Values(t.leases[id].Keys), bytes.Compare) {
		t.visitedBytes = 0 // a lease has few keys, and must be able to end however large they are
		if r := t.get(key); r != nil && r.Lease == id {
			t.write(key, r, nil)
		}
	}
	t.setLeases(maps.Clone(t.leases))
	delete(t.leases, id)
}

package keyring

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Keys is a ring as reads and writes use it. It never changes.
type Keys struct {
	writing stripe.Key
	all     map[stripe.KeyID]stripe.Key
	trusted map[stripe.KeyID]stripe.Key
	byBand  map[int]stripe.Key // the trusted ones
}

// Keys gives keys that write with this entry, which must be in the ring.
func (r Ring) Keys(writing Entry) *Keys {
	k := &Keys{writing.key(), map[stripe.KeyID]stripe.Key{}, map[stripe.KeyID]stripe.Key{}, map[int]stripe.Key{}}
	for _, e := range r.Entries {
		key := e.key()
		k.all[e.ID] = key
		if e.Distrusted {
			continue
		}
		k.trusted[e.ID] = key
		if _, taken := k.byBand[e.Band]; !taken && !e.Drawn() { // 0.1.1 can have written only with the oldest
			k.byBand[e.Band] = key
		}
	}
	return k
}

// Only gives the keys of a gateway that knows nothing but its first S3 key.
func Only(rootSecret string) *Keys {
	r := OfRootKey("", rootSecret, time.Time{})
	return r.Keys(r.Entries[0])
}

// Writing names the key for new data.
func (k *Keys) Writing() stripe.KeyID { return k.writing.ID() }

// ToSeal finds the key that a label names. A write that is under way may use one that has just been distrusted.
func (k *Keys) ToSeal(id stripe.KeyID) (_ stripe.Key, found bool) {
	key, found := k.all[id]
	return key, found
}

// ToVerify finds the trusted key whose MACs an extent should have. That comes from the catalog, so no node has a say in it.
func (k *Keys) ToVerify(e stripe.Extent) (key stripe.Key, found bool) {
	if e.Framing == stripe.Authenticated {
		key, found = k.trusted[e.Key]
	} else if e.HasMACTable() {
		key, found = k.byBand[e.Stripe.Band()]
	}
	return key, found
}

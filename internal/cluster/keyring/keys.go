package keyring

import (
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Keys is a ring as reads and writes use it. It never changes.
type Keys struct {
	writing Entry
	all     map[stripe.KeyID]stripe.Key
	trusted map[stripe.KeyID]stripe.Key
	byBand  map[int]stripe.Key // the trusted ones
}

// Keys gives keys that write with this entry, which must be in the ring. With the zero Entry they only read.
func (r Ring) Keys(writing Entry) *Keys {
	k := &Keys{writing, map[stripe.KeyID]stripe.Key{}, map[stripe.KeyID]stripe.Key{}, map[int]stripe.Key{}}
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

// NewestKeys gives keys that write with the Newest entry, and only read if there is none.
func (r Ring) NewestKeys() *Keys {
	newest, _ := r.Newest()
	return r.Keys(newest)
}

// Only gives the keys of a gateway that knows nothing but its first S3 key.
func Only(rootSecret string) *Keys {
	r := OfRootKey("", rootSecret, time.Time{})
	return r.Keys(r.Entries[0])
}

// Writing names the key for new data.
func (k *Keys) Writing() stripe.KeyID { return k.writing.ID }

// Framing is that of new data. A key that follows from a first S3 key never encrypts, since too many have known that.
func (k *Keys) Framing() stripe.Framing {
	if k.writing.Drawn() {
		return stripe.Encrypted
	}
	return stripe.Authenticated
}

// Sealing is the key that encrypts, if any does.
func (k *Keys) Sealing() (_ stripe.Key, found bool) { return k.all[k.writing.ID], k.writing.Drawn() }

// Refusal is nil if there is a key for new data.
func (k *Keys) Refusal() error {
	if k.writing.ID == 0 {
		return errNoneReady
	}
	return nil
}

var errNoneReady = fmt.Errorf("%w: new data is encrypted, and gateways in %d sites do not yet have a trusted key for that. "+
	"Start them, or run `regrow keyring sync`", stripe.ErrNoKey, LeastSites)

// Exposes says that an extent is not encrypted, or only with a key that is distrusted.
func (k *Keys) Exposes(e stripe.Extent) bool {
	return e.Framing != stripe.Encrypted || k.Distrusts(e.Key)
}

// Distrusts is false of a key that the ring lacks.
func (k *Keys) Distrusts(id stripe.KeyID) bool {
	_, trusted := k.trusted[id]
	return k.Has(id) && !trusted
}

// Has says whether Find would succeed.
func (k *Keys) Has(id stripe.KeyID) bool {
	_, found := k.all[id]
	return found
}

// Find is a stripe.KeyFinder. A distrusted key still decrypts.
func (k *Keys) Find(id stripe.KeyID) (stripe.Key, error) {
	if key, found := k.all[id]; found {
		return key, nil
	}
	return stripe.Key{}, stripe.NoKey(id)
}

// ToVerify finds the trusted key whose MACs or tags an extent should have. That comes from the catalog, so no node has a say in it.
func (k *Keys) ToVerify(e stripe.Extent) (key stripe.Key, found bool) {
	if e.Framing != stripe.Checksummed {
		key, found = k.trusted[e.Key]
	} else if e.HasMACTable() {
		key, found = k.byBand[e.Stripe.Band()]
	}
	return key, found
}

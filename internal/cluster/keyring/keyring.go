// Package keyring has the keys of a cluster's data. An extent names the key that it was written with, so a new key rewrites
// nothing, and no S3 key is needed to read.
//
// A ring only grows, and so do the two flags of each entry. Any two copies therefore Merge into one that has all that either
// had, in whatever order they meet. No copy is the original, and an old one can take nothing back.
package keyring

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const (
	// MostKeys is enough for a new key every month for forty years.
	MostKeys = 500
	// LeastSites is how many sites must have a key on a gateway's disk before it is used, as for the data itself.
	LeastSites = 3
)

// Entry is one key.
type Entry struct {
	ID     stripe.KeyID `json:"id"`
	Secret []byte       `json:"secret"`
	// Number counts the keys that were drawn at random, from 1. It is zero for one that follows from a first S3 key, as all
	// did before release.ThirdFormat. Whoever has had that S3 key knows such a key.
	Number int `json:"number"`
	// Band is how the stripes of 0.1.1 name a key that follows from a first S3 key.
	Band  int   `json:"band,omitempty"`
	Added int64 `json:"added"` // in Unix seconds

	// Ready says that gateways in LeastSites have had it on disk.
	Ready bool `json:"ready,omitempty"`
	// Distrusted says that it may have been stolen, so that its MACs and tags prove nothing.
	Distrusted bool `json:"distrusted,omitempty"`
}

// Drawn says that the key is random, and so is known only to those who have the ring.
func (e Entry) Drawn() bool { return e.Number > 0 }

// Ring is one copy. Its methods do not change it.
type Ring struct {
	Cluster string  `json:"cluster"`
	Entries []Entry `json:"keys"` // the oldest first
}

// OfRootKey is a ring with only the key that follows from a first S3 key, given as pki.MACSecret spells it.
func OfRootKey(cluster, rootSecret string, now time.Time) Ring {
	secret, band := stripe.DeriveSecret(rootSecret)
	return Ring{cluster, []Entry{{ID: stripe.KeyOf(secret).ID(), Secret: secret[:], Band: band, Added: now.Unix()}}}
}

// Check finds a ring that is damaged, too large, or of another cluster. A key's id is a hash of its secret.
func (r Ring) Check(cluster string) error {
	if r.Cluster != cluster {
		return fmt.Errorf("the key ring is of the cluster %q, and this is %q", r.Cluster, cluster)
	} else if len(r.Entries) > MostKeys {
		return fmt.Errorf("a key ring may have at most %d keys", MostKeys)
	}
	for _, e := range r.Entries {
		if len(e.Secret) != sha256.Size || e.key().ID() != e.ID {
			return fmt.Errorf("the key %v is damaged: its secret does not fit its id", e.ID)
		}
	}
	return nil
}

func (e Entry) key() stripe.Key { return stripe.KeyOf([sha256.Size]byte(e.Secret)) }

func (r Ring) index(id stripe.KeyID) int {
	return slices.IndexFunc(r.Entries, func(e Entry) bool { return e.ID == id })
}

// Merge gives a ring with all that either has. After an error it gives r.
func (r Ring) Merge(other Ring) (Ring, error) {
	if err := other.Check(r.Cluster); err != nil {
		return r, err
	}
	all := Ring{r.Cluster, slices.Clone(r.Entries)}
	for _, e := range other.Entries {
		i := all.index(e.ID)
		if i < 0 {
			all.Entries = append(all.Entries, e)
			continue
		}
		had := &all.Entries[i]
		if !slices.Equal(had.Secret, e.Secret) {
			return r, fmt.Errorf("two different keys have the id %v", e.ID)
		}
		had.Number, had.Band, had.Added = max(had.Number, e.Number), max(had.Band, e.Band), min(had.Added, e.Added)
		had.Ready, had.Distrusted = had.Ready || e.Ready, had.Distrusted || e.Distrusted
	}
	slices.SortFunc(all.Entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Added, b.Added), cmp.Compare(a.ID, b.ID))
	})
	if err := all.Check(r.Cluster); err != nil {
		return r, err
	}
	return all, nil
}

// Equal is for rings that Merge has ordered.
func (r Ring) Equal(other Ring) bool {
	return slices.EqualFunc(r.Entries, other.Entries, func(a, b Entry) bool {
		return a.ID == b.ID && a.Number == b.Number && a.Added == b.Added && a.Ready == b.Ready && a.Distrusted == b.Distrusted
	})
}

// WithNewKey draws a key, which is used for new data once it is Ready.
func (r Ring) WithNewKey(now time.Time) (Ring, error) {
	e := Entry{Secret: make([]byte, sha256.Size), Number: 1, Added: now.Unix()}
	for _, earlier := range r.Entries {
		e.Number = max(e.Number, earlier.Number+1)
	}
	for e.ID == 0 || r.index(e.ID) >= 0 {
		rand.Read(e.Secret)
		e.ID = e.key().ID()
	}
	return r.Merge(Ring{r.Cluster, []Entry{e}})
}

// WithOwnKey is WithNewKey, unless the ring has a key that is drawn and trusted.
func (r Ring) WithOwnKey(now time.Time) (Ring, error) {
	if r.HasOwnKey() {
		return r, nil
	}
	return r.WithNewKey(now)
}

// HasOwnKey says that new data need not rest on a first S3 key.
func (r Ring) HasOwnKey() bool {
	return slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.Drawn() && !e.Distrusted })
}

// ErrNoSuchKey is for an id that the ring lacks.
var ErrNoSuchKey = errors.New("the key ring has no such key")

// Distrusting marks some keys as stolen.
func (r Ring) Distrusting(ids ...stripe.KeyID) (Ring, error) {
	for _, id := range ids {
		if r.index(id) < 0 {
			return r, fmt.Errorf("%w: %v", ErrNoSuchKey, id)
		}
	}
	return r.Heeding(ids), nil
}

// Heeding is Distrusting for a list from elsewhere, which may name keys that this copy has yet to get.
func (r Ring) Heeding(distrusted []stripe.KeyID) Ring {
	next := Ring{r.Cluster, slices.Clone(r.Entries)}
	for i, e := range next.Entries {
		next.Entries[i].Distrusted = e.Distrusted || slices.Contains(distrusted, e.ID)
	}
	return next
}

// Distrusted names the keys that are.
func (r Ring) Distrusted() (ids []stripe.KeyID) {
	for _, e := range r.Entries {
		if e.Distrusted {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// KeptBy names the keys that a stored copy has, and distrusts if this one does.
func (r Ring) KeptBy(stored Ring) (ids []stripe.KeyID) {
	for _, e := range r.Entries {
		if i := stored.index(e.ID); i >= 0 && (stored.Entries[i].Distrusted || !e.Distrusted) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Readied marks the drawn keys that enough sites have on disk.
func (r Ring) Readied(sitesWith func(stripe.KeyID) int) Ring {
	next := Ring{r.Cluster, slices.Clone(r.Entries)}
	for i, e := range next.Entries {
		next.Entries[i].Ready = e.Ready || e.Drawn() && sitesWith(e.ID) >= LeastSites
	}
	return next
}

// IDs names all the keys.
func (r Ring) IDs() (ids []stripe.KeyID) {
	for _, e := range r.Entries {
		ids = append(ids, e.ID)
	}
	return ids
}

// DrawnBeyond names the drawn keys that are not among some.
func (r Ring) DrawnBeyond(some []stripe.KeyID) (ids []stripe.KeyID) {
	for _, e := range r.Entries {
		if e.Drawn() && !slices.Contains(some, e.ID) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Newest is the key for new data, if any is Ready and trusted.
func (r Ring) Newest() (_ Entry, found bool) {
	for _, e := range slices.Backward(r.Entries) {
		if e.Ready && !e.Distrusted {
			return e, true
		}
	}
	return Entry{}, false
}

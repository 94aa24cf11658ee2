package catalog

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// Access is what a key may do with an object.
type Access uint8

// These numbers are stored.
const (
	NoAccess Access = iota
	ReadOnly
	ReadWrite
	AddOnly    // read, and write where there is no object yet
	UploadOnly // write where there is no object yet, and read nothing. From format 3 on
)

// Allows says whether a includes what is needed: to read, to add, or to write.
func (a Access) Allows(needed Access) bool {
	return a == needed || a == ReadWrite || a == AddOnly && needed == ReadOnly || a == UploadOnly && needed == AddOnly
}

// AnyBucket in AccessKey.Grants stands for every object that has no other grant.
const AnyBucket = "*"

// AccessKey is an S3 credential.
type AccessKey struct {
	ID      string
	Secret  string
	Note    string // whose it is
	Created time.Time
	Grants  map[string]Access // by BUCKET or BUCKET/PREFIX
	// Unconfirmed is set by a restore, which cannot know whether the key was revoked. Such a key opens nothing.
	Unconfirmed bool
	// Sealed takes the place of Secret: see OpenSecret.
	Sealed []byte `cbor:",omitempty"`

	Expires time.Time `cbor:",omitzero"`  // zero is never
	Permits Permits   `cbor:",omitempty"` // which only a PublicKey and temporary credentials have
	Policy  string    `cbor:",omitempty"` // the document that a PublicKey's Permits came from, if any
}

// Expired says whether the key's time is over.
func (k *AccessKey) Expired(now time.Time) bool { return !k.Expires.IsZero() && !now.Before(k.Expires) }

// checkGrants keeps what Access says of reading true.
func (k *AccessKey) checkGrants() error {
	for inner, access := range k.Grants {
		for outer, wider := range k.Grants {
			within := outer == AnyBucket || strings.HasPrefix(inner+"/", outer+"/") || strings.Contains(outer, "/") && strings.HasPrefix(inner, outer)
			if access == UploadOnly && wider.Allows(ReadOnly) && within {
				return fmt.Errorf("%w: the key could read and list %s, so %s cannot be hidden from it; let it add there, or make two keys", ErrInvalid, outer, inner)
			}
		}
	}
	return nil
}

// Access says what the key may do with an object. The longest grant that covers it decides. None that forbids reading
// lies within one that allows it, so whoever may read a name may also read all that begin with it, and list them.
func (k *AccessKey) Access(bucket, key string) Access {
	access, longest := k.Grants[AnyBucket], 0
	for name, a := range k.Grants {
		if b, prefix, _ := strings.Cut(name, "/"); b == bucket && strings.HasPrefix(key, prefix) && len(name) > longest {
			access, longest = a, len(name)
		}
	}
	return access
}

// OnBucket says whether the key has the needed access to a bucket itself. No grant on a prefix gives that, not even an empty one.
func (k *AccessKey) OnBucket(bucket string, needed Access) bool {
	return cmp.Or(k.Grants[bucket], k.Grants[AnyBucket]).Allows(needed) && k.Access(bucket, "").Allows(needed)
}

// AllowsSome says whether the key has the needed access to any part of a bucket.
func (k *AccessKey) AllowsSome(bucket string, needed Access) bool {
	for name, a := range k.Grants {
		if strings.HasPrefix(name, bucket+"/") && a.Allows(needed) {
			return true
		}
	}
	return k.Access(bucket, "").Allows(needed)
}

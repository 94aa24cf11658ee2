package catalog

import (
	"cmp"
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
	AddOnly // read, and write where there is no object yet
)

// Allows says whether a includes what is needed.
func (a Access) Allows(needed Access) bool {
	return a == needed || a == ReadWrite || a == AddOnly && needed == ReadOnly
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
}

// Access says what the key may do with an object. The longest grant that covers it decides. Every grant allows
// reading, so whoever may read a name may also read all that begin with it, and list them.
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

// Package access decides what a healer may ask of an etcd group. The packages that own the keys list what is allowed, as
// Rules, and a Gate refuses everything else.
//
// etcd's own users and roles would not do: they cannot judge a value, and they live in the database, so a group that was
// erased would come back open to all.
package access

import (
	"bytes"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Verb is a set of things that can be done to a key.
type Verb uint8

// The verbs.
const (
	Read      Verb = 1 << iota // also in a watch or a comparison
	Put                        // for good
	PutLeased                  // under one of the caller's own leases, whose end deletes the key
	Delete
)

// Keys is a range of keys, without its end.
type Keys struct{ from, to string }

// Key is that key alone.
func Key(key string) Keys { return Keys{key, key + "\x00"} }

// Prefix is all the keys that begin with prefix, which must not be empty.
func Prefix(prefix string) Keys { return Keys{prefix, clientv3.GetPrefixRangeEnd(prefix)} }

func (k Keys) contains(other Keys) bool { return k.from <= other.from && other.to <= k.to }

// keysIn translates one of etcd's ranges, if it lies in the namespace.
func keysIn(namespace string, key, end []byte) (_ Keys, inside bool) {
	from, begins := bytes.CutPrefix(key, []byte(namespace))
	if len(end) == 0 {
		return Key(string(from)), begins
	}
	to, ends := bytes.CutPrefix(end, []byte(namespace))
	return Keys{string(from), string(to)}, begins && ends
}

// Rule allows some verbs on some keys. Its other fields are optional, and narrow that.
type Rule struct {
	May Verb
	On  Keys

	// If are comparisons, of no values, on which the operation must be conditional.
	If []clientv3.Cmp
	// Valid judges the value of a put.
	Valid func(key string, value []byte) bool
	// Follows judges it against the one that it replaces, or nil. The put must be conditional on the key's revision.
	Follows func(key string, old, next []byte) bool
	// Hasty is told of each replacement that Follows allows, and says whether its request must first give other sites their turn.
	Hasty func(key string) bool
}

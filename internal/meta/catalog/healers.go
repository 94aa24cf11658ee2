package catalog

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/meta/access"
)

// HealerRules are what a healer may do in a catalog group. It reads no S3 key, and changes nothing that says that a
// stripe is in use, so it cannot have the other sites erase one.
func HealerRules() []access.Rule {
	rules := []access.Rule{{May: access.Put, On: access.Prefix(markSpace), Follows: tombstoneGrows}}
	for _, space := range []string{
		objectSpace, versionSpace, indexSpace, refSpace, uploadSpace, partSpace, markSpace, floorSpace, logSpace, vacancySpace,
		copySpace, bucketSpace, groupSpace, stampKey, holdSpace,
	} {
		rules = append(rules, access.Rule{May: access.Read, On: access.Prefix(space)})
	}
	return rules
}

// tombstoneGrows says that a key is a tombstone's, and that its next value lists every stripe that the old one does, if there
// is one. Only a tombstone keeps a stripe that was freed from being committed.
func tombstoneGrows(key string, old, next []byte) bool {
	buried, err := decode[[]uint16](next)
	if err != nil || len(key) != len(markSpace)+blobLen {
		return false
	} else if old == nil {
		return true
	}
	before, err := decode[[]uint16](old)
	slices.Sort(buried)
	return err == nil && !slices.ContainsFunc(before, func(seq uint16) bool {
		_, kept := slices.BinarySearch(buried, seq)
		return !kept
	})
}

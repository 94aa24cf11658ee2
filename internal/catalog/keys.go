package catalog

import (
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// The first byte of each kind of key. The package comment has the layout.
const (
	objectSpace  = "o"
	versionSpace = "v"
	indexSpace   = "i"
	refSpace     = "r"
	uploadSpace  = "u"
	partSpace    = "p"
	markSpace    = "m"
	floorSpace   = "f"
	logSpace     = "l"
	queueSpace   = "q"
	thinnedSpace = "t"
	vacancySpace = "x"
	copySpace    = "b"
	bucketSpace  = "B"
	tagSpace     = "T"
	outboxSpace  = "e"
	gapSpace     = "E"
	accessSpace  = "k"
	holdSpace    = "h"
	stampKey     = "g"

	lifecycleSpace  = "L"
	laterLockSpace  = "K"
	lockExpirySpace = "X"
	removalSpace    = "D"

	groupSpace   = "N" // what a group records of itself, and of no one bucket or object
	secondSpace  = groupSpace + "second"
	cellSpace    = groupSpace + "deleted"
	refusalSpace = groupSpace + "refused"
	goneSpace    = groupSpace + "gone"
	crowdedSpace = groupSpace + "crowded"
	roundSpace   = groupSpace + "turn"
	blindSpace   = groupSpace + "blind"
	endedSpace   = groupSpace + "ended"
	lostSpace    = groupSpace + "lost"

	renewalSuffix = "h"
	receiptSuffix = "r"

	blobLen     = len(stripe.Blob{})
	refKeyLen   = len(refSpace) + blobLen + 4
	uploadIDLen = 2 * blobLen
)

// name joins a bucket and a key so that no other pair gives the same bytes.
func name(bucket, key string) string {
	return string(binary.AppendUvarint(nil, uint64(len(bucket)))) + bucket + key
}

func objectKey(bucket, key string) string        { return objectSpace + name(bucket, key) }
func uploadKey(bucket, key, id string) string    { return uploadSpace + name(bucket, key) + "\x00" + id }
func blobKey(space string, b stripe.Blob) string { return space + string(b[:]) }

func indexKey(bucket, key, id string) string { return indexSpace + name(bucket, key) + "\x00" + id }

func versionsOf(bucket, key string) span { return under(versionSpace + name(bucket, key) + "\x00") }

func versionKey(bucket, key string, rank int64) string {
	return string(appendRank([]byte(versionsOf(bucket, key).from), rank))
}

// A rank is written so that the highest sorts first. Its digits are UTF-8's continuation bytes, which no delimiter begins with.
const (
	rankLen       = 10
	rankDigitBits = 6
	rankDigitMask = 1<<rankDigitBits - 1
)

func appendRank(key []byte, rank int64) []byte {
	for i := rankLen - 1; i >= 0; i-- {
		key = append(key, 0x80|^byte(rank>>(i*rankDigitBits))&rankDigitMask)
	}
	return key
}

// versionAt undoes versionKey, as nameOf does objectKey.
func versionAt(key []byte) (_ Name, rank int64) {
	end := len(key) - rankLen - 1
	if end < len(versionSpace) || key[end] != 0 {
		return Name{Key: string(key)}, 0
	}
	for _, digit := range key[end+1:] {
		rank = rank<<rankDigitBits | int64(^digit&rankDigitMask)
	}
	return nameOf(key[:end]), rank
}

// cellOf is written by each delete of this key, which would otherwise leave no trace. Keys share a group's 65,536 cells,
// so that those need no pruning.
func cellOf(bucket, key string) string {
	const seed = 2 // independent of the group
	return string(binary.BigEndian.AppendUint16([]byte(cellSpace), uint16(xxh3.HashStringSeed(name(bucket, key), seed))))
}

// refusalCellOf is written when a write of this key is aborted or refused.
func refusalCellOf(bucket, key string) string {
	return refusalSpace + cellOf(bucket, key)[len(cellSpace):]
}

// markOf is a key's own mark. Two keys with one hash can only keep each other's lost objects from their keys.
func markOf(bucket, key string) string {
	const seed = 3
	return string(binary.BigEndian.AppendUint64([]byte(goneSpace), xxh3.HashStringSeed(name(bucket, key), seed)))
}

// crowdedCellOf stands in for the mark when a full catalog has no room for that.
func crowdedCellOf(bucket, key string) string {
	return crowdedSpace + cellOf(bucket, key)[len(cellSpace):]
}

// roundOf is shared by the keys that share a cell, since each of those makes the others' tries fail.
func roundOf(bucket, key string) string { return roundSpace + cellOf(bucket, key)[len(cellSpace):] }

// blindCellOf names the last of its keys that a racing PUT has overwritten without a condition.
func blindCellOf(bucket, key string) string { return blindSpace + cellOf(bucket, key)[len(cellSpace):] }

func partKey(upload string, number int) string {
	return string(binary.BigEndian.AppendUint16([]byte(partSpace+upload), uint16(number)))
}

func refKey(first stripe.Extent) string {
	return string(binary.BigEndian.AppendUint32([]byte(blobKey(refSpace, first.Stripe.Blob())), first.Offset))
}

// timeKey sorts after the keys of all blobs older than t, and before the others.
func timeKey(space string, t time.Time) string {
	return string(binary.BigEndian.AppendUint64([]byte(space), uint64(max(t.UnixMilli(), 0))<<16))
}

// blobOf reads the blob from a key that blobKey began.
func blobOf(key []byte) (b stripe.Blob) {
	copy(b[:], key[1:])
	return b
}

func validUploadID(id string) bool {
	_, err := hex.DecodeString(id)
	return err == nil && len(id) == uploadIDLen
}

// after is the least key greater than key.
func after(key string) string { return key + "\x00" }

// beyond is the least key greater than all that begin with prefix.
func beyond(prefix string) string { return clientv3.GetPrefixRangeEnd(prefix) }

// BusiestSpaces begin the few keys that nearly every change reads or writes. Ledgers keep all of them in memory,
// so none may grow with the number of objects, as goneSpace does.
func BusiestSpaces() []string {
	return []string{secondSpace, cellSpace, refusalSpace, crowdedSpace, roundSpace, endedSpace, exactSinceKey, floorSpace, copySpace, stampKey}
}

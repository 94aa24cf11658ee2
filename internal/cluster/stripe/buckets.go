package stripe

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// BucketHash stands for a bucket's name where a site must know whose a stripe is without decoding it.
type BucketHash uint64

// HashBucket is a bucket's.
func HashBucket(bucket string) BucketHash { return BucketHash(xxh3.HashString(bucket)) }

// Buckets is a sorted set that only grows. Once it has mostBuckets, it stands for all buckets.
type Buckets []BucketHash

const mostBuckets = 4096

// With gives the union, and leaves b as it is.
func (b Buckets) With(hashes ...BucketHash) Buckets {
	all := slices.Concat(b, hashes)
	slices.Sort(all)
	all = slices.Compact(all)
	return all[:min(len(all), mostBuckets)]
}

// HasAny says whether one of the hashes is in the set.
func (b Buckets) HasAny(hashes ...BucketHash) bool {
	return len(b) >= mostBuckets || slices.ContainsFunc(hashes, func(hash BucketHash) bool {
		_, found := slices.BinarySearch(b, hash)
		return found
	})
}

// BucketsOf are those of a stripe's runs.
func BucketsOf(runs []Label) Buckets {
	hashes := make([]BucketHash, len(runs))
	for i, l := range runs {
		hashes[i] = HashBucket(l.Bucket)
	}
	return Buckets{}.With(hashes...)
}

package stripe

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// BucketHash stands for a bucket's name where a site must know whose a stripe is without decoding it.
type BucketHash uint64

// HashBucket is a bucket's.
func HashBucket(bucket string) BucketHash { return BucketHash(xxh3.HashString(bucket)) }

// Locked stands for the same bucket in a set of protected ones, if it has Object Lock. That protects its data as write-once does,
// but lets it go without a warning once its lock has ended. So it must not pass for the bucket's own hash, nor hide that.
func (h BucketHash) Locked() BucketHash { return ^h }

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

// HasAny says whether one of the hashes is in the set, as it is or as Locked.
func (b Buckets) HasAny(hashes ...BucketHash) bool {
	return slices.ContainsFunc(hashes, func(hash BucketHash) bool { return b.Has(hash) || b.Has(hash.Locked()) })
}

// Has says whether just this hash is in the set.
func (b Buckets) Has(hash BucketHash) bool {
	_, found := slices.BinarySearch(b, hash)
	return found || len(b) >= mostBuckets
}

// BucketsOf are those of a stripe's runs.
func BucketsOf(runs []Label) Buckets {
	hashes := make([]BucketHash, len(runs))
	for i, l := range runs {
		hashes[i] = HashBucket(l.Bucket)
	}
	return Buckets{}.With(hashes...)
}

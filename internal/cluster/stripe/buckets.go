package stripe

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// BucketTag stands for a bucket's name where a site must know whose a stripe is without decoding it.
type BucketTag uint64

// TagOf is a bucket's.
func TagOf(bucket string) BucketTag { return BucketTag(xxh3.HashString(bucket)) }

// Buckets is a sorted set that only grows. Once it has mostBuckets, it stands for all buckets.
type Buckets []BucketTag

const mostBuckets = 4096

// With gives the union, and leaves b as it is.
func (b Buckets) With(tags ...BucketTag) Buckets {
	all := slices.Concat(b, tags)
	slices.Sort(all)
	all = slices.Compact(all)
	return all[:min(len(all), mostBuckets)]
}

// HasAny says whether one of the tags is in the set.
func (b Buckets) HasAny(tags ...BucketTag) bool {
	return len(b) >= mostBuckets || slices.ContainsFunc(tags, func(tag BucketTag) bool {
		_, found := slices.BinarySearch(b, tag)
		return found
	})
}

// BucketsOf are those of a stripe's runs.
func BucketsOf(runs []Label) Buckets {
	tags := make([]BucketTag, len(runs))
	for i, l := range runs {
		tags[i] = TagOf(l.Bucket)
	}
	return Buckets{}.With(tags...)
}

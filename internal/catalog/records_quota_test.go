package catalog

import (
	"testing"
)

func TestAQuotaCountsEveryKindOfRecord(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	const quota = 3 * recordBytes
	w.must(w.Configure(ctx, bucket, func(s *Settings) { s.Quota = quota }))
	w.must(w.SetVersioning(ctx, bucket, Enabled))
	w.must(w.Commit(ctx, bucket, &Object{Key: key}, Condition{}))
	w.must(w.PutPart(ctx, w.upload(key), &Part{Number: 1}))
	remove := func(key string) error {
		_, err := w.later(0).DeleteVersion(ctx, bucket, key, "", Condition{})
		return err
	}
	w.must(remove("absent"))
	w.want(w.later(0).FitsRecords(ctx, bucket, quota, 1), ErrQuota)
	w.want(remove("absent"), ErrQuota)
	w.must(remove(key))
	w.want(remove(key), ErrQuota)
}

func TestABucketHasOnlyItsShareOfANearlyFullCatalog(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	const quota = 1000 * recordBytes
	w.upload(key)
	w.upload(key)
	c := w.later(0)
	w.must(c.FitsRecords(ctx, bucket, quota, 1))
	c.ShareRoom(func() int64 { return 1000 })
	w.want(c.FitsRecords(ctx, bucket, quota, 1), ErrQuota)
	w.must(c.FitsRecords(ctx, bucket, 2*quota, 1))
	w.must(c.FitsRecords(ctx, bucket, 0, 1))
}

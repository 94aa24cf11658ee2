package catalog

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestABucketWithAQuotaTakesNoMoreUploadsThanItCanSurvey(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u := w.upload(key)
	var ops []clientv3.Op
	for i := range mostSurveyedUploads - 2 {
		ops = append(ops, clientv3.OpPut(uploadKey(bucket, fmt.Sprint(i), u.ID), encodeUpload(u, 0)))
	}
	w.must(w.home().writeAll(ctx, ops))
	w.must(w.FitsUpload(ctx, bucket, 1, 1))
	w.upload(key)
	later := w.later(time.Minute)
	w.want(later.FitsUpload(ctx, bucket, 1, 1), ErrQuota)
	w.must(later.FitsUpload(ctx, bucket, 0, 1))
	w.must(later.Fits(ctx, bucket, 1, 1))
}

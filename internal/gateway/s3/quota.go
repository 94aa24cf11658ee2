package s3

import (
	"context"
	"errors"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// checkRoom is for an object or a part.
func (s *server) checkRoom(r *request, quota, size int64) error {
	if err := s.checkQuota(r, s.Catalog.Fits, quota, size); err != nil {
		return err
	}
	return s.checkQuota(r, s.Catalog.FitsRecords, quota, 1)
}

// checkQuota refuses only by a quota that a quorum confirms. The one given is from this site's member, which may be cut off.
func (s *server) checkQuota(r *request, fits func(_ context.Context, bucket string, quota, bytes int64) error, quota, bytes int64) error {
	refusal := fits(r.ctx, r.bucket, quota, bytes)
	if !errors.Is(refusal, catalog.ErrQuota) {
		return refusal
	}
	b, err := s.Catalog.Bucket(r.ctx, r.bucket)
	if err != nil {
		return err
	} else if b.Settings.Quota == quota {
		return refusal
	}
	return fits(r.ctx, r.bucket, b.Settings.Quota, bytes)
}

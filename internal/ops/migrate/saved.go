package migrate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

const rowsPerPage = 1 << 17

// saved is a backup of a catalog in etcd. It gives the catalog as it was then.
type saved struct {
	old      *groups
	path     string
	report   *Report
	progress recovery.Progress

	contents contents // as check has found them
}

func (s *saved) open(use func(*backup.File) error) error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	b, err := backup.Open(file, info.Size())
	if err != nil {
		return fmt.Errorf("%s: %w", s.path, err)
	}
	if h, c := b.Header, s.old.File; h.Cluster != c.Name || h.Groups != len(c.Groups)-1 {
		return fmt.Errorf("the backup is of cluster %q with %d catalog groups, not of %q with %d", h.Cluster, h.Groups, c.Name, len(c.Groups)-1)
	}
	if err := b.Header.DecryptKeys(s.old.RootSecret); err != nil {
		s.report.Warnings = []string{err.Error() + ", so they are left out"}
	}
	return use(b)
}

// checkOwn comes first, so that a wrong file is never taken for one that has been loaded already.
func (s *saved) checkOwn(ctx context.Context) error {
	return s.open(func(b *backup.File) error {
		if err := s.old.CheckOwn(ctx, b.Header); err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
		return nil
	})
}

func (s *saved) check(ctx context.Context) error {
	err := s.old.each(ctx, func(ctx context.Context, g catalog.OldGroup) error {
		if g.KV == nil {
			return nil
		}
		stamped, err := g.Stamped(ctx)
		if stamped {
			return errors.New("it still has its catalog, which is later than any backup. Name no file, or erase its members first")
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.open(func(b *backup.File) error {
		for g := range stripe.Group(b.Header.Groups) { // a damaged file is found before the topology changes
			err := b.Read(g, func(i backup.Item) error {
				s.contents.note(i.Entry)
				return ctx.Err()
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *saved) read(ctx context.Context, take func(stripe.Group, []*mvccpb.KeyValue) error) (int64, error) {
	return -1, s.open(func(b *backup.File) error {
		h, buckets := b.Header, make(map[string]catalog.Bucket)
		copies, err := s.old.CopiesSince(ctx, h.Began, s.contents.newestObject, s.progress)
		if err != nil {
			return err
		} else if copies.Unreadable > 0 {
			s.warn("%d writes since the backup cannot be read. Objects that were packed or recoded into those are unreadable", copies.Unreadable)
		}
		for _, bucket := range h.Buckets {
			if !slices.Contains(h.Ended, bucket.Name) {
				buckets[bucket.Name] = bucket
			}
		}
		for g := range stripe.Group(h.Groups) {
			var page []*mvccpb.KeyValue
			err := b.Read(g, func(i backup.Item) (err error) {
				if page = append(page, catalog.ReleaseRows(g, i.Released, h.Began)...); s.contents.wants(i.Entry) {
					copies.Follow(*i.Entry)
					page = append(append(page, i.Entry.LoadedRows(g)...), i.Entry.QueueRows(h.Began)...)
					if _, known := buckets[i.Entry.Bucket]; !known { // it was made while the backup ran
						buckets[i.Entry.Bucket] = catalog.Bucket{Name: i.Entry.Bucket, Created: h.Began, Guessed: true, Unconfirmed: true}
					}
					if b, o := buckets[i.Entry.Bucket], i.Entry.Object; o != nil && o.VersionID != "" && b.Versioning == catalog.Unversioned {
						b.Versioning = catalog.Enabled // while the backup ran
						buckets[b.Name] = b
					}
				}
				if len(page) >= rowsPerPage {
					page, err = nil, errors.Join(take(g, page), ctx.Err())
				}
				return err
			})
			if err := errors.Join(err, take(g, page)); err != nil {
				return err
			}
		}
		all := slices.Collect(maps.Values(buckets))
		s.restrict(ctx, h, all)
		agreed, err := s.old.AgreedClock(ctx)
		if err != nil {
			return err
		}
		loaded := slices.MaxFunc([]time.Time{agreed.Now(), h.Began}, time.Time.Compare)
		for g := range h.Groups {
			if err := take(stripe.Group(g), catalog.HeadRows(g, h.Groups, all, h.AccessKeys, h.Began, loaded)); err != nil {
				return err
			}
		}
		return s.readSettings(ctx, h, take)
	})
}

// readSettings is for a map that has none of its own. Those of any other are later than the backup's.
func (s *saved) readSettings(ctx context.Context, h backup.Header, take func(stripe.Group, []*mvccpb.KeyValue) error) error {
	m, err := clustermap.Load(ctx, s.old.Map)
	if err != nil || !m.Unsettled {
		return err
	}
	if h.Settings == nil {
		h.Settings = h.Map.Settings()
	}
	return take(0, []*mvccpb.KeyValue{catalog.MapSettingsRow(h.Settings)})
}

func (s *saved) warn(format string, args ...any) {
	s.report.Warnings = append(s.report.Warnings, fmt.Sprintf(format, args...))
}

// restrict holds back the keys and buckets, unless the nodes show that none was restricted after the backup.
func (s *saved) restrict(ctx context.Context, h backup.Header, buckets []catalog.Bucket) {
	s.warn("the catalog is as it was at %s. Objects that were written later are unreferenced, and those that were replaced or deleted later may be unreadable",
		h.Began.UTC().Format(time.RFC3339))
	said := census.Testimonies(ctx, s.old.File.Sites, s.old.Via)
	current := func(kind lineage.Restriction) bool {
		_, current := said.Unchanged(s.old.File.Sites, lineage.Group(s.old.name(0)), new(lineage.History), h.Nonces, kind)
		return current
	}
	if len(h.AccessKeys) > 0 && !current(lineage.Revocation) {
		for _, k := range h.AccessKeys {
			k.Unconfirmed = true
		}
		s.warn("no S3 key works for now, since any may have been revoked. See `regrow key list` and `regrow key confirm`")
	}
	if !current(lineage.WriteOnce) {
		for i := range buckets {
			buckets[i].Unconfirmed = !buckets[i].WriteOnce
		}
		s.warn("the buckets refuse overwrites and deletes for now, since any may have been made write-once. See `regrow bucket confirm`")
	}
}

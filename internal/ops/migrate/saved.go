package migrate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

const rowsPerPage = 1 << 17

// saved is a backup. It gives the catalog as it was then. Only one from before format 3 is read as rows, and that code is frozen.
type saved struct {
	old      *groups
	path     string
	report   *Report
	progress recovery.Progress

	archived bool     // it is a copy of the archive's files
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
	return s.open(func(b *backup.File) error {
		// The groups keep their rows for good. A backup that was taken from ledgers is later than those.
		if b.FromEtcd {
			if err := s.old.each(ctx, wantEmpty); err != nil {
				return err
			}
		}
		if s.archived = b.Header.Archived != nil; s.archived {
			return b.Verify()
		}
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

func wantEmpty(ctx context.Context, g catalog.OldGroup) error {
	if g.KV == nil {
		return nil
	}
	stamped, err := g.Stamped(ctx)
	if stamped {
		return errors.New("it still has its catalog, which is later than this backup. Name a later one or no file, or erase its members first")
	}
	return err
}

func (s *saved) read(ctx context.Context, take func(stripe.Group, []*mvccpb.KeyValue) error) (int64, error) {
	return -1, s.open(func(b *backup.File) error {
		h, buckets := b.Header, make(map[string]catalog.Bucket)
		copies, err := s.old.CopiesSince(ctx, h.Began, s.contents.newestObject, s.progress)
		if err != nil {
			return err
		}
		s.warnOfUnfollowed(copies.Unreadable)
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

const (
	keysHeldBack    = "no S3 key works for now, since any may have been revoked. See `regrow key list` and `regrow key confirm`"
	bucketsHeldBack = "the buckets refuse overwrites and deletes for now, since any may have been made write-once. See `regrow bucket confirm`"
)

func (s *saved) warnOfAge(h backup.Header) {
	s.warn("the catalog is as it was at %s. Objects that were written later are unreferenced, and those that were replaced or deleted later may be unreadable",
		h.Began.UTC().Format(time.RFC3339))
}

func (s *saved) warnOfUnfollowed(writes int) {
	if writes > 0 {
		s.warn("%d writes since the backup cannot be read. Objects that were packed or recoded into those are unreadable", writes)
	}
}

// load builds the store of a backup that is archived.
func (s *saved) load(ctx context.Context, dir string) (store *kv.Store, err error) {
	err = s.open(func(b *backup.File) (err error) {
		var unfollowed int
		if store, unfollowed, err = s.old.StoreOf(ctx, b, dir, s.progress); err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
		s.warnOfUnfollowed(unfollowed)
		s.warnOfAge(b.Header)
		s.warn(keysHeldBack)
		s.warn(bucketsHeldBack)
		if s.report.Rows, s.report.Objects, err = count(store); err != nil {
			return errors.Join(err, store.Close())
		}
		return nil
	})
	return store, err
}

// count goes through all of a store's keys.
func count(store *kv.Store) (rows, objects int64, _ error) {
	q, prefix := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: 1000, KeysOnly: true}, len(etcdport.LedgerNamespace(0))
	for more := true; more; {
		answer, err := store.Read(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: q}}}})
		if err != nil {
			return 0, 0, err
		}
		page := answer.Responses[0].GetResponseRange()
		for _, row := range page.Kvs {
			if rows++; len(row.Key) > prefix && catalog.IsObject(row.Key[prefix:]) {
				objects++
			}
			q.Key = append(slices.Clone(row.Key), 0)
		}
		more = page.More
	}
	return rows, objects, nil
}

// restrict holds back the keys and buckets, unless the nodes show that none was restricted after the backup.
func (s *saved) restrict(ctx context.Context, h backup.Header, buckets []catalog.Bucket) {
	s.warnOfAge(h)
	said := census.Testimonies(ctx, s.old.File.Sites, s.old.Via)
	current := func(kind lineage.Restriction) bool {
		_, current := said.Unchanged(s.old.File.Sites, lineage.Group(s.old.name(0)), new(lineage.History), h.Nonces, kind)
		return current
	}
	if len(h.AccessKeys) > 0 && !current(lineage.Revocation) {
		for _, k := range h.AccessKeys {
			k.Unconfirmed = true
		}
		s.warn(keysHeldBack)
	}
	if !current(lineage.WriteOnce) {
		for i := range buckets {
			buckets[i].Unconfirmed = !buckets[i].WriteOnce
		}
		s.warn(bucketsHeldBack)
	}
}

package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

const (
	purgeEvery = 2 * time.Minute
	purgedFile = "purged" // a revision. To lose it costs only one more purge
)

// purgeSecrets removes from the ledger's files the earlier forms of S3 secrets that have been sealed since: plain ones, and
// those under a stolen key. It trims the log only to where that was a round ago, so that no running ledger is left behind.
func (s *server) purgeSecrets(ctx context.Context) {
	from, to := catalog.SecretKeys()
	keys := &pb.RangeRequest{Key: []byte(etcdport.LedgerNamespace(0) + from), RangeEnd: []byte(etcdport.LedgerNamespace(0) + to)}
	var sealed int64 // the revision of the last sealing, as of the round before
	var entry uint64 // the last that was on the nodes then. Later ones that change nothing may never be
	for pace.Sleep(ctx, purgeEvery) == nil {
		if sealed > s.purged() {
			if err := s.ledger.Purge(ctx, keys.Key, keys.RangeEnd, entry); err != nil {
				s.Log.Warn("cannot remove the S3 secrets' earlier forms from the files", "error", err)
			} else if err := s.notePurged(sealed); err != nil {
				s.Log.Warn("cannot note that the S3 secrets' earlier forms are gone", "error", err)
			}
		}
		store, err := s.ledger.Local()
		if err != nil {
			continue
		}
		rows, err := store.Read(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: keys}}}})
		if err != nil {
			continue
		}
		if last := catalog.LastSealing(rows.Responses[0].GetResponseRange().Kvs); last > s.purged() && s.ledger.Archived(ctx) == nil {
			archived, _ := s.ledger.Archiving()
			sealed, entry = last, archived.Index
		}
	}
}

func (s *server) purged() (revision int64) {
	if f, err := s.FS.Open(s.FS.PathJoin(s.Dir, purgedFile)); err == nil {
		defer f.Close()
		_, _ = fmt.Fscan(f, &revision) // which leaves zero
	}
	return revision
}

func (s *server) notePurged(revision int64) error {
	f, err := s.FS.Create(s.FS.PathJoin(s.Dir, purgedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(f, revision)
	return errors.Join(err, f.Close())
}

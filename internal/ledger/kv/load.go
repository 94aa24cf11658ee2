package kv

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Row is a key as another store had it, with its revisions.
type Row struct {
	*mvccpb.KeyValue
	Weight Weight
}

// Load adds rows to a store that has applied nothing and that nobody reads, and sorts them. Of two with one key the later stays.
// Any number of calls may run at once. The store is of no use until Begin.
//
// Each call makes one table. If no two cover the same keys, they go straight to the last level and are never written again.
func (s *Store) Load(ctx context.Context, rows []Row) error {
	if len(rows) == 0 {
		return nil
	} else if err := s.db.Use(); err != nil {
		return err
	}
	defer s.db.Done()
	slices.SortStableFunc(rows, func(a, b Row) int { return bytes.Compare(a.Key, b.Key) })
	path := s.fs.PathJoin(s.dir, fmt.Sprint("loading-", s.loads.Add(1)))
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := Options{}.pebble()
	options.EnsureDefaults()
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(len(options.Levels)-1, s.db.TableFormat()))
	if err := errors.Join(writeRows(table, rows), table.Close()); err != nil {
		return err
	}
	return s.db.Ingest(ctx, []string{path})
}

func writeRows(table *sstable.Writer, rows []Row) error {
	var key, stored []byte
	r := new(row)
	for i, given := range rows {
		if i+1 < len(rows) && bytes.Equal(rows[i+1].Key, given.Key) {
			continue
		}
		r.CreateRevision, r.ModRevision, r.Version, r.weight = given.CreateRevision, given.ModRevision, given.Version, given.Weight
		if len(given.Key) == 0 || r.CreateRevision < 1 || r.ModRevision < r.CreateRevision || r.Version < 1 || !r.weight.fits(given.Key) {
			return fmt.Errorf("the row of %q has impossible revisions, or an impossible weight", given.Key)
		}
		key, stored = append(append(key[:0], keySpace...), given.Key...), append(r.appendHead(stored[:0]), given.Value...)
		if err := table.Set(key, stored); err != nil {
			return err
		}
	}
	return nil
}

// Begin makes a store that has been loaded the result of a log's entry, whose hash follows from the rows. Its revision is the
// last that any row has. visit sees each key. An account's keys must not lie among another's.
func (s *Store) Begin(ctx context.Context, at consensus.Prefix, visit func(key []byte)) error {
	v, err := s.acquire()
	if err != nil {
		return err
	}
	defer s.release(v)
	loaded := &view{disk: s.db.NewSnapshot()}
	defer loaded.disk.Close()
	b := &batch{state: state{Revision: 1}, base: v, written: newTree()}
	var total Total
	var failure error
	saveTotal := func() {
		if total.Keys > 0 {
			stored := binary.AppendUvarint(binary.AppendUvarint(nil, total.Keys), total.Amount)
			failure = errors.Join(failure, s.db.Set([]byte(totalSpace+total.Account), stored, pebble.NoSync))
		}
	}
	err = loaded.scanDisk(everything, func(r *row) bool {
		b.Rows, b.Revision = b.Rows+r.hash(), max(b.Revision, r.ModRevision)
		if account := r.Key[:r.weight.Account]; len(account) > 0 {
			if !bytes.Equal(account, []byte(total.Account)) {
				saveTotal()
				total = Total{Account: string(account)}
			}
			total.Keys, total.Amount = total.Keys+1, total.Amount+r.weight.Amount
		}
		visit(r.Key)
		return failure == nil && ctx.Err() == nil
	})
	saveTotal()
	if err := cmp.Or(err, failure, ctx.Err()); err != nil {
		return err
	}
	b.Applied = at
	b.Applied.Hash = consensus.Entry{Position: at.Position, Data: binary.BigEndian.AppendUint64(nil, b.digest())}.HashAfter(consensus.Hash{})
	if err := b.save(s.db.NewBatch()); err != nil {
		return err
	}
	s.publish(b)
	return nil
}

package kv

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Row is a key as another store had it, with its revisions.
type Row struct {
	*mvccpb.KeyValue
	Weight ledgerapi.Weight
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
		if len(given.Key) == 0 || r.CreateRevision < 1 || r.ModRevision < r.CreateRevision || r.Version < 1 || !r.weight.Fits(given.Key) {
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
// last that any row has. count is shown each key, from several goroutines, and says whether that
// is one to count. An account's keys must not lie among another's.
func (s *Store) Begin(ctx context.Context, at consensus.Prefix, count func(key []byte) bool) (rows, counted int64, _ error) {
	v, err := s.acquire()
	if err != nil {
		return 0, 0, err
	}
	defer s.release(v)
	loaded := &view{disk: s.db.NewSnapshot()}
	defer loaded.disk.Close()
	b := &batch{state: state{Revision: 1}, base: v}
	var mu sync.Mutex
	shared := make(map[string]ledgerapi.Total)
	err = s.inPieces(ctx, runtime.GOMAXPROCS(0), func(ctx context.Context, piece span) error {
		sum, err := s.sumUp(ctx, loaded, piece, count)
		mu.Lock()
		defer mu.Unlock()
		b.Rows, b.Revision, rows, counted = b.Rows+sum.hash, max(b.Revision, sum.revision), rows+sum.rows, counted+sum.counted
		for _, t := range sum.edges {
			before := shared[t.Account]
			shared[t.Account] = ledgerapi.Total{Account: t.Account, Keys: before.Keys + t.Keys, Amount: before.Amount + t.Amount}
		}
		return err
	})
	for _, t := range shared {
		err = cmp.Or(err, s.saveTotal(t))
	}
	if err != nil {
		return 0, 0, err
	}
	b.Applied = at
	b.Applied.Hash = consensus.Entry{Position: at.Position, Data: binary.BigEndian.AppendUint64(nil, b.digest())}.HashAfter(consensus.Hash{})
	if err := s.commit(b); err != nil {
		return 0, 0, err
	}
	return rows, counted, nil
}

// pieceSum is what some loaded rows add up to.
type pieceSum struct {
	hash                    uint64
	revision, rows, counted int64
	edges                   []ledgerapi.Total // of its first and its last account, which may go on in other pieces
}

// sumUp saves the totals of the accounts between the edges.
func (s *Store) sumUp(ctx context.Context, loaded *view, piece span, count func(key []byte) bool) (sum pieceSum, _ error) {
	var failure error
	err := loaded.skim(piece, func(r *row) bool {
		sum.hash, sum.revision, sum.rows = sum.hash+r.hash(), max(sum.revision, r.ModRevision), sum.rows+1
		if count(r.Key) {
			sum.counted++
		}
		if account := r.Key[:r.weight.Account]; len(account) > 0 {
			if n := len(sum.edges); n == 0 || sum.edges[n-1].Account != string(account) {
				if n == 2 {
					failure, sum.edges = s.saveTotal(sum.edges[1]), sum.edges[:1]
				}
				sum.edges = append(sum.edges, ledgerapi.Total{Account: string(account)})
			}
			last := &sum.edges[len(sum.edges)-1]
			last.Keys, last.Amount = last.Keys+1, last.Amount+r.weight.Amount
		}
		return failure == nil && ctx.Err() == nil
	})
	return sum, cmp.Or(err, failure, ctx.Err())
}

func (s *Store) saveTotal(t ledgerapi.Total) error {
	return s.db.Set([]byte(totalSpace+t.Account), binary.AppendUvarint(binary.AppendUvarint(nil, t.Keys), t.Amount), pebble.NoSync)
}

// Stock gives a ledger that has never run a catalog of made-up objects, as sorted tables. That takes minutes for a billion,
// and through the log it would take days. Run it alike for every ledger of a new cluster:
//
//	CGO_ENABLED=0 go run ./internal/testbed/stock -cluster cluster.yaml -dir FOLDER -objects 100000000
//
// The keys of `regrow bench steady --seed N`, for N from 1 to 16, fall evenly among those. The objects have no fragments.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/ledger"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/server"
)

const (
	bucket   = "regrow-bench"
	seeds    = 16
	perTable = 128 * stripe.MaxSharers
	// Writes come in this stride through the keys. It is a prime, so that they reach each key once.
	stride = 2_654_435_761
)

var epoch = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// population is the made-up objects. Each has a place in the order of keys, and a turn in the order of writes.
type population struct {
	perSeed uint64
	alike   bool
	inverse uint64 // of the stride
}

func main() {
	file := flag.String("cluster", "", "the cluster file")
	dir := flag.String("dir", "", "the ledger's folder")
	objects := flag.Uint64("objects", 1e6, "about how many objects")
	alike := flag.Bool("alike", false, "make the records alike, so that far more fit on a disk than real ones would")
	flag.Parse()
	debug.SetGCPercent(400)
	c, err := topology.Load(*file)
	if err == nil {
		err = stock(context.Background(), c, *dir, newPopulation(*objects, *alike))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func stock(ctx context.Context, c *topology.Cluster, dir string, p population) (err error) {
	if dir == "" || len(c.Groups) != 2 {
		return errors.New("it needs a folder, and a cluster whose catalog has one group")
	}
	store, err := kv.Open(vfs.Default, filepath.Join(dir, ledger.StoreFolder), slog.Default(), kv.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if store.Applied().Index > 0 {
		return fmt.Errorf("%s has a catalog already", dir)
	}
	var tables errgroup.Group
	tables.SetLimit(runtime.GOMAXPROCS(0))
	tables.Go(func() error {
		return store.Load(ctx, table(0, 1, func(_ uint64, put func(key, value string)) { catalog.StockStamp(put) }))
	})
	for first := uint64(0); first < p.size(); first += perTable {
		for _, rows := range []func(uint64, func(key, value string)){p.record, p.reference} {
			tables.Go(func() error { return store.Load(ctx, table(first, min(first+perTable, p.size()), rows)) })
		}
	}
	if err := tables.Wait(); err != nil {
		return err
	}
	first := consensus.Prefix{Position: consensus.Position{Epoch: 1, Index: 1}, Members: consensus.Members{Index: 1, Voters: server.Voters(c)}}
	rows, _, err := store.Begin(ctx, first, func([]byte) bool { return false })
	size, sizeErr := store.DiskBytes()
	fmt.Printf("%d rows in %d bytes, with the digest %x\n", rows, size, store.Digest())
	return errors.Join(err, sizeErr)
}

func table(first, end uint64, each func(uint64, func(key, value string))) []kv.Row {
	rows, namespace := make([]kv.Row, 0, end-first), etcdport.LedgerNamespace(0)
	put := func(key, value string) {
		r := kv.Row{KeyValue: &mvccpb.KeyValue{Key: []byte(namespace + key), Value: []byte(value), CreateRevision: 3, ModRevision: 3, Version: 1}}
		if r.Weight = catalog.Weight(r.Key[len(namespace):], r.Value); r.Weight.Account > 0 {
			r.Weight.Account += len(namespace)
		}
		rows = append(rows, r)
	}
	for i := first; i < end; i++ {
		each(i, put)
	}
	return rows
}

func newPopulation(objects uint64, alike bool) population {
	p := population{perSeed: (objects/seeds/perTable + 1) * perTable, alike: alike} // so that no table spans two seeds
	p.inverse = new(big.Int).ModInverse(big.NewInt(stride), new(big.Int).SetUint64(p.size())).Uint64()
	return p
}

func (p population) size() uint64 { return seeds * p.perSeed }

func (p population) times(i, factor uint64) uint64 {
	if p.alike {
		return i
	}
	high, low := bits.Mul64(i, factor)
	return bits.Rem64(high, low, p.size())
}

func (p population) record(place uint64, put func(key, value string)) {
	catalog.StockRecord(bucket, p.object(place, p.times(place, p.inverse)), put)
}

func (p population) reference(turn uint64, put func(key, value string)) {
	catalog.StockReferences(bucket, p.object(p.times(turn, stride), turn), put)
}

// object is one of about 4 KiB that has been packed.
func (p population) object(place, turn uint64) *catalog.Object {
	pack, gap := turn/stripe.MaxSharers, math.MaxUint64/p.perSeed
	made, name := epoch.Add(time.Duration(pack)*time.Second/2), place%p.perSeed*gap
	blob := stripe.MakeBlob(0, made, rand.NewPCG(pack, 0).Uint64())
	o := &catalog.Object{Size: 4096, Modified: epoch}
	if p.alike {
		name &= 1<<64 - 1<<32
	} else {
		random := rand.NewPCG(place, 1)
		name, o.Size, o.Modified = name+random.Uint64()%gap, 2048+int64(random.Uint64()%4096), made.Add(-time.Duration(random.Uint64()%uint64(time.Minute)))
		binary.BigEndian.PutUint64(o.MD5[:], random.Uint64())
		binary.BigEndian.PutUint64(o.MD5[8:], random.Uint64())
		o.Checksum = catalog.Checksum{Algorithm: "CRC64NVME", Value: binary.BigEndian.AppendUint64(nil, random.Uint64())}
	}
	o.Key = fmt.Sprintf("steady/%x/%016x", 1+place/p.perSeed, name)
	o.Extents = []stripe.Extent{{
		Stripe: blob.Stripe(0), Volume: 9000, PartSize: 100_000, Offset: uint32(turn % stripe.MaxSharers * 6400), Length: uint32(o.Size), Sharers: stripe.MaxSharers,
	}}
	return o
}

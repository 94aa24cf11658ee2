package ledger

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// These benchmarks choose their own length. See journal/ledger-store.md.
//
//	CGO_ENABLED=0 go test ./internal/ledger -run '^$' -bench . -benchtime 1x -timeout 0 -objects 1000000
var (
	objects = flag.Int("objects", 200_000, "how many objects a benchmark commits")
	cacheMB = flag.Int64("cache", 256, "each store's cache, in MiB")
	offered = flag.Int("rate", 20_000, "the commits a second that BenchmarkLog offers")
)

func benchOptions() kv.Options {
	return kv.Options{CacheBytes: *cacheMB << 20, Resident: []string{"N", "f", "b", "g", "~"}}
}

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// measure reports the rate of n things, and the whole process's time for each.
func measure(b *testing.B, unit string, n int, do func()) {
	began, used := time.Now(), processorTime()
	do()
	b.ReportMetric(float64(n)/time.Since(began).Seconds(), unit+"s/s")
	b.ReportMetric(float64((processorTime()-used).Microseconds())/float64(n), "cpu-µs/"+unit)
}

// spool keeps the data of entries in a file, so that they count toward neither the time nor the memory that is measured.
func spool(b *testing.B, name func(int) string) (setUp []kv.Command, entries int, read func(entry int) []byte) {
	const together = 25 // what one of four ledgers gathers in 5 ms at 20,000 commits a second
	file, err := os.Create(filepath.Join(b.TempDir(), "spool"))
	must(b, err)
	b.Cleanup(func() { file.Close() })
	places, packers := make([][2]int64, (*objects+together-1)/together), sync.Pool{New: func() any { return ledgertest.NewLog(consensus.Position{}) }}
	var size atomic.Int64
	setUp = record(b, name, *objects, together, func(first int, commits []kv.Command) {
		packer := packers.Get().(*ledgertest.Log)
		defer packers.Put(packer)
		data := packer.Append(commits...).Data
		end := size.Add(int64(len(data)))
		places[first/together] = [2]int64{end - int64(len(data)), end}
		if _, err := file.WriteAt(data, end-int64(len(data))); err != nil {
			b.Error(err)
		}
	})
	b.ReportMetric(float64(size.Load())/float64(*objects), "log-B/commit")
	return setUp, len(places), func(entry int) []byte {
		data := make([]byte, places[entry][1]-places[entry][0])
		_, err := file.ReadAt(data, places[entry][0])
		must(b, err)
		return data
	}
}

// BenchmarkStore fills a store on the real disk with the catalog's own transactions, and then reads it.
func BenchmarkStore(b *testing.B) {
	for _, kind := range []string{"scenes", "uuids"} {
		b.Run(kind, func(b *testing.B) {
			setUp, entries, read := spool(b, names[kind])
			store, err := kv.Open(vfs.Default, b.TempDir(), slog.Default(), benchOptions())
			must(b, err)
			defer store.Close()
			_, err = store.Apply([]consensus.Entry{ledgertest.NewLog(consensus.Position{}).Append(setUp...)})
			must(b, err)

			debug.FreeOSMemory()
			measure(b, "commit", *objects, func() { fill(b, store, entries, read) })
			totals, _, err := store.Totals([]byte(objectPrefix), nil, 1)
			if err != nil || totals[0].Keys != uint64(*objects) {
				b.Fatalf("it holds %v, %v", totals, err)
			}
			measure(b, "lookup", 200_000, func() { lookUp(b, store, names[kind], 200_000) })
			measure(b, "page", 50, func() { list(b, store, names[kind], objectPrefix, "") })
			if kind == "scenes" {
				measure(b, "folderpage", 50, func() {
					list(b, store, names[kind], objectPrefix+"sentinel-2/l2a/", "/")
				})
				measure(b, "tilepage", 50, func() {
					list(b, store, names[kind], objectPrefix, "_") // 28,800 large folders
				})
			}
			size, err := store.DiskBytes()
			must(b, err)
			b.ReportMetric(float64(size)/float64(*objects), "disk-B/object")
		})
	}
}

func fill(b *testing.B, store *kv.Store, entries int, read func(int) []byte) {
	self, err := procfs.Self()
	must(b, err)
	resident, end := 0, store.Applied().Position
	for first := 0; first < entries; first += 4 { // one from each ledger
		var some []consensus.Entry
		for i := first; i < min(entries, first+4); i++ {
			e := consensus.Entry{Position: consensus.Position{Index: end.Index + 1}, Data: read(i)}
			e.Hash = e.HashAfter(end.Hash)
			some, end = append(some, e), e.Position
		}
		_, err := store.Apply(some)
		must(b, err)
		if first%400 == 0 {
			stat, err := self.Stat()
			must(b, err)
			resident = max(resident, stat.ResidentMemory())
		}
	}
	_, err = store.Flush(b.Context())
	must(b, err)
	b.ReportMetric(float64(resident>>20), "peak-MiB")
}

func lookUp(b *testing.B, store *kv.Store, name func(int) string, n int) {
	var readers sync.WaitGroup
	for range 32 {
		readers.Go(func() {
			for range n / 32 {
				if found, _, err := get(store, objectPrefix+name(rand.IntN(*objects))); found == nil {
					b.Error("an object is missing", err)
					return
				}
			}
		})
	}
	readers.Wait()
}

func list(b *testing.B, store *kv.Store, name func(int) string, prefix, delimiter string) {
	for full := 0; full < 50; {
		q := &pb.RangeRequest{Key: []byte(objectPrefix + name(rand.IntN(*objects))), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), Limit: 1000}
		ledgerapi.Fold(q, len(prefix), delimiter)
		page, err := store.Read(ledgertest.Txn(q))
		must(b, err)
		if page.Responses[0].GetResponseRange().Count == q.Limit {
			full++
		}
	}
}

// BenchmarkLog offers commits at a fixed rate to four ledgers and five members of etcd, all 30 ms apart. All run in
// this process, with no TLS, and the members do not sync.
func BenchmarkLog(b *testing.B) {
	commits := make([][]byte, *objects)
	setUp := record(b, names["scenes"], *objects, 1, func(i int, one []kv.Command) { commits[i] = one[0].Encode() })
	c := newCluster(b, 4, 0)
	c.oneWay = 15 * time.Millisecond
	for _, m := range c.machines {
		m.config.FS, m.config.Dir, m.config.Store = vfs.Default, b.TempDir(), benchOptions()
	}
	etcd := c.newGroup(5)
	for i, at := range etcd.addresses {
		etcd.addresses[i].advertised = c.delay(at.peer)
	}
	etcd.start("etcd")
	c.run()
	for _, command := range setUp {
		_, err := c.machines[0].ledger().Commit(b.Context(), command)
		must(b, err)
	}

	var calls sync.WaitGroup
	var failed atomic.Int64
	took, began := make([]time.Duration, len(commits)), time.Now()
	c.peerBytes.Store(0)
	measure(b, "offer", len(commits), func() {
		for i, command := range commits {
			due := began.Add(time.Duration(i) * time.Second / time.Duration(*offered))
			time.Sleep(time.Until(due))
			calls.Go(func() {
				request := new(pb.TxnRequest) // decoded here, as gRPC would
				content, _ := protowire.ConsumeBytes(command[1:])
				_ = proto.Unmarshal(content, request)
				r, err := c.machines[i/20%4].ledger().Commit(b.Context(), kv.Command{Txn: request})
				if err != nil || !r.Txn.Responses[0].GetResponseTxn().Succeeded {
					failed.Add(1)
					return
				}
				took[i] = time.Since(due)
			})
		}
		calls.Wait()
	})
	slices.Sort(took)
	took = took[failed.Load():]
	b.ReportMetric(float64(failed.Load()), "failed")
	b.ReportMetric(float64(took[len(took)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(took[len(took)*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(c.peerBytes.Load())/float64(len(took)), "link-B/commit")
}

// delay gives the address of a proxy that counts bytes, and holds them for the cluster's time between sites.
func (c *cluster) delay(to string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			out, err := net.Dial("tcp", to)
			if err != nil {
				in.Close()
				continue
			}
			go c.carry(in, out)
			go c.carry(out, in)
		}
	}()
	return listener.Addr().String()
}

func (c *cluster) carry(from, to net.Conn) {
	deliveries := make(chan func(), 1<<14)
	defer close(deliveries)
	go func() {
		defer to.Close()
		for deliver := range deliveries {
			deliver()
		}
	}()
	buffer := make([]byte, 256<<10)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		c.peerBytes.Add(int64(n))
		piece, due := slices.Clone(buffer[:n]), time.Now().Add(c.oneWay)
		deliveries <- func() {
			time.Sleep(time.Until(due))
			_, _ = to.Write(piece)
		}
	}
}

package meta

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// load has a writer in each site, which writes new keys one after another, and readers in each site,
// which ask for the newest key that any writer has had acknowledged. A reader that does not find it has
// seen a stale read or a lost write. A key of version 2 was written twice.
type load struct {
	g        *group
	writers  [4]writer
	reads    atomic.Int64
	failures atomic.Int64 // calls that returned an error
	stop     func()

	mu    sync.Mutex
	wrong []string
}

type writer struct {
	newest atomic.Int64
	acked  []int64
	count  atomic.Int64
}

func key(site int, n int64) string { return fmt.Sprintf("%d/%08d", site, n) }

func (g *group) load() *load {
	l := &load{g: g}
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	l.stop = func() { cancel(); clients.Wait() }
	for site := range l.writers {
		client := g.dial(topology.SiteID(site))
		clients.Go(func() { l.write(ctx, client, site) })
		for range 2 {
			clients.Go(func() { l.read(ctx, client) })
		}
	}
	g.t.Cleanup(l.stop)
	l.advance(0, 1, 2, 3)
	return l
}

func (l *load) write(ctx context.Context, client *clientv3.Client, site int) {
	w := &l.writers[site]
	for n := int64(1); pace.Sleep(ctx, 10*time.Millisecond) == nil; n++ {
		if _, err := client.Put(ctx, key(site, n), strconv.FormatInt(n, 10)); err == nil {
			w.acked = append(w.acked, n)
			w.newest.Store(n)
			w.count.Add(1)
		} else if ctx.Err() == nil {
			l.fail(err)
		}
	}
}

func (l *load) read(ctx context.Context, client *clientv3.Client) {
	for pace.Sleep(ctx, 10*time.Millisecond) == nil {
		site := rand.IntN(len(l.writers))
		n := l.writers[site].newest.Load()
		got, err := client.Get(ctx, key(site, n))
		switch {
		case ctx.Err() != nil || n == 0:
		case err != nil:
			l.fail(err)
		case got.Count != 1 || string(got.Kvs[0].Value) != strconv.FormatInt(n, 10):
			l.complain("a read of acknowledged key %s gave %v", key(site, n), got.Kvs)
		default:
			l.reads.Add(1)
		}
	}
}

func (l *load) fail(err error) {
	if l.failures.Add(1) == 1 {
		l.g.t.Logf("%s: the first call to fail: %v", time.Now().Format(time.StampMilli), err)
	}
}

func (l *load) complain(format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wrong = append(l.wrong, fmt.Sprintf(format, args...))
}

// advance waits until these sites have had more writes acknowledged, and more reads have been answered.
func (l *load) advance(sites ...int) {
	l.g.t.Helper()
	const more = 10
	reads := l.reads.Load() + more
	var writes [4]int64
	for _, site := range sites {
		writes[site] = l.writers[site].count.Load() + more
	}
	for site := range writes {
		l.g.await(fmt.Sprintf("site %d writes", site), func() bool { return l.writers[site].count.Load() >= writes[site] })
	}
	l.g.await("reads are answered", func() bool { return l.reads.Load() >= reads })
}

// audit stops the load, and returns all that was wrong in it or in these members' final state.
func (l *load) audit(members ...int) []string {
	l.g.t.Helper()
	l.stop()
	for _, i := range members {
		var all *clientv3.GetResponse
		client := l.g.dialMember(i)
		l.g.await(fmt.Sprintf("member %d answers", i), func() bool {
			var err error
			all, err = client.Get(context.Background(), "", clientv3.WithPrefix())
			return err == nil
		})
		values := map[string]string{}
		for _, kv := range all.Kvs {
			if values[string(kv.Key)] = string(kv.Value); kv.Version != 1 {
				l.complain("key %s was written %d times", kv.Key, kv.Version)
			}
		}
		for site := range l.writers {
			for _, n := range l.writers[site].acked {
				if values[key(site, n)] != strconv.FormatInt(n, 10) {
					l.complain("member %d has lost acknowledged key %s", i, key(site, n))
				}
			}
		}
	}
	return l.wrong
}

// verify fails the test unless every site writes again, and every member has every acknowledged write.
func (l *load) verify() {
	l.g.t.Helper()
	l.g.awaitServing(everyone...)
	l.advance(0, 1, 2, 3)
	if wrong := l.audit(everyone...); len(wrong) > 0 {
		l.g.t.Fatalf("%d wrong answers, the first: %s", len(wrong), wrong[0])
	}
}

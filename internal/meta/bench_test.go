package meta

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func (g *group) carried() (total int64) {
	for _, from := range g.cluster.Sites {
		for _, to := range g.cluster.Sites {
			bytes, _ := g.board.Carried(from.ID, to.ID)
			total += bytes
		}
	}
	return total
}

// BenchmarkLatency offers calls from every site, open-loop, and reports in round trips between sites.
func BenchmarkLatency(b *testing.B) {
	g := startGroup(b, testRTT)
	var clients []*clientv3.Client
	for _, site := range g.cluster.Sites {
		clients = append(clients, g.dial(site.ID))
		must(clients[site.ID].Put(b.Context(), "k", string(make([]byte, 300))))
	}
	calls := map[string]func(*clientv3.Client){
		"get": func(c *clientv3.Client) { must(c.Get(b.Context(), "k")) },
		"txn": func(c *clientv3.Client) {
			key := fmt.Sprint(rand.Uint64())
			absent := clientv3.Compare(clientv3.Version(key), "=", 0)
			must(c.Txn(b.Context()).If(absent).Then(clientv3.OpPut(key, string(make([]byte, 300)))).Commit())
		},
	}
	for _, name := range []string{"get", "txn"} {
		for _, perSecond := range []float64{10, 200, 4000} {
			b.Run(fmt.Sprintf("%s/%v", name, perSecond), func(b *testing.B) {
				var wg sync.WaitGroup
				took, bytes, due := make([]float64, b.N), g.carried(), time.Now()
				for i := range b.N {
					due = due.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
					time.Sleep(time.Until(due))
					began := due
					wg.Go(func() {
						calls[name](clients[i%len(clients)])
						took[i] = float64(time.Since(began)) / float64(testRTT)
					})
				}
				wg.Wait()
				slices.Sort(took)
				b.ReportMetric(took[b.N/2], "p50-trips")
				b.ReportMetric(took[b.N*9/10], "p90-trips")
				b.ReportMetric(took[b.N*99/100], "p99-trips")
				b.ReportMetric(float64(g.carried()-bytes)/float64(b.N), "link-B/op")
			})
		}
	}
}

// BenchmarkIdle reports what a group with a client in every site sends over all links, in 10 s spells.
func BenchmarkIdle(b *testing.B) {
	g := startGroup(b, testRTT)
	for _, site := range g.cluster.Sites {
		must(g.dial(site.ID).Get(b.Context(), "k"))
	}
	time.Sleep(3 * countEvery) // for the last connections to be made
	var rates []float64
	for b.Loop() {
		before := g.carried()
		time.Sleep(10 * time.Second)
		rates = append(rates, float64(g.carried()-before)/10)
	}
	b.ReportMetric(slices.Min(rates), "min-B/s")
	b.ReportMetric(slices.Max(rates), "max-B/s")
}

// BenchmarkRecovery times each fault until a write succeeds in the site that it struck.
func BenchmarkRecovery(b *testing.B) {
	g := startGroup(b, testRTT)
	follower := func() int {
		if g.leader() == 1 {
			return 2
		}
		return 1
	}
	for _, c := range []struct {
		name   string
		victim func() int
		fault  func(i int)
	}{
		{"kill-leader", g.leader, func(i int) { g.kill(i) }},
		{"pause-leader", g.leader, func(i int) { g.signal(syscall.SIGSTOP, i) }},
		{"stop-leader", g.leader, func(i int) { g.stop(i) }},
		{"kill-local", follower, func(i int) { g.kill(i) }},
		{"pause-local", follower, func(i int) { g.signal(syscall.SIGSTOP, i) }},
		{"rejoin", follower, func(i int) { g.erase(i); g.start(i); g.awaitServing(i) }},
		{"restart-all", follower, func(int) { g.kill(everyone...); g.start(everyone...) }},
		{"found", follower, func(int) { g.erase(everyone...); g.start(everyone...) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			var took []float64
			for b.Loop() {
				victim := c.victim()
				took = append(took, g.timeRecovery(g.members[victim].Site, func() { c.fault(victim) }).Seconds())
				g.kill(victim)
				g.start(victim)
				g.awaitServing(everyone...)
			}
			slices.Sort(took)
			b.ReportMetric(took[len(took)/2], "median-s")
			b.ReportMetric(slices.Max(took), "worst-s")
		})
	}
}

func (g *group) timeRecovery(site topology.SiteID, fault func()) time.Duration {
	client := g.dial(site)
	defer client.Close()
	written := func() bool {
		_, err := client.Put(context.Background(), "k", "v")
		return err == nil
	}
	g.await("a write succeeds", written)
	began := time.Now()
	fault()
	g.await("a write succeeds", written)
	return time.Since(began)
}

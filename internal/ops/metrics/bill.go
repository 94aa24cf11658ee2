package metrics

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
)

// Bill exports what has crossed each link, by cause. Buckets and keys are left out, since the port asks for no credentials.
func (p *Process) Bill(cluster string, latest func() *bill.Statement) {
	b := &billed{latest: latest, highest: make(bill.Sheet)}
	prometheus.WrapRegistererWith(prometheus.Labels{"cluster": cluster}, p.registry).MustRegister(b)
}

type billed struct {
	latest func() *bill.Statement

	mu      sync.Mutex
	highest bill.Sheet // a bill falls while a site is silent, which Prometheus would take for a restart
}

// Describe promises nothing, so that registering polls no cluster.
func (*billed) Describe(chan<- *prometheus.Desc) {}

func (b *billed) Collect(metrics chan<- prometheus.Metric) {
	statement := b.latest()
	if statement == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	out := sink{metrics: metrics}
	for _, link := range statement.Links {
		for cause, sum := range link.Causes {
			line, labels := bill.Line{Name: link.From, To: link.To, Cause: cause}, []string{"from", link.From, "to", link.To, "cause", string(cause)}
			if sum.Bytes > b.highest[line].Bytes {
				b.highest[line] = sum
			}
			out.send(prometheus.CounterValue, "bill_bytes_total", "Bytes between sites.", float64(b.highest[line].Bytes), labels...)
			out.send(prometheus.CounterValue, "bill_dollars_total", "The cost of the bytes between sites, at each link's own price.", b.highest[line].Dollars, labels...)
		}
	}
}

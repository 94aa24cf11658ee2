// Package metrics is what Prometheus sees. Each process exports its own figures, and the console
// exports the cluster's, which follow from its status.
//
// A metrics port asks for no credentials. So it serves only /metrics, /healthz and, at the console,
// /targets. No label holds a key, a bucket or anything else that a client chose.
package metrics

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/release"
)

// Process is one process's metrics and health.
type Process struct {
	registry *prometheus.Registry
	routes   *http.ServeMux
	own      prometheus.Registerer // adds the labels that say whose a figure is
	health   atomic.Pointer[func() error]
}

// Owner says whose metrics these are.
type Owner struct {
	Cluster, Site, Name string
	Role                topology.Role
	NotAfter            func() time.Time // of its certificate
}

// New returns the metrics of a process that is still starting.
func New(o Owner) *Process {
	p := &Process{registry: prometheus.NewRegistry(), routes: http.NewServeMux()}
	var all prometheus.Gatherer = p.registry
	p.own = prometheus.WrapRegistererWith(
		prometheus.Labels{"cluster": o.Cluster, "site": o.Site, "process": o.Name, "role": string(o.Role)}, p.registry)
	if o.Role == topology.Meta {
		// etcd keeps its figures in the default registry, beside the runtime's. In other roles they would be zeros.
		all = prometheus.Gatherers{p.registry, prometheus.DefaultGatherer}
	} else {
		p.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	}
	p.routes.Handle("GET /metrics", promhttp.HandlerFor(all, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	p.routes.HandleFunc("GET /healthz", p.healthz)
	p.SetHealth(func() error { return errors.New("starting") })
	p.own.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "regrow_build_info", Help: "1, with the regrow that the process runs.",
		ConstLabels: prometheus.Labels{"version": release.Version, "commit": release.Commit()},
	}, func() float64 { return 1 }))
	p.gauge("regrow_process_ready", "1 if /healthz answers 200.", func() float64 { return truth(p.check() == nil) })
	p.gauge("regrow_certificate_expiry_timestamp_seconds", "When the first of the certificates for the cluster and for etcd runs out.",
		func() float64 { return float64(o.NotAfter().Unix()) })
	return p
}

func (p *Process) gauge(name, help string, value func() float64) {
	p.own.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value))
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// SetHealth says how to tell whether the process can do its work. Anyone may read the check's error.
func (p *Process) SetHealth(check func() error) { p.health.Store(&check) }

func (p *Process) check() error { return (*p.health.Load())() }

// S3 exports a gateway's requests, and returns the function that counts one.
func (p *Process) S3() func(op string, status int, took time.Duration) {
	requests := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "regrow_s3_requests_total", Help: "S3 requests answered.",
	}, []string{"op", "code"})
	latency := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "regrow_s3_first_byte_seconds", Help: "Time from a request to the start of its answer.",
		Buckets: prometheus.ExponentialBuckets(0.002, 2, 15),
	}, []string{"op"})
	p.own.MustRegister(requests, latency)
	return func(op string, status int, took time.Duration) {
		requests.WithLabelValues(op, strconv.Itoa(status)).Inc()
		latency.WithLabelValues(op).Observe(took.Seconds())
	}
}

// Admission exports a gateway's limit on requests.
func (p *Process) Admission(state func() admission.State) {
	p.gauge("regrow_s3_admitted", "Places taken by S3 requests under way: one each, or more for a large one.", func() float64 { return float64(state().Admitted) })
	p.gauge("regrow_s3_admission_limit", "How many places S3 requests may take at once.", func() float64 { return float64(state().Limit) })
	p.own.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "regrow_s3_refused_total", Help: "S3 requests that found no room, and were answered SlowDown.",
	}, func() float64 { return float64(state().Refused) }))
}

// Unlogged exports what a gateway's access log has lost.
func (p *Process) Unlogged(entries func() int64) {
	p.own.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "regrow_access_log_lost_total", Help: "Requests and commands that could not be written to the access log.",
	}, func() float64 { return float64(entries()) }))
}

// Links exports what a gateway has sent to each other site. The status has the sums for each site,
// but those fall when one gateway restarts, which Prometheus would take for a burst.
func (p *Process) Links(cluster func() *topology.Cluster, from topology.SiteID, sent func(to topology.SiteID) (foreground, repair int64)) {
	desc := prometheus.NewDesc("regrow_link_bytes_total", "Bytes sent from one site to another.",
		[]string{"to", "class"}, prometheus.Labels{"from": cluster().Sites[from].Name})
	p.own.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, to := range cluster().LiveSites() {
			if to.ID != from {
				foreground, repair := sent(to.ID)
				out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(foreground), to.Name, "foreground")
				out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(repair), to.Name, "repair")
			}
		}
	}))
}

// Handler serves the metrics port.
func (p *Process) Handler() http.Handler { return p.routes }

func (p *Process) healthz(w http.ResponseWriter, _ *http.Request) {
	if err := p.check(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	io.WriteString(w, "ok\n")
}

package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// Cache exports how a gateway's caches have fared.
func (p *Process) Cache(now func() report.Cache) {
	counter := func(name, help string, labels prometheus.Labels, value func() int64) {
		p.own.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(value()) }))
	}
	for source, value := range map[string]func() int64{
		"memory": func() int64 { return now().MemoryHitBytes },
		"disk":   func() int64 { return now().DiskHitBytes },
		"nodes":  func() int64 { return now().MissedBytes },
	} {
		counter("regrow_cache_read_bytes_total", "Bytes read that the site's own nodes lack, by where they came from.", prometheus.Labels{"source": source}, value)
	}
	for kind, value := range map[string]func() int64{
		"damaged": func() int64 { return now().Disk.DamagedBlocks },
		"error":   func() int64 { return now().Disk.Errors },
		"late":    func() int64 { return now().Disk.Late },
	} {
		counter("regrow_disk_cache_faults_total", "Damaged blocks, and calls to the cache's disk that failed or were late.", prometheus.Labels{"kind": kind}, value)
	}
	counter("regrow_disk_cache_written_bytes_total", "Bytes written to the cache's disk.", nil, func() int64 { return now().Disk.WrittenBytes })
	p.gauge("regrow_disk_cache_used_bytes", "Bytes in the disk cache, by a sample.", func() float64 { return float64(now().Disk.UsedBytes) })
}

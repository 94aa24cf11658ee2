package metrics

import (
	"encoding/json"
	"net"
	"net/http"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// target is an entry of Prometheus's HTTP service discovery.
type target struct {
	Targets []string `json:"targets"`
}

// Targets serves, at /targets, the address of every process that exports metrics.
func (p *Process) Targets(cluster func() *topology.Cluster) {
	p.routes.HandleFunc("GET /targets", func(w http.ResponseWriter, _ *http.Request) {
		addrs := []string{}
		for _, q := range cluster().Processes() {
			host, port, err := net.SplitHostPort(q.MetricsAddr)
			if err != nil {
				continue // it has none
			}
			if net.ParseIP(host).IsUnspecified() {
				host, _, _ = net.SplitHostPort(q.Addr)
			}
			addrs = append(addrs, net.JoinHostPort(host, port))
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode([]target{{addrs}})
	})
}

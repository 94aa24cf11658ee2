package metrics

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
)

func gateway() *Process {
	return New(Owner{Cluster: "t", Site: "a", Name: "g1", Role: topology.Gateway, NotAfter: func() time.Time { return time.Unix(99, 0) }})
}

func get(p *Process, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	p.Handler().ServeHTTP(w, httptest.NewRequest("GET", path, nil))
	return w
}

func wantLines(t *testing.T, page string, lines ...string) {
	t.Helper()
	for _, line := range lines {
		if !strings.Contains(page, "\n"+line+"\n") {
			t.Errorf("no line says %s", line)
		}
	}
}

func TestAProcessIsUnhealthyUntilItSaysOtherwise(t *testing.T) {
	p := gateway()
	if w := get(p, "/healthz"); w.Code != http.StatusServiceUnavailable {
		t.Errorf("while starting: %d", w.Code)
	}
	p.SetHealth(func() error { return nil })
	if w := get(p, "/healthz"); w.Code != http.StatusOK {
		t.Errorf("once well: %d", w.Code)
	}
	p.SetHealth(func() error { return errors.New("the disk failed") })
	if w := get(p, "/healthz"); w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), "disk failed") {
		t.Errorf("once ill: %d %s", w.Code, w.Body)
	}
	wantLines(t, get(p, "/metrics").Body.String(), `regrow_process_ready{cluster="t",process="g1",role="gateway",site="a"} 0`)
}

func TestThePortServesNothingElse(t *testing.T) {
	for _, path := range []string{"/", "/debug/pprof/", "/debug/vars", "/debug/requests", "/targets"} {
		if w := get(gateway(), path); w.Code != http.StatusNotFound {
			t.Errorf("%s: %d", path, w.Code)
		}
	}
}

func TestEveryFigureIsExportedAndPassesLint(t *testing.T) {
	sample := monitor.Sample{Status: &report.Status{
		StripesByMissing: map[int]int64{0: 5, 2: 7}, StripesByMargin: map[int]int64{10: 5, 8: 7, 3: 0},
		Repair: report.Repair{Totals: report.Totals{CrossSiteBytes: 30, OptimumCrossSiteBytes: 20}},
		Sites:  []report.Site{{Name: "a", Reachable: true, States: map[string]int{"up": 14, "dead": 2}}, {Name: "b"}},
		Links:  []report.Link{{From: "a", To: "b", Rate: 100, RepairBudget: 50}},
	}}
	p := gateway()
	p.Cluster("t", func() monitor.Sample { return sample })
	two := &topology.Cluster{Sites: []*topology.Site{{Name: "a"}, {ID: 1, Name: "b"}}}
	p.Links(func() *topology.Cluster { return two }, 0, func(topology.SiteID) (int64, int64) { return 3, 4 })
	p.S3()("GetObject", 206, 3*time.Millisecond)
	page := get(p, "/metrics").Body.String()
	wantLines(t, page,
		`regrow_cluster_up{cluster="t"} 1`,
		`regrow_healthy{cluster="t"} 0`,
		`regrow_lowest_margin{cluster="t"} 8`,
		`regrow_damaged_stripes{cluster="t"} 7`,
		`regrow_site_nodes{cluster="t",site="a",state="dead"} 2`,
		`regrow_site_nodes{cluster="t",site="a",state="slow"} 0`,
		`regrow_site_reachable{cluster="t",site="b"} 0`,
		`regrow_repair_cross_site_bytes_total{cluster="t"} 30`,
		`regrow_repair_yardstick_bytes_total{cluster="t",yardstick="optimum"} 20`,
		`regrow_link_bytes_total{class="repair",cluster="t",from="a",process="g1",role="gateway",site="a",to="b"} 4`,
		`regrow_s3_requests_total{cluster="t",code="206",op="GetObject",process="g1",role="gateway",site="a"} 1`,
		`regrow_s3_first_byte_seconds_bucket{cluster="t",op="GetObject",process="g1",role="gateway",site="a",le="0.002"} 0`,
		`regrow_s3_first_byte_seconds_bucket{cluster="t",op="GetObject",process="g1",role="gateway",site="a",le="0.004"} 1`)
	lint := exec.Command("promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(page)
	if out, err := lint.CombinedOutput(); err != nil {
		t.Errorf("promtool, which test/run installs: %v\n%s", err, out)
	}

	sample.Status.Repair.CrossSiteBytes--
	wantLines(t, get(p, "/metrics").Body.String(), `regrow_repair_cross_site_bytes_total{cluster="t"} 30`)

	sample.Err = errors.New("no route")
	page = get(p, "/metrics").Body.String()
	wantLines(t, page, `regrow_cluster_up{cluster="t"} 0`)
	if strings.Contains(page, "regrow_healthy") {
		t.Error("an old status is exported as new")
	}
}

func TestTargetsCanBeDialled(t *testing.T) {
	c := (&topology.Cluster{Sites: []*topology.Site{{Gateways: []*topology.Process{
		{Name: "g1", Addr: "10.0.0.1:7401", MetricsAddr: "0.0.0.0:7411"},
		{Name: "g2", Addr: "10.0.0.2:7401"},
		{Name: "g3", Addr: "10.0.0.3:7401", MetricsAddr: "g3.example:7411"},
	}}}}).Index()
	p := gateway()
	p.Targets(func() *topology.Cluster { return c })
	if got := get(p, "/targets").Body.String(); got != `[{"targets":["10.0.0.1:7411","g3.example:7411"]}]`+"\n" {
		t.Error(got)
	}
}

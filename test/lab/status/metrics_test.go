package status_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// series is an input of `promtool test rules`.
type series struct {
	Series string `yaml:"series"`
	Values string `yaml:"values"`
}

// scrape gives each series that a process exports, with the labels that Prometheus would add.
// Its values rise from zero to the one that was read, so that rates are not zero.
func scrape(c *labtest.Cluster, job, addr string) (all []series) {
	page, err := fixture.Fetch("http://" + addr + "/metrics")
	c.Must(err)
	if strings.Contains(page, c.File().SecretKey) || strings.Contains(page, c.File().AccessKey) {
		c.Must(fmt.Errorf("the metrics at %s give a key away", addr))
	}
	decoder := expfmt.SampleDecoder{
		Dec: expfmt.NewDecoder(strings.NewReader(page), expfmt.NewFormat(expfmt.TypeTextPlain)), Opts: &expfmt.DecodeOptions{},
	}
	samples := model.Vector{{Metric: model.Metric{model.MetricNameLabel: "up"}, Value: 1}}
	for ; err == nil; err = decoder.Decode(&samples) {
		for _, s := range samples {
			s.Metric["job"], s.Metric["instance"] = model.LabelValue(job), model.LabelValue(addr)
			all = append(all, series{s.Metric.String(), fmt.Sprintf("0 %f %f", s.Value/2, s.Value)})
		}
	}
	if err != io.EOF {
		c.Must(err)
	}
	return all
}

// expressions finds every value of a key "expr" in a YAML or JSON file of deploy/.
func expressions(c *labtest.Cluster, name string) (found []string) {
	data, err := os.ReadFile(filepath.Join("../../../deploy", name))
	c.Must(err)
	var root yaml.Node
	c.Must(yaml.Unmarshal(data, &root))
	var walk func(*yaml.Node)
	walk = func(n *yaml.Node) {
		for i, child := range n.Content {
			if n.Kind == yaml.MappingNode && i%2 == 0 && child.Value == "expr" {
				found = append(found, n.Content[i+1].Value)
			}
			walk(child)
		}
	}
	walk(&root)
	if len(found) == 0 {
		c.Must(fmt.Errorf("%s has no queries", name))
	}
	return found
}

// wantAnswers has Prometheus's own engine run each query over the series, and fails if any finds nothing.
func wantAnswers(t *testing.T, c *labtest.Cluster, input []series, queries []string) {
	asked := strings.Join(queries, " ")
	input = slices.DeleteFunc(input, func(s series) bool { // promtool is slow to load what no query names
		name, _, _ := strings.Cut(s.Series, "{")
		return !strings.Contains(asked, name)
	})
	var checks []map[string]any
	for _, q := range queries {
		checks = append(checks, map[string]any{
			"expr": "count(" + q + ") > bool 0", "eval_time": "2m", "exp_samples": []any{map[string]any{"labels": "{}", "value": 1}},
		})
	}
	data, err := yaml.Marshal(map[string]any{
		"tests": []any{map[string]any{"interval": "1m", "input_series": input, "promql_expr_test": checks}},
	})
	c.Must(err)
	file := filepath.Join(t.TempDir(), "queries.yml")
	c.Must(os.WriteFile(file, data, 0o600))
	if out, err := exec.Command("promtool", "test", "rules", file).CombinedOutput(); err != nil {
		t.Errorf("promtool, which test/run installs: %v\n%s", err, out)
	}
}

func TestTheDashboardAndAlertsAskForWhatIsExported(t *testing.T) {
	c := labtest.Start(t, "--metrics", "--profile", "mbr")
	c.Fill(50e6, labtest.Mixed)
	// A port on the lab's own loopback address, which nothing else on this machine uses.
	host, _, err := net.SplitHostPort(c.Processes("gateway", "")[0].Addr)
	c.Must(err)
	exporter := net.JoinHostPort(host, "7410")
	startConsole(t, c, "--metrics", exporter)

	var discovered []struct{ Targets []string }
	page, err := fixture.Fetch("http://" + exporter + "/targets")
	c.Must(err)
	c.Must(json.Unmarshal([]byte(page), &discovered))
	targets := discovered[0].Targets
	if want := len(c.File().Processes) - 1; len(targets) != want { // all but the links
		t.Fatalf("%d targets, want %d", len(targets), want)
	}
	c.Eventually("every process healthy", func() (all error) {
		for _, addr := range targets {
			_, err := fixture.Fetch("http://" + addr + "/healthz")
			all = errors.Join(all, err)
		}
		return all
	})

	// Give every panel something to show: a repair, reads, and a write that fails.
	victim := c.Processes("node", c.Sites[0])[0]
	c.Lab("destroy", victim.Name)
	c.AwaitState("dead", victim.Name)
	c.Healed()
	c.Verify(c.Clients)
	c.Lab("cut", c.Sites[3])
	if err := c.At(c.Sites[3])[0].Put(t.Context(), c.Fresh(1, labtest.Mixed)[0]); load.StatusOf(err) < 500 {
		t.Fatalf("a write in a site that is cut off: %v", err)
	}
	c.Lab("join", c.Sites[3])
	c.Healed()

	input := scrape(c, "regrow-cluster", exporter)
	for _, addr := range slices.DeleteFunc(targets, func(addr string) bool { return addr == victim.Metrics }) {
		input = append(input, scrape(c, "regrow", addr)...)
	}
	variables := strings.NewReplacer(`="$cluster"`, `=~".+"`, "$__rate_interval", "5m")
	var queries []string
	for _, q := range expressions(c, "grafana.json") {
		queries = append(queries, variables.Replace(q))
	}
	// An alert is silent when all is well, so ask only that each of its selectors finds something.
	selector := regexp.MustCompile(`\b(up|(regrow|etcd)_\w+)\b(\{[^}]*\})?`)
	for _, rule := range expressions(c, "alerts.yml") {
		queries = append(queries, selector.FindAllString(rule, -1)...)
	}
	wantAnswers(t, c, input, queries)
}

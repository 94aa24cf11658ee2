package console

import (
	"fmt"
	"html/template"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
)

const queueRows, statementRows = 6, 8

// formats are the templates' functions.
var formats = template.FuncMap{
	"bytes":     units.Bytes[int64],
	"rate":      units.Rate[float64],
	"limit":     units.Rate[int64],
	"count":     units.Count[int64],
	"figure":    units.Figure,
	"stored":    monitor.Stored,
	"held":      monitor.Held,
	"garbage":   monitor.Garbage,
	"room":      monitor.Room,
	"spares":    monitor.Spares,
	"lacks":     monitor.Lacks,
	"tolerance": monitor.Tolerance,
	"margin":    monitor.Margin,
	"silence":   monitor.Silence,
	"notes":     monitor.BillNotes,
	"dollars":   units.Dollars,
	"dearest":   func(items []bill.Item) []bill.Item { return items[:min(len(items), statementRows)] },
	"fill":      monitor.Fill,
	"unwell":    unwell,
	"damaged":   monitor.Damaged,
	"phrases":   phrases,
	"seconds":   units.Seconds,
	"racks":     monitor.Racks,
	"census":    monitor.Census,
	"space":     monitor.Space,
	"objects":   monitor.Objects,
	"rebuilt":   monitor.Rebuilt,
	"percent":   func(share float32) string { return units.Percent(float64(share)) },
	"length":    func(part, whole int64) float64 { return length(float64(part), float64(whole)) },
	"state":     monitor.GroupState,
	"plural":    units.Plural[int],
	"clock":     func(t time.Time) string { return t.UTC().Format("15:04:05 UTC") },
	"dated":     func(t time.Time) string { return t.UTC().Format("2 Jan at 15:04:05 UTC") },
	"share":     func(part, whole int64) string { return units.Percent(float64(part) / float64(max(1, whole))) },
}

// view is a sample arranged for the page.
type view struct {
	monitor.Sample
	Cluster string
	Verdict monitor.Verdict

	Reporting        int // sites
	Answering, Nodes int64
	Unheard          int64 // the nodes of the other sites
	Used, Capacity   int64
	Lowest           marginBar
	Finish           string
	Trend            string // the points of an SVG polyline
	Queue            []report.Job
	Dense            bool // so many nodes that each must be drawn small
	States           []string
	Margins          []marginBar
	Links            []linkRow
	Work             []workRow
	Losses           []lossRow
	Bill             []chargeBar
	Statement        *bill.Statement
}

// A length is a percentage of a bar's track.
type (
	marginBar struct {
		Margin  int
		Stripes int64
		Level   monitor.Level
		Length  float64
	}
	chargeBar struct {
		monitor.Charge
		Length float64
	}
	workRow struct {
		report.Site
		monitor.Pace
		Clients, Repair, Upkeep, UpkeepAt float64 // lengths
		Idle                              float32
		PassSeconds                       float64 // of the scrub, at its present pace
	}
	// lossRow is the nodes of one rack that are gone.
	lossRow struct {
		Rack             string
		Gone, Slots      int64
		Waiting, Rebuilt []string
	}
	linkRow struct {
		From string
		To   []*linkBar // nil on the diagonal
	}
	linkBar struct {
		monitor.Flow
		ForegroundLength, RepairLength float64
		RecodingLength, RecodingAt     float64
	}
)

// length never rounds something down to an invisible nothing.
func length(part, whole float64) float64 {
	if part <= 0 || whole <= 0 {
		return 0
	}
	return math.Round(10*min(100, max(0.8, 100*part/whole))) / 10
}

// A phrase is some prose, and the command or name that follows it between backticks.
type phrase struct{ Prose, Code string }

func phrases(text string) (all []phrase) {
	for {
		prose, rest, _ := strings.Cut(text, "`")
		code, rest, closed := strings.Cut(rest, "`")
		if !closed {
			return append(all, phrase{Prose: text})
		}
		all, text = append(all, phrase{prose, code}), rest
	}
}

func newView(cluster string, sample monitor.Sample) *view {
	v := &view{Sample: sample, Cluster: cluster, States: health.Words, Verdict: sample.Verdict()}
	s := sample.Status
	if s == nil {
		return v
	}
	v.Reporting = monitor.Reporting(s)
	for i, site := range s.Sites {
		v.addSite(site)
		v.addWork(site, sample.Paces[i])
		v.addLosses(site)
	}
	v.addMargins(s)
	v.addLinks(s)
	v.Trend = trend(sample.Remaining)
	v.Queue = s.Repair.Queue[:min(queueRows, len(s.Repair.Queue))]
	if left := s.Repair.SecondsLeft; left > 0 {
		layout := "15:04 UTC"
		if left > 12*3600 {
			layout = "2 Jan 15:04 UTC"
		}
		v.Finish = sample.At.Add(time.Duration(min(left, 1e9)) * time.Second).UTC().Format(layout)
	}
	bill, dearest := monitor.Bill(s), int64(0)
	for _, c := range bill {
		dearest = max(dearest, c.Bytes)
	}
	for _, c := range bill {
		v.Bill = append(v.Bill, chargeBar{c, length(float64(c.Bytes), float64(dearest))})
	}
	return v
}

func (v *view) addSite(site report.Site) {
	v.Nodes += int64(site.NodeCount)
	if !site.Reachable {
		v.Unheard += int64(site.NodeCount)
	}
	v.Answering += int64(site.Answering)
	v.Used, v.Capacity = v.Used+site.Used, v.Capacity+site.Capacity
	v.Dense = v.Dense || len(site.Nodes) > 64
}

// unwell names a site's nodes that are not simply up, by state. Those that are gone have a table of their own.
func unwell(site report.Site) (lines []string) {
	names := make(map[string][]string)
	for _, n := range site.Nodes {
		if n.State != "up" && !n.Gone() {
			names[n.State] = append(names[n.State], n.Name)
		}
	}
	for _, state := range slices.Sorted(maps.Keys(names)) {
		lines = append(lines, state+": "+report.Some(names[state]))
	}
	return lines
}

func (v *view) addWork(site report.Site, pace monitor.Pace) {
	u := site.Disks.Mean
	w := workRow{Site: site, Pace: pace, Idle: max(0, 1-u.Clients-u.Repair-u.Upkeep)}
	w.Clients, w.Repair, w.Upkeep = 100*float64(u.Clients), 100*float64(u.Repair), 100*float64(u.Upkeep)
	w.UpkeepAt = w.Clients + w.Repair
	if pace.Scrubbed > 0 {
		w.PassSeconds = float64(site.Scrub.Of) / pace.Scrubbed
	}
	v.Work = append(v.Work, w)
}

func (v *view) addLosses(site report.Site) {
	for _, rack := range monitor.Racks(site) {
		row := lossRow{Rack: rack.Name}
		for _, n := range rack.Nodes {
			if n.Gone() {
				row.Gone, row.Slots = row.Gone+1, row.Slots+int64(n.Slots)
			}
			if monitor.Rebuilt(n) {
				row.Rebuilt = append(row.Rebuilt, n.Name)
			} else if n.Gone() {
				row.Waiting = append(row.Waiting, n.Name)
			}
		}
		if row.Gone > 0 {
			v.Losses = append(v.Losses, row)
		}
	}
}

func (v *view) addMargins(s *report.Status) {
	most := int64(0)
	for _, n := range s.StripesByMargin {
		most = max(most, n)
	}
	for _, margin := range slices.Sorted(maps.Keys(s.StripesByMargin)) {
		n, level := s.StripesByMargin[margin], monitor.Good
		switch {
		case n == 0:
			continue
		case margin <= report.ThinMargin:
			level = monitor.Danger
		case margin < s.ToleratedFailures:
			level = monitor.Warning
		}
		v.Margins = append(v.Margins, marginBar{margin, n, level, length(float64(n), float64(most))})
	}
	if len(v.Margins) > 0 {
		v.Lowest = v.Margins[0]
	}
}

// addLinks draws a link against its cap, or against the busiest link if it has none.
func (v *view) addLinks(s *report.Status) {
	busiest := 0.0
	for _, f := range v.Flows {
		busiest = max(busiest, f.Foreground+f.Repair+f.Recoding)
	}
	for _, from := range s.Sites {
		row := linkRow{From: from.Name, To: make([]*linkBar, len(s.Sites))}
		for _, f := range v.Flows {
			to := slices.IndexFunc(s.Sites, func(s report.Site) bool { return s.Name == f.To })
			if f.From != from.Name || to < 0 {
				continue
			}
			track := busiest
			if f.Rate > 0 {
				track = max(float64(f.Rate), f.Foreground+f.Repair+f.Recoding)
			}
			clients, repair := length(f.Foreground, track), length(f.Repair, track)
			row.To[to] = &linkBar{f, clients, repair, length(f.Recoding, track), clients + repair}
		}
		v.Links = append(v.Links, row)
	}
}

// trend draws values in a box of 100 by 100, or nothing if there is nothing to see.
func trend(values []int64) string {
	if len(values) < 2 || slices.Max(values) <= 0 {
		return ""
	}
	var points strings.Builder
	top := float64(slices.Max(values))
	for i, value := range values {
		fmt.Fprintf(&points, "%.1f,%.1f ", 100*float64(i)/float64(len(values)-1), 100-96*float64(value)/top)
	}
	return points.String()
}

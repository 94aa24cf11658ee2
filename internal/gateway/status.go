package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func (g *Gateway) status(ctx context.Context, q *protocol.StatusRequest) (*report.Status, error) {
	var groups []report.Group
	var buckets map[string]catalog.Usage
	var examined sync.WaitGroup
	examined.Go(func() { groups, buckets = g.examineGroups(ctx) })
	look := func(q protocol.StatusRequest) *report.Status {
		sites := g.survey(ctx, q)
		c := sites.cluster
		s := compose(g.Map.Snapshot(), sites)
		s.Billed = g.billed(sites)
		now := g.clock.Now()
		s.Time = now.UnixMilli()
		g.Map.Snapshot().Maintenance.Open(now).Report(c, s)
		examined.Wait()
		s.Metadata = groups
		if groups[1].Writable() { // or they were not all counted
			s.SetBuckets(bucketSizes(buckets))
		}
		for _, group := range groups {
			s.Add(groupProblems(group, sites)...)
		}
		s.JudgeUnheard()
		addSitesOut(s, sites)
		s.Add(sites.lateProblems()...)
		s.Add(g.Ring.Problems()...)
		g.addRecords(ctx, s)
		naming, cancel := context.WithTimeout(ctx, reportLimit)
		defer cancel()
		g.doomed.Report(naming, sites.reports, s)
		accounting, cancel := context.WithTimeout(ctx, reportLimit)
		defer cancel()
		g.accountant().Report(accounting, s)
		return s
	}
	s := look(*q)
	// Repair may have ended while the sites were being asked. Whoever sees "healthy" must also see
	// the final totals, and see them again after a restart.
	if saved := g.saved.Load(); s.Healthy && (saved == nil || *saved != s.Repair.Totals) {
		s = look(protocol.StatusRequest{Detail: q.Detail, Save: true})
		if s.Healthy {
			g.saved.Store(new(s.Repair.Totals))
		}
	}
	var err error
	s.WritableVolumes, err = g.writable()
	if err != nil {
		s.WritesRefused = err.Error()
	} else {
		s.WriteSites = g.relay.Health().ForObjects().Sites()
	}
	if errors.Is(err, stripe.ErrNoSpace) {
		rest, action := "Reads and deletes go on.", "Add nodes with `regrow apply`, or delete objects. `regrow status` shows each site's room."
		if g.relay.Health().ForLog().Refusal() != nil {
			rest, action = "So are deletes, since too many disks take no byte at all. Reads go on.", "Remove other files from the nodes' disks, or add nodes with `regrow apply`."
		}
		s.Add(report.Problem{Kind: "archive-full", Severity: report.Error, Text: fmt.Sprintf("Writes are refused: %v. %s", err, rest), Action: action})
	} else if err != nil && s.Healthy { // it is listed only for want of another cause
		s.Add(report.Problem{
			Kind: "writes-refused", Severity: report.Error, Text: fmt.Sprintf("Writes are refused: %v.", err),
			Action: "Start the nodes that are down. `regrow status --detail` lists them.",
		})
	}
	return s, nil
}

func bucketSizes(usage map[string]catalog.Usage) (all []report.Bucket) {
	for name, u := range usage {
		all = append(all, report.Bucket{Name: name, Objects: u.Objects, Bytes: u.Bytes})
	}
	return all
}

// groupProblems does not advise starting members whose whole sites are out of reach, since they may well be running.
func groupProblems(group report.Group, sites *survey) []report.Problem {
	problems, away := group.Problems(), make(map[string]bool)
	for _, name := range group.Down {
		member := sites.cluster.Process(name)
		if member == nil || int(member.Site) >= len(sites.reports) || sites.reached(member.Site) || sites.reports[member.Site] != nil {
			return problems
		}
		away[sites.cluster.Sites[member.Site].Name] = true
	}
	for i, p := range problems {
		if p.Kind == report.MemberDown && len(away) > 0 {
			problems[i].Action = fmt.Sprintf("Nothing in site %s can be reached. Check its links to the other sites, and its power. They rejoin by themselves.",
				report.Some(slices.Sorted(maps.Keys(away))))
		}
	}
	return problems
}

// addSitesOut names the sites that have lost their gateways, their healers, or both.
func addSitesOut(s *report.Status, sites *survey) {
	for _, site := range s.Sites {
		switch reached := sites.reached(sites.cluster.Site(site.Name).ID); {
		case site.Reachable && (site.Gateways == 0 || !reached):
			s.Add(report.Problem{
				Kind: "no-gateway", Severity: report.Error, Subject: site.Name,
				Text:   fmt.Sprintf("No gateway of site %s answers, so its fragments are out of reach and it counts as out.", site.Name),
				Action: "Start one with `regrow gateway`. If they run, look at their logs, and at the network between them and the others.",
			})
		case !site.Reachable && reached && s.Metadata[0].Quorum:
			s.Add(report.Problem{
				Kind: "no-healer", Severity: report.Warning, Subject: site.Name,
				Text:   fmt.Sprintf("No healer leads site %s, so nothing is repaired or freed there and it counts as out.", site.Name),
				Action: "Start one with `regrow healer`. A standby takes over by itself within seconds.",
			})
		case !site.Reachable && !reached:
			s.Add(report.Problem{
				Kind: "site-out", Severity: report.Warning, Subject: site.Name,
				Text:   fmt.Sprintf("No gateway or healer of site %s can be reached, so it counts as out.", site.Name),
				Action: "Check its power, and its links to the other sites. If it is gone for good, move it with `regrow apply`.",
			})
		}
	}
}

// compose makes one status of the sites' reports. A site without one, or without a gateway, counts as having lost everything.
func compose(m *clustermap.Snapshot, sites *survey) *report.Status {
	c, reports := sites.cluster, sites.reports
	out := make([]bool, len(reports))
	for id, r := range reports {
		out[id] = r == nil || r.Site.Gateways == 0 || !sites.reached(topology.SiteID(id))
	}
	s := &report.Status{Profile: c.Profile, Healthy: true, Problems: []report.Problem{}, SeenFrom: c.Sites[sites.from].Name}
	shape := c.Shape(placement.FullWidth(c))
	if cd, err := code.New(shape); err == nil {
		s.ToleratedFailures = cd.Tolerance()
	}
	countStripes(s, m, reports, out, sites.cutOff(out), shape.Sites)
	s.Uncounted = uncounted(m, reports)
	countLost(s, reports)
	var linkWait float32
	for id, r := range reports {
		from := topology.SiteID(id)
		if r == nil {
			r = &protocol.SiteReport{Site: report.Site{Name: c.Sites[id].Name}, Repair: report.Repair{Totals: m.Totals[from]}}
		}
		addRepair(&s.Repair, &r.Repair)
		if c.Sites[id].State == topology.Retired { // only its totals stay
			continue
		}
		s.Healthy = s.Healthy && !out[id]
		r.Site.Draining, r.Site.Volumes = c.Sites[id].State == topology.Draining, volume.CountIn(m.Volumes, from)
		s.Add(r.Site.DrainProblems()...)
		s.Add(crowdedRacks(c.Sites[id], m, r.Volumes)...)
		r.Site.NodeCount, r.Site.WritesRefused = len(c.Sites[id].Nodes), sites.refusal(from)
		s.Sites = append(s.Sites, r.Site)
		if !out[id] {
			s.Add(r.Site.RoomProblems()...)
			s.Add(serversDown(c.Sites[id], r.Site)...)
		}
		s.Add(r.Problems...)
		linkWait = max(linkWait, r.LinkWait)
		for _, to := range c.LiveSites() {
			l := report.Link{
				From: r.Site.Name, To: to.Name, Rate: c.Links[from][to.ID].Rate, PricePerGB: c.Links[from][to.ID].PricePerGB,
				RepairBudget: m.Budget(c, clustermap.Link{From: from, To: to.ID}), State: sites.link(from, to.ID),
			}
			if int(to.ID) < len(r.Sent) {
				l.ForegroundBytes, l.RepairBytes = r.Sent[to.ID].Foreground, r.Sent[to.ID].Repair
			}
			if int(to.ID) < len(r.Recoded) {
				l.RecodingBytes = r.Recoded[to.ID]
			}
			if to.ID != from {
				s.Links = append(s.Links, l)
			}
		}
	}
	if cd, err := code.New(shape); err == nil {
		s.SetRoom(shape.Sites, float64(cd.DataParts())/float64(cd.Parts()*cd.Width()))
	}
	s.SetSpares(c.Spares, placement.SpareWarning(c))
	s.JudgeLinks()
	s.JudgeRunning(uint64(c.Edition.Version))
	slices.SortStableFunc(s.Repair.Queue, func(a, b report.Job) int { return a.Margin - b.Margin })
	if r := &s.Repair; r.LimitedBy == "" && r.RemainingBytes > 0 {
		r.LimitedBy = report.Limit(s.Sites, linkWait)
	}
	return s
}

// serversDown names the gateways and healers that have not checked in, in a site that goes on without them.
func serversDown(site *topology.Site, heard report.Site) []report.Problem {
	var down []string
	for _, p := range slices.Concat(site.Gateways, site.Healers) {
		if len(heard.Running) > 0 && !heard.Hears(p.Name) && p.Name != heard.Healer {
			down = append(down, p.Name)
		}
	}
	if len(down) == 0 {
		return nil
	}
	return []report.Problem{{
		Kind: "server-down", Severity: report.Warning, Subject: site.Name,
		Text:   fmt.Sprintf("Site %s goes on without some of its gateways or healers. Down: %s.", site.Name, report.Some(down)),
		Action: "Start them, or mend their network, before the last one fails.",
	}}
}

func addRepair(sum, r *report.Repair) {
	sum.Totals = sum.Totals.Plus(r.Totals)
	estimated := (sum.RemainingBytes == 0 || sum.SecondsLeft > 0) && r.SecondsLeft > 0
	sum.SharesToMove, sum.BytesToMove = sum.SharesToMove+r.SharesToMove, sum.BytesToMove+r.BytesToMove
	sum.RemainingBytes += r.RemainingBytes
	sum.Queue, sum.Done = append(sum.Queue, r.Queue...), append(sum.Done, r.Done...)
	if sum.LimitedBy == "" {
		sum.LimitedBy = r.LimitedBy
	}
	if r.RemainingBytes > 0 {
		sum.BytesPerSecond += r.BytesPerSecond
		sum.SecondsLeft = max(sum.SecondsLeft, r.SecondsLeft)
		if !estimated { // as in a site that is paused, whose repair is not over when the others' is
			sum.SecondsLeft = 0
		}
	}
}

// uncounted says that of some volume no site knows what it holds.
func uncounted(m *clustermap.Snapshot, reports []*protocol.SiteReport) bool {
	counted, reporting := make(map[volume.ID]bool), false
	for site, r := range reports {
		if r == nil {
			continue
		}
		reporting = true
		unheard := make(map[volume.ID]int) // positions, of the volumes in which it knows of no stripe
		for _, v := range r.Volumes {
			if v.Stripes == 0 {
				unheard[v.Volume] = len(v.Missing)
			}
		}
		for id, v := range m.Volumes {
			if unheard[id] < v.Positions(topology.SiteID(site)).Len() {
				counted[id] = true
			}
		}
	}
	return !reporting || len(counted) < len(m.Volumes) // without a report, the map too may be unknown
}

func countStripes(s *report.Status, m *clustermap.Snapshot, reports []*protocol.SiteReport, out []bool, cutOff [][]topology.SiteID, sites int) {
	type tally struct {
		stripes, bytes, lost int64
		missing              code.Set
	}
	tallies := make(map[volume.ID]tally)
	for _, r := range reports {
		if r == nil {
			continue
		}
		for _, v := range r.Volumes {
			t := tallies[v.Volume]
			t.stripes, t.bytes, t.lost = max(t.stripes, v.Stripes, v.Lost), max(t.bytes, v.Bytes), max(t.lost, v.Lost)
			for _, p := range v.Missing {
				t.missing, s.Healthy = t.missing.With(code.Position(p%code.MaxFragments)), false
			}
			tallies[v.Volume] = t
		}
	}
	s.StripesByMissing, s.StripesByMargin = map[int]int64{0: 0}, map[int]int64{}
	for id, t := range tallies {
		v := m.Volumes[id]
		if v == nil || t.stripes == 0 {
			continue
		}
		for _, site := range v.Sites {
			if int(site) >= len(out) || out[site] { // it may have been added since the survey
				t.missing = t.missing.Union(v.Positions(site))
			}
		}
		c := v.Code()
		s.ToleratedFailures = min(s.ToleratedFailures, c.Tolerance()) // what is stored keeps its shape
		count := func(missing code.Set, margin int, stripes int64) {
			if stripes > 0 {
				s.StripesByMissing[missing.Len()] += stripes
				s.StripesByMargin[margin] += stripes
			}
		}
		count(t.missing, worstMargin(v, t.missing, cutOff), t.stripes-t.lost)
		for _, g := range v.Gaps {
			t.missing = t.missing.Union(g.Positions)
		}
		count(t.missing, -1, t.lost)
		stored := t.bytes * int64(c.DataParts()) / int64(c.Parts())
		s.StoredBytes += stored
		s.FragmentBytes += t.bytes * int64(c.Fragments())
		if len(v.Sites) < sites {
			s.ThreeSiteBytes += stored
		}
		if v.Shape.Whole() {
			s.CopiedBytes += stored
		}
	}
}

// worstMargin is a volume's margin for the clients of whichever site is worst off, since they do without what lies behind a cut link.
func worstMargin(v *volume.Volume, missing code.Set, cutOff [][]topology.SiteID) int {
	margin := v.Code().Margin(missing)
	for _, sites := range cutOff {
		unreached := missing
		for _, site := range sites {
			unreached = unreached.Union(v.Positions(site))
		}
		margin = min(margin, v.Code().Margin(unreached))
	}
	return margin
}

// countLost takes the healers' word, since this gateway's map may be behind a swap that they have reported.
func countLost(s *report.Status, reports []*protocol.SiteReport) {
	lost := make(map[volume.ID]int64)
	for _, r := range reports {
		for i := 0; r != nil && i < len(r.Volumes); i++ {
			if v := r.Volumes[i]; v.Lost > lost[v.Volume] {
				s.LostStripes += v.Lost - lost[v.Volume]
				lost[v.Volume] = v.Lost
			}
		}
	}
	if s.LostStripes > 0 {
		s.Add(report.Problem{
			Kind: "lost-stripes", Severity: report.Error,
			Text: fmt.Sprintf("Too few fragments are left to rebuild some stripes: %d, the first in volume %d. Repair has gone on without them.",
				s.LostStripes, slices.Min(slices.Collect(maps.Keys(lost)))),
			Action: "Start any node that still has its old disk, and repair will use it. `regrow check` names the objects. " +
				"Give one up only when the status calls it unreadable.",
		})
	}
}

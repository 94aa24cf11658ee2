package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/regrow-archive/regrow/deploy"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/forecast"
)

type planCmd struct {
	Cluster string `help:"A cluster file (default: $REGROW_CLUSTER, or Tidewater's, the one that regrow init starts from)." placeholder:"FILE" type:"path"`
	Plot    string `help:"Also draw the trade-offs, in a .svg or .png file." placeholder:"FILE" type:"path"`
	outputFlags
}

func (*planCmd) Help() string {
	return "It needs no running cluster. The file's workload section says what the cluster must hold and bear.\n\n" +
		example("regrow plan", "regrow plan --cluster tidewater/cluster.yaml --plot codes.svg")
}

func (c *planCmd) Run() error {
	cluster, err := c.load()
	if err != nil {
		return err
	}
	f, err := forecast.Make(cluster)
	if err != nil {
		return err
	}
	if c.Plot != "" {
		if err := plot(f, c.Plot); err != nil {
			return err
		}
	}
	return c.print(f, func(w io.Writer) {
		fmt.Fprintln(w, f.Cluster)
		printAdvice(w, f)
		printRisk(w, f.Risk)
		printNeeds(w, f.Needs)
		printProfiles(w, f)
		printTraffic(w, f)
		printBills(w, f)
		printShapes(w, f)
		printWords(w, f)
		printPlacements(w, f)
		printList(w, "Assumptions", f.Assumptions)
	})
}

func (c *planCmd) load() (*topology.Cluster, error) {
	path := cmp.Or(c.Cluster, os.Getenv(clusterVariable))
	if path == "" {
		return topology.Parse("the built-in cluster file", deploy.ClusterFile)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster file: %w", err)
	}
	warnOfDoubts(path, text)
	return topology.Parse(path, text)
}

func plot(f *forecast.Forecast, path string) error {
	picture, err := f.Plot(strings.ToLower(strings.TrimPrefix(filepath.Ext(path), ".")))
	if err != nil {
		return err
	}
	return os.WriteFile(path, picture, 0o666)
}

const rivalName = "rs with sums"

func printProfiles(w io.Writer, f *forecast.Forecast) {
	fmt.Fprintln(w, "\nSpace, and the time to heal while clients keep up their peak")
	row(w, "profile", "storage", "usable", "survives", "one node", fmt.Sprint("a rack of ", f.RackNodes),
		fmt.Sprint(f.RackNodes, " at random"))
	heal := func(s forecast.Scenario) string {
		return fmt.Sprintf("%s (%s)", units.Seconds(s.HealSeconds), s.LimitedBy)
	}
	for _, p := range f.Profiles {
		row(w, p.Name, fmt.Sprintf("%.3f×", p.StorageOverhead), units.Bytes(p.UsableBytes),
			fmt.Sprint("any ", p.ToleratedFailures), heal(p.Node), heal(p.Rack), heal(p.Random))
	}
	fmt.Fprintln(w, "  Each also survives a whole site and two more nodes.")

	fmt.Fprintln(w, "\nThe clients' share of the disks' time, and the time to heal with no clients")
	row(w, "profile", "all well", "a rack lost", "| one node", "a rack", fmt.Sprint(f.RackNodes, " at random"))
	for _, p := range f.Profiles {
		row(w, p.Name, units.Percent(p.ClientShare), units.Percent(p.Rack.ClientShare),
			"| "+units.Seconds(p.Node.IdleHealSeconds), units.Seconds(p.Rack.IdleHealSeconds), units.Seconds(p.Random.IdleHealSeconds))
	}
}

func printTraffic(w io.Writer, f *forecast.Forecast) {
	fmt.Fprintln(w, "\nBytes between sites (the bound in brackets), for each byte of a fragment and for each byte rebuilt")
	row(w, "profile", "1 lost in a site", "2 lost", "3 lost", "| a rack", fmt.Sprint(f.RackNodes, " at random"))
	beside := func(sent, bound float64) string { return units.Figure(sent) + " (" + units.Figure(bound) + ")" }
	for _, p := range f.Profiles {
		cells := []string{p.Name}
		for _, l := range p.Repair[:3] {
			cells = append(cells, beside(l.CrossSite, l.OptimumCrossSite))
		}
		row(w, append(cells,
			"| "+beside(p.Rack.CrossSite, p.Rack.OptimumCrossSite), beside(p.Random.CrossSite, p.Random.OptimumCrossSite))...)
	}
	if r := f.Rival; r != nil {
		row(w, rivalName, units.Figure(r.Repair[0]), units.Figure(r.Repair[1]), units.Figure(r.Repair[2]),
			"| "+units.Figure(r.Rack), units.Figure(r.Random))
		fmt.Fprintln(w, "  The last is the fair rival: Reed-Solomon, when each site adds its pieces up before it sends them.")
	}
}

func printBills(w io.Writer, f *forecast.Forecast) {
	fmt.Fprintln(w, "\nThe yearly bill")
	line := func(name string, cells ...string) {
		for i := range cells {
			cells[i] = fmt.Sprintf("%13s", cells[i])
		}
		row(w, append([]string{name}, cells...)...)
	}
	bill := func(name string, b forecast.Bill) {
		d := units.Dollars
		line(name, d(b.Storage), d(b.Repair), d(b.Writes), d(b.Reads), d(b.SmallObjects), d(b.Total()))
	}
	line("profile", "storage", "repair", "writes", "reads", "small objects", "total")
	for _, p := range f.Profiles {
		bill(p.Name, p.Bill)
	}
	if f.Rival != nil {
		bill(rivalName, f.Rival.Bill)
	}
}

func printShapes(w io.Writer, f *forecast.Forecast) {
	if len(f.Shapes) == 0 {
		return
	}
	fmt.Fprintln(w, "\nShapes of local (fragments_per_site + local_parities): the time to heal, and bytes between sites for each rebuilt")
	line := func(name string, cell func(forecast.Profile) string) {
		cells := []string{name}
		for _, p := range f.Shapes {
			cells = append(cells, cell(p))
		}
		row(w, cells...)
	}
	line("shape", func(p forecast.Profile) string { return p.Name })
	line("storage", func(p forecast.Profile) string { return fmt.Sprintf("%.3f×", p.StorageOverhead) })
	line("regenerates", func(p forecast.Profile) string { return map[bool]string{true: "yes", false: "no"}[p.Regenerates] })
	line("clients' share of the disks", func(p forecast.Profile) string { return units.Percent(p.ClientShare) })
	line("one node", func(p forecast.Profile) string { return timeAndTraffic(p.Node) })
	line("a rack", func(p forecast.Profile) string { return timeAndTraffic(p.Rack) })
	line("half of two racks", func(p forecast.Profile) string { return timeAndTraffic(p.TwoRacks) })
	line(fmt.Sprint(f.RackNodes, " at random"), func(p forecast.Profile) string { return timeAndTraffic(p.Random) })
	line("yearly bill", func(p forecast.Profile) string { return units.Dollars(p.YearlyCost) })
}

func printPlacements(w io.Writer, f *forecast.Forecast) {
	if len(f.Placements) == 0 {
		return
	}
	fmt.Fprintln(w, "\nPlacements: the time to heal, and bytes between sites for each rebuilt")
	row(w, "placement", "a rack", "until no stripe lacks two", "half of two racks")
	for _, p := range f.Placements {
		if p.Chosen {
			p.Name += " (this file)"
		}
		row(w, p.Name, timeAndTraffic(p.Rack), units.Seconds(p.NoneLacksTwo), timeAndTraffic(p.TwoRacks))
	}
	fmt.Fprintln(w, "  With pairs, a rack's repair reads less, but each stripe that it touches lacks two fragments.")
}

func timeAndTraffic(s forecast.Scenario) string {
	return units.Seconds(s.HealSeconds) + ", " + units.Figure(s.CrossSite)
}

func printWords(w io.Writer, f *forecast.Forecast) {
	if len(f.Words) == 0 {
		return
	}
	fmt.Fprintln(w, "\nWords of local across sites: each survives a site and two more nodes, in the same storage")
	row(w, "fragments_per_word", "may be lost", "disks for a range of a lost site", "of the peak fits with a site out")
	for _, p := range f.Words {
		row(w, fmt.Sprint(p.FragmentsPerWord), fmt.Sprint("any ", p.ToleratedFailures), fmt.Sprint(p.SiteOut.Helpers), units.Percent(p.SiteOut.PeakShare))
	}
}

func printAdvice(w io.Writer, f *forecast.Forecast) {
	p := f.Profile(f.Recommended)
	fmt.Fprintln(w, "\nRecommended:", p.Name)
	paragraph(w, "  ", f.Reason)
	if f.RecommendedShape != "" {
		fmt.Fprintln(w, "\nRecommended shape of local:", f.RecommendedShape)
		paragraph(w, "  ", f.ShapeReason)
	}
	room := "Beside the room that each site keeps to rebuild a rack, none is left for more writes."
	if p.Room.Bytes > 0 {
		room = fmt.Sprintf("With or without a rack's loss, %s more can be written. That lasts %s", units.Bytes(p.Room.Bytes), units.Seconds(p.Room.Seconds))
		if p.Room.PeakSeconds > 0 {
			room += ", or " + units.Seconds(p.Room.PeakSeconds) + " at the peak"
		}
		room += "."
	}
	reads := fmt.Sprintf("Reads between sites cost %s a year with no cache. ", units.Dollars(p.Bill.Reads))
	if p.Cache.SiteBytes > 0 {
		reads += fmt.Sprintf("Each site's cache of %s saves about %s of that if popularity follows Zipf 1.1, and less the more even it is.",
			units.Bytes(p.Cache.SiteBytes), units.Dollars(p.Cache.Saves))
	} else {
		reads += "Set disk_cache or cache to save on popular objects."
	}
	facts := []string{
		room,
		fmt.Sprintf("With a site out, a range in it reads %d disks, and %s of the peak load fits.", p.SiteOut.Helpers, units.Percent(p.SiteOut.PeakShare)),
		reads,
	}
	if p.SmallBytes > 0 {
		facts = append(facts, fmt.Sprintf("The small objects take %s of the disks, which the figures below include.", units.Bytes(p.SmallBytes)))
	}
	if s := p.Small; s.WritesPerSecond > 0 {
		facts = append(facts, fmt.Sprintf("Each small object sends %s between sites in its life. Writing %s a second costs %s a year, and packing them takes %s.",
			units.Bytes(s.CrossSite), units.Figure(s.WritesPerSecond), units.Dollars(p.Bill.SmallObjects), units.Plural(s.Gateways, "gateway")))
	}
	if s := p.Small; s.RepackingCost > 0 {
		facts = append(facts, fmt.Sprintf("If deletes are scattered over objects of all ages, packing them again adds %s a year, and it takes %s.",
			units.Dollars(s.RepackingCost), units.Plural(s.GatewaysIfScattered, "gateway")))
	}
	facts = append(facts, fmt.Sprintf("A full node's index takes %s, which needs a node_memory of %s.",
		units.Bytes(p.NodeMemory.IndexBytes), units.Bytes(p.NodeMemory.LeastBytes)))
	printList(w, "With "+p.Name, facts)
	if l := f.Ledgers; l != nil {
		printList(w, "The catalog", []string{
			fmt.Sprintf("%s objects take %s of the %s on each of the %d ledgers' SSDs.", units.Count(l.Objects), units.Bytes(l.Bytes), units.Bytes(l.Capacity), l.Count),
			fmt.Sprintf("Each uses up to %s of memory, however many there are.", units.Bytes(l.Memory)),
			fmt.Sprintf("With this capacity they hold about %s at most. It can be raised later.", units.Count(l.MostObjects)),
		})
	}
	printList(w, "Warnings", f.Warnings)
}

func printList(w io.Writer, title string, items []string) {
	if len(items) > 0 {
		fmt.Fprintln(w, "\n"+title)
	}
	for _, item := range items {
		paragraph(w, "  - ", item)
	}
}

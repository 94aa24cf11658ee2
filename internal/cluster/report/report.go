// Package report defines what a cluster says about itself. The JSON names are a public interface:
// fields may be added, but never renamed or removed.
package report

import (
	"math"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/health"
)

// Status is the whole cluster at one moment.
type Status struct {
	// Healthy means that every acknowledged stripe has all its fragments on nodes that answer,
	// and that no problem is an Error.
	Healthy           bool          `json:"healthy"`
	Problems          []Problem     `json:"problems"`
	Topology          uint64        `json:"topology"` // the latest version that a process runs
	Profile           string        `json:"profile"`
	ToleratedFailures int           `json:"tolerated_failures"`
	StripesByMissing  map[int]int64 `json:"stripes_by_missing"`
	StripesByMargin   map[int]int64 `json:"stripes_by_margin"`
	LostStripes       int64         `json:"lost_stripes"`        // that repair has too few fragments of
	StoredBytes       int64         `json:"stored_bytes"`        // on the nodes, before coding, with garbage and unfinished uploads
	ThreeSiteBytes    int64         `json:"three_site_bytes"`    // of those, stored while a site was out
	CopiedBytes       int64         `json:"copied_bytes"`        // of those, in small objects that are kept as whole copies
	FragmentBytes     int64         `json:"fragment_bytes"`      // what all of them take on the nodes, with every fragment there
	Uncounted         bool          `json:"uncounted,omitempty"` // the stripes and bytes above leave out volumes of which no node has been heard
	WritableVolumes   int           `json:"writable_volumes"`
	WriteSites        int           `json:"write_sites"`              // that a new object goes to, or 0
	WritesRefused     string        `json:"writes_refused,omitempty"` // why, if they are
	Repair            Repair        `json:"repair"`
	Spares            Spares        `json:"spares"`
	Check             Check         `json:"check"`
	Metadata          []Group       `json:"metadata"`
	Sites             []Site        `json:"sites"`
	Links             []Link        `json:"links"`
	Billed            bill.Causes   `json:"billed_bytes,omitempty"` // all that has crossed between sites, as their sockets count it. A silent site has its last known part
	Maintenance       []Window      `json:"maintenance,omitempty"`
	SeenFrom          string        `json:"seen_from"` // the site of the gateway that gave the status, whose own are the figures on writes
	Time              int64         `json:"time_ms"`   // the cluster's, in Unix milliseconds

	Contents *Contents `json:"contents,omitempty"` // nil while the catalog cannot say
	Room     *Room     `json:"room,omitempty"`     // nil unless every site reports

	Jobs     []BackgroundJob `json:"jobs,omitempty"`
	Backlogs []Backlog       `json:"backlogs"`
}

// Window is a node, a rack or a site that is in maintenance.
type Window struct {
	Name        string  `json:"name"`
	Nodes       int     `json:"nodes"`
	Until       int64   `json:"until_ms"`
	SecondsLeft float64 `json:"seconds_left"`
}

// Totals count repair since the cluster began. They survive restarts.
type Totals struct {
	RebuiltBytes          int64 `json:"rebuilt_bytes"`
	CrossSiteBytes        int64 `json:"cross_site_bytes"`
	SameSiteBytes         int64 `json:"same_site_bytes"`
	OptimumCrossSiteBytes int64 `json:"optimum_cross_site_bytes"`
	// PlannedCrossSiteBytes is what the profile's plans cost when every helper that has its fragment answers.
	PlannedCrossSiteBytes int64 `json:"planned_cross_site_bytes"`
	// What Reed-Solomon would have moved for the same losses: whole fragments, and per-site sums.
	ReedSolomonBytes     int64 `json:"reed_solomon_bytes"`
	ReedSolomonSumsBytes int64 `json:"reed_solomon_sums_bytes"`
	DiskBytes            int64 `json:"disk_bytes"` // read by helpers and written by targets
	RebuiltFragments     int64 `json:"rebuilt_fragments"`
	RebuiltLogBytes      int64 `json:"rebuilt_log_bytes"` // the part of RebuiltBytes that is the ledgers' log, and no object
	MovedBytes           int64 `json:"moved_bytes"`       // copied by drains and rebalancing, not rebuilt

	// CrossSiteLogBytes is the part of CrossSiteBytes that was for the ledgers' log alone.
	CrossSiteLogBytes int64 `json:"cross_site_log_bytes" cbor:"cross_site_log_bytes,omitzero"`

	// FromSparesBytes is what repair has taken from spare parities. The optimum and the plans above are those of the code without them.
	FromSparesBytes int64 `json:"from_spares_bytes" cbor:"from_spares_bytes,omitzero"`

	// TakenBytes are the fragments that a site has copied from another, to fill itself or to empty that one. TakenCrossSiteBytes is
	// what that sent between sites. It is not part of CrossSiteBytes.
	TakenBytes          int64 `json:"taken_over_bytes"`
	TakenCrossSiteBytes int64 `json:"taken_over_cross_site_bytes"`

	// OffloadedReads are clients' reads of lost fragments that other sites decoded, to spare the disks of a site under repair.
	// OffloadedBytes is what that added between sites. It is part of CrossSiteBytes.
	OffloadedReads int64 `json:"offloaded_reads"`
	OffloadedBytes int64 `json:"offloaded_cross_site_bytes"`

	// What the bytes between sites cost, each at the price that its link then had. Releases before 0.2.0 kept no costs, so
	// these are for PricedBytes of RebuiltBytes.
	PricedBytes         int64       `json:"priced_rebuilt_bytes"`
	CrossSiteCost       Nanodollars `json:"cross_site_nanodollars"`
	OptimumCost         Nanodollars `json:"optimum_nanodollars"`
	ReedSolomonCost     Nanodollars `json:"reed_solomon_nanodollars"`
	ReedSolomonSumsCost Nanodollars `json:"reed_solomon_sums_nanodollars"`
}

// Nanodollars are whole, so that totals add up and compare exactly.
type Nanodollars int64

// CostOf is what so many bytes cost at a price in dollars a GB, which is nanodollars a byte.
func CostOf(bytes, pricePerGB float64) Nanodollars {
	return Nanodollars(math.Round(bytes * pricePerGB))
}

// Dollars converts.
func (n Nanodollars) Dollars() float64 { return float64(n) / 1e9 }

// Plus gives the sum of two totals.
func (t Totals) Plus(u Totals) Totals { return t.combine(u, 1) }

// Minus gives the difference of two totals.
func (t Totals) Minus(u Totals) Totals { return t.combine(u, -1) }

func (t Totals) combine(u Totals, sign int64) Totals {
	t.RebuiltBytes += sign * u.RebuiltBytes
	t.CrossSiteBytes += sign * u.CrossSiteBytes
	t.CrossSiteLogBytes += sign * u.CrossSiteLogBytes
	t.FromSparesBytes += sign * u.FromSparesBytes
	t.SameSiteBytes += sign * u.SameSiteBytes
	t.OptimumCrossSiteBytes += sign * u.OptimumCrossSiteBytes
	t.PlannedCrossSiteBytes += sign * u.PlannedCrossSiteBytes
	t.ReedSolomonBytes += sign * u.ReedSolomonBytes
	t.ReedSolomonSumsBytes += sign * u.ReedSolomonSumsBytes
	t.DiskBytes += sign * u.DiskBytes
	t.RebuiltFragments += sign * u.RebuiltFragments
	t.TakenBytes += sign * u.TakenBytes
	t.TakenCrossSiteBytes += sign * u.TakenCrossSiteBytes
	t.RebuiltLogBytes += sign * u.RebuiltLogBytes
	t.MovedBytes += sign * u.MovedBytes
	t.OffloadedReads += sign * u.OffloadedReads
	t.OffloadedBytes += sign * u.OffloadedBytes
	t.PricedBytes += sign * u.PricedBytes
	t.CrossSiteCost += Nanodollars(sign) * u.CrossSiteCost
	t.OptimumCost += Nanodollars(sign) * u.OptimumCost
	t.ReedSolomonCost += Nanodollars(sign) * u.ReedSolomonCost
	t.ReedSolomonSumsCost += Nanodollars(sign) * u.ReedSolomonSumsCost
	return t
}

// Repair is the work done and the work left.
type Repair struct {
	Totals
	RemainingBytes int64   `json:"remaining_bytes"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	SecondsLeft    float64 `json:"seconds_left,omitempty"`
	LimitedBy      string  `json:"limited_by,omitempty"`
	Queue          []Job   `json:"queue,omitempty"` // the most urgent few, with the Detail option
	Done           []Job   `json:"done,omitempty"`  // the latest few, with the Detail option

	// SharesToMove are the volumes' shares that have yet to pass to another site, and BytesToMove is what is left of them.
	SharesToMove int   `json:"shares_to_move"`
	BytesToMove  int64 `json:"bytes_to_move"`
}

// Job is one site's repair of one volume. Times are Unix milliseconds.
type Job struct {
	Site     string `json:"site"`
	Volume   uint32 `json:"volume"`
	Missing  int    `json:"missing"` // in all sites
	Margin   int    `json:"margin"`
	Bytes    int64  `json:"bytes"`
	State    string `json:"state"` // running, done, or why it waits
	Started  int64  `json:"started_ms,omitempty"`
	Finished int64  `json:"finished_ms,omitempty"`
}

// Site is one site as its healer sees it.
type Site struct {
	Name       string         `json:"name"`
	Reachable  bool           `json:"reachable"`
	Healer     string         `json:"healer,omitempty"`
	Gateways   int            `json:"gateways"` // that answer
	Running    []Running      `json:"running,omitempty"`
	NodeCount  int            `json:"node_count"`      // in the topology, so it is known even if the site does not report
	Answering  int            `json:"nodes_answering"` // the figures on disks below are of these alone
	States     map[string]int `json:"nodes_by_state"`
	Used       int64          `json:"used_bytes"`
	Capacity   int64          `json:"capacity_bytes"`
	Disks      Disks          `json:"disk_time"`
	Processors float32        `json:"processors"` // the share of the time for which the nodes' are busy, on average
	Refusing   float32        `json:"refusing"`   // the share of S3 requests that its most loaded gateway has no room for
	Detour     *Detour        `json:"detour,omitempty"`
	Requests   Requests       `json:"requests"`
	Scrub      Scrub          `json:"scrub"`
	Volumes    int            `json:"volumes"` // in which it has a share, or is getting one
	Draining   bool           `json:"draining,omitempty"`
	// WritesRefused is why none of its gateways can place a write, if so.
	WritesRefused string `json:"writes_refused,omitempty"`
	// What an operator has set. The limit is in bytes rebuilt or moved a second.
	RepairPaused bool    `json:"repair_paused,omitempty"`
	RepairLimit  int64   `json:"repair_limit,omitempty"`
	Maintenance  float64 `json:"maintenance_share,omitempty"` // of its nodes
	// Room is the bytes on its disks that clients may still fill, whether or not it loses a rack. RoomSeconds is how
	// long that lasts at the rate of the last hour or two, if the site grows.
	Room        int64   `json:"room_bytes"`
	RoomSeconds float64 `json:"room_seconds,omitempty"`
	// LastDeath is when a node of this site last came to count as dead, in Unix milliseconds.
	LastDeath int64 `json:"last_death_ms,omitempty"`
	// HealedAt is when the site's repair queue last became empty, in Unix milliseconds.
	HealedAt int64  `json:"healed_ms,omitempty"`
	Nodes    []Node `json:"nodes,omitempty"` // with the Detail option
	// ClockSkew is how far ahead the worst clock of the leading healer and the gateways is, in milliseconds.
	ClockSkew    int64        `json:"clock_skew_ms"`
	Unreferenced Unreferenced `json:"unreferenced"`
	Audit        Audit        `json:"audit"`
	Log          Log          `json:"log"`
	Spares       SiteSpares   `json:"spares,omitzero"`
}

// Log is the stripes in which a site keeps the ledgers' log and checkpoints. They count as no client's data.
type Log struct {
	Stripes int64 `json:"stripes"`
	Bytes   int64 `json:"bytes"`
}

// Requests counts the S3 requests that gateways have answered since they started. Each is of one kind.
type Requests struct {
	Reads    int64 `json:"reads"`
	Writes   int64 `json:"writes"`   // and deletes
	Rejected int64 `json:"rejected"` // for the client's own fault, such as a wrong key or an absent object
	Failed   int64 `json:"failed"`   // by the archive, also for overload
}

// Plus gives the sum of two counts.
func (r Requests) Plus(q Requests) Requests {
	return Requests{r.Reads + q.Reads, r.Writes + q.Writes, r.Rejected + q.Rejected, r.Failed + q.Failed}
}

// Scrub is how far nodes have come in reading all their fragments, to find rot. Each makes passes of its own.
type Scrub struct {
	Done int64 `json:"done_bytes"` // in the passes under way, counting whole slots
	Of   int64 `json:"of_bytes"`
	Read int64 `json:"read_bytes"` // since the nodes started
}

// Plus gives the sum for more nodes.
func (s Scrub) Plus(t Scrub) Scrub { return Scrub{s.Done + t.Done, s.Of + t.Of, s.Read + t.Read} }

// Detour is the way over the links round a slow disk that holds repair up.
type Detour struct {
	Node    string  `json:"node"`
	Seconds float64 `json:"seconds_saved"`
	Dollars float64 `json:"dollars"`
	Taken   bool    `json:"taken"`
}

// Unreferenced is what a site keeps for the grace period although nothing refers to it.
type Unreferenced struct {
	Stripes int64 `json:"stripes"` // with those in the slots
	Slots   int   `json:"slots"`
	Bytes   int64 `json:"bytes"`           // on the site's disks
	Stopped bool  `json:"erasing_stopped"` // because there is an unusual amount

	// WriteOnce counts the stripes of write-once buckets that the metadata has given up. They are not among the above.
	WriteOnce int `json:"write_once_stripes"`
}

// Audit is how far a site has come in comparing its disks with the catalog, the oldest stripes first.
type Audit struct {
	Passes  uint64 `json:"passes"`
	Stripes int64  `json:"stripes"` // so far in this pass
}

// Node is one storage node.
type Node struct {
	Name      string `json:"name"`
	Rack      string `json:"rack"`
	State     string `json:"state"` // for display: it is one word, and may hide any of the facts below
	Slots     int    `json:"slots"`
	Used      int64  `json:"used_bytes"`
	Capacity  int64  `json:"capacity_bytes"`
	DiskBytes int64  `json:"repair_disk_bytes"` // since the node started
	Drive     Drive  `json:"drive,omitzero" cbor:",omitzero"`

	health.Node
}

// Drive is the disk under a node's folder, as it was when the node started.
type Drive struct {
	Device string `json:"device"`
	Serial string `json:"serial"` // empty if the machine does not tell
}

func (d Drive) String() string {
	if d.Serial == "" {
		return d.Device
	}
	return d.Device + ", serial " + d.Serial
}

// Answers says that the node answers when it is called. The zero value stands for one that nobody reports on, and does not.
func (n Node) Answers() bool { return n.Name != "" && !n.Absent }

// Package topology describes a cluster: its sites, racks, processes, links and prices.
//
// A Cluster is immutable once parsed. Sites are numbered in the order of the cluster file. That list only grows at its
// end, and keeps the sites that have retired. A node's id follows from its name, so adding nodes renumbers nothing.
//
// The cluster file is YAML, and deploy/cluster.yaml shows every setting. Names and addresses
// may hold ranges, as in node{001..300}; the ranges of one entry advance together. Every error
// names its line and what to do about it.
//
// No process reads that file. It runs an Edition of it, and Compare says how each setting takes effect.
package topology

import (
	"context"
	"hash/crc32"
	"net"
	"time"
)

// SiteID is a site's index in the cluster file.
type SiteID uint8

// NodeID names a storage node in stored and sent records. Zero means no node.
type NodeID uint32

// NodeIDOf gives the id of the node with this name.
func NodeIDOf(name string) NodeID { return NodeID(crc32.ChecksumIEEE([]byte(name))) }

// Role is what a process does, and so what its certificate opens.
type Role string

// The roles. Admin is an operator's command, and Console may only look. Neither is listed in the cluster file.
const (
	Node    Role = "node"
	Gateway Role = "gateway"
	Healer  Role = "healer"
	Meta    Role = "meta"
	Ledger  Role = "ledger"
	Admin   Role = "admin"
	Console Role = "console"
)

// Cluster is a parsed and checked cluster file.
type Cluster struct {
	Name   string
	Region string // the S3 region
	// Domains (`domains`) lets clients use a load balancer's name, and put the bucket in the host, as the JavaScript SDK does. It is
	// empty by default because the names are the operator's, and a guess can misread a request. Set it before clients use any name but
	// a gateway's own. See journal/virtual-hosts.md.
	Domains []string // the names by which S3 clients reach the gateways; BUCKET.DOMAIN is a virtual host
	// Webhooks (`webhooks`) are where buckets may send their events. There are none at first. See journal/events.md.
	Webhooks []Webhook
	Profile  string // the code for new writes
	PerSite  int    // the code's m: fragments in each site, before local parities
	// Word (`fragments_per_word` of 5 or 2) lets a range of a lost site read 15 or 6 disks and not 30, so that the whole peak fits with a
	// site out. It is off because stripes then survive any 8 or 6 lost nodes, and not any 10. Set it if reads must not suffer while a
	// site is away: `regrow plan` shows what fits. See journal/words.md.
	Word int // of those, coded together across sites; zero is all
	// Extra (`local_parities` above 2) makes bursts of failures cheaper. With 10+3, 40 nodes at random sent 0.212 bytes between sites
	// for each byte rebuilt, against 0.515 (one run each). It is off because that takes 8% more storage, which Tidewater would earn
	// back only at 18 bursts a year. Raise it if `regrow plan` recommends that for your losses. See journal/wider-shapes.md.
	Extra int // local parities beyond two
	// Placement (`placement`) is how stripes lie on racks. A site that cannot keep them in pairs spreads them. See journal/pairs.md.
	Placement Placement
	// Spares (`spares`) is how many spare parities each site adds to its share of a volume, in room that is otherwise empty.
	// See journal/spares-keeping.md.
	Spares int

	Sites   []*Site
	Groups  []*Group // etcd: the cluster map first, then the catalog's groups
	Ledgers Ledgers
	Links   [][]Link // by sending site, then receiving site; the diagonal prices traffic inside a site
	Timing  Timing
	// Steps (`steps`) gains nothing in production, so it is off. It is for tests: see lab.Options.TinySteps.
	Steps Steps

	Workload Workload

	RepairShare float64 // of each link, until an operator sets a budget
	// HourWorth (`hour_worth`) lets repair read from other sites in place of a weak disk. In a site of 14 nodes that took a quarter
	// off a heal, for 0.16 bytes between sites for each byte rebuilt (modelled, one pair of runs). At full size the projection gains
	// nothing. It is zero because those bytes cost money and are outside promise 5. Set it if `regrow status` shows a trade that is
	// worth it to you. See journal/weak-disk.md.
	HourWorth  float64 // the dollars that repair may spend on the links to end an hour sooner
	CopiesUpTo int64   // the size of the largest object that is kept as whole copies; zero codes them all
	PackUpTo   int64   // the size of the largest that shares a stripe with others; zero gives each its own
	// CacheBytes (`cache`) keeps popular ranges from crossing a link again. With a tenth of the data cached and Zipf 1.1, a byte read
	// cost 0.178 to 0.359 between sites, by the number of objects, against 0.81 with none (single runs). It is zero without the
	// setting because it takes memory on top of GatewayMemory; the file that `regrow init` writes has 32GiB. Set it if the same data
	// is read often. See journal/cache.md.
	CacheBytes    int64 // each gateway's part of its site's cache of data from other sites
	GatewayMemory int64 // what each gateway may use beside its cache
	AccessLog     int64 // the disk space for each gateway's logs of requests and commands
	NodeMemory    int64 // what each node may use, its index included
	Quota         int64 // bytes that the database of each etcd member may take
	ScrubRate     int64 // bytes a second that each node reads to find rot

	// DiskCacheBytes (`disk_cache`) is each gateway's cache on an SSD, under that in memory. With a tenth of the data cached and Zipf 1.1,
	// it takes four fifths off the bytes that reads send between sites. It is zero without the setting because it needs an SSD
	// with that much room. Set it if more is read often than fits in memory. See journal/disk-cache.md.
	DiskCacheBytes int64
	DiskCacheDir   string // in which each gateway has a folder; if empty, it uses its own

	Edition Edition // that it was parsed from, if any
	Network Network // not in the file; nil is TCP
	Meter   Meter   // nor this; nil counts nothing

	// Dialed, which is optional and not in the file either, wraps each connection to another process, so that a lab can slow it.
	Dialed func(_ net.Conn, addr string) net.Conn `json:"-"`

	byName map[string]*Process
	byID   map[NodeID]*Process
}

// Steps are the most that repair and the disks take on at a time, as of a process's start. Zero is the usual size, which is
// also the largest. Tiny ones bring out, in a small cluster, what happens only in a large one otherwise.
type Steps struct {
	Page  int // stripes in a listing
	Batch int // stripes in a batch
	Slice int // bytes in one call to a disk
}

// Network connects one process to the others, in place of TCP. Simulated clusters give each process its own.
type Network interface {
	Dial(ctx context.Context, from SiteID, addr string) (net.Conn, error)
}

// The default is what 16 gateways need for 5 GB/s of writes, when a stripe takes seconds to store.
const (
	DefaultGatewayMemory = 16 << 30
	DefaultAccessLog     = 8 << 30
	leastAccessLog       = 100e6
	leastGatewayMemory   = 2 << 30
)

// A copy travels and is stored in one piece, among other clients' copies.
const (
	DefaultCopiesUpTo = 1_000_000
	LastingCopiesUpTo = 128 << 10 // in its place, where nothing is packed
	mostCopiesUpTo    = 1 << 20
)

// DefaultPackUpTo is also the most: packing sends an object between sites twice more, and larger ones gain little by it.
const DefaultPackUpTo = 8 << 20

// Site is one data centre.
type Site struct {
	ID    SiteID
	Name  string
	State SiteState
	// Proxy (`proxy`) lets a site join that cannot reach the others directly. Most can, so it is off. The lab meters its links this
	// way. See journal/lab-links.md.
	Proxy    string // if set, the HTTP CONNECT proxy by which this site reaches the others
	Nodes    []*Process
	Gateways []*Process
	Healers  []*Process
}

// Process is one running program with its own certificate.
type Process struct {
	Name string
	Role Role
	Site SiteID
	Addr string // host:port of its mutual-TLS port; for Meta, etcd's client port

	ID       NodeID // Node only
	Rack     string // Node only: its power domain
	Capacity int64  // Node only: bytes
	// DiskRate (`disk_rate`) leaves some of a disk to other users, and is off because it slows clients and repair. Set it for a shared
	// disk, or to make a heal last in a trial, as in journal/real-machines.md.
	DiskRate int64 // Node only: bytes a second, or 0 for no cap

	S3Addr      string // Gateway only
	PeerAddr    string // Meta only: etcd's peer port
	CatalogAddr string // Ledger only: where it serves the catalog
	// MetricsAddr (`metrics`) serves the process's figures to Prometheus. It is off because that port asks for no credentials. Set it
	// where a firewall admits only Prometheus. See journal/console.md and docs/install.md.
	MetricsAddr string // optional
}

// Group is one etcd cluster: embedded Members, or the user's own Endpoints.
type Group struct {
	Name    string
	Members []*Process
	// Endpoints (`endpoints`) saves running the members. It is off because your own etcd enforces none of the rules for healers, and
	// reads under load take longer. Set it if you must use an etcd that you already run. See journal/etcd-latency.md.
	Endpoints []string
}

// Link is one direction between two sites.
type Link struct {
	Rate       int64   // bytes a second, or 0 for no cap
	PricePerGB float64 // dollars
}

// HighestPrice is that of the dearest link, in dollars a GB.
func (c *Cluster) HighestPrice() (price float64) {
	for _, row := range c.Links {
		for _, l := range row {
			price = max(price, l.PricePerGB)
		}
	}
	return price
}

// Timing holds the waits that differ between a lab and production.
type Timing struct {
	DeadAfter    time.Duration // silence after which a node's slots are rebuilt elsewhere
	ReclaimAfter time.Duration // how long a replaced version stays readable, for reads under way
	PackAfter    time.Duration // how long a stripe of small objects is left alone, since they may soon be deleted
	AbandonAfter time.Duration // age at which an uncommitted write counts as abandoned
	Grace        time.Duration // how long data that nothing refers to is kept before it is erased
	AuditEvery   time.Duration // how often each volume's lists are compared with the catalog
	// LifecycleDay lets a lab try in seconds rules that take days. Anywhere else it must stay a WholeDay, since a shorter one
	// removes objects early. See journal/lifecycle.md.
	LifecycleDay time.Duration
}

// WholeDay is the usual Timing.LifecycleDay.
const WholeDay = 24 * time.Hour

// Node finds a storage node by id, or returns nil.
func (c *Cluster) Node(id NodeID) *Process { return c.byID[id] }

// NodeName is empty for a node that is not in the cluster file.
func (c *Cluster) NodeName(id NodeID) string {
	if n := c.Node(id); n != nil {
		return n.Name
	}
	return ""
}

// Process finds a process of any role by name, or returns nil.
func (c *Cluster) Process(name string) *Process { return c.byName[name] }

// Site finds a site by name, or returns nil.
func (c *Cluster) Site(name string) *Site {
	for _, s := range c.Sites {
		if s.Name == name {
			return s
		}
	}
	return nil
}

// Processes lists every process: each site's nodes, gateways and healers, then the etcd members and the ledgers.
func (c *Cluster) Processes() []*Process {
	var all []*Process
	for _, s := range c.Sites {
		all = append(append(append(all, s.Nodes...), s.Gateways...), s.Healers...)
	}
	for _, g := range c.Groups {
		all = append(all, g.Members...)
	}
	return append(all, c.Ledgers.Members...)
}

// Index makes Node and Process work on a Cluster that was put together in code, and returns it.
func (c *Cluster) Index() *Cluster {
	c.byName, c.byID = map[string]*Process{}, map[NodeID]*Process{}
	for _, p := range c.Processes() {
		c.byName[p.Name] = p
		if p.Role == Node {
			c.byID[p.ID] = p
		}
	}
	return c
}

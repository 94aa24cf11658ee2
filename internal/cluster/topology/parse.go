package topology

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"sort"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
)

// Format is that of the cluster files which this program reads.
const Format = 1

const (
	maxProcesses = 20_000
	maxGroups    = 256

	leastCapacity = 64 << 10 // what an empty store takes
)

var (
	// A name goes into certificates as a host name, and into paths.
	nameSyntax = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)
	hostSyntax = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?$`)
	// No host name ends in a number, so one that does is meant for an IP address.
	endsInNumber = regexp.MustCompile(`(^|\.)\d+$`)
	libraryPlace = regexp.MustCompile(`^yaml: (line \d+: )?`)
	regionSyntax = regexp.MustCompile(`^[\w.-]+$`)
)

// Load reads and checks a cluster file.
func Load(path string) (*Cluster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster file: %w", err)
	}
	return Parse(path, data)
}

// Parse checks the text of a cluster file that a person has written. The path only appears in errors.
func Parse(path string, data []byte) (*Cluster, error) {
	if err := checkOneDocument(path, data); err != nil {
		return nil, err
	}
	return parse(&document{path: path}, data)
}

// checkOneDocument refuses settings after a ---, where YAML begins a document that nothing would read.
func checkOneDocument(path string, data []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	for first := true; ; first = false {
		var root yaml.Node
		switch err := decoder.Decode(&root); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return syntaxError(path, data, err)
		case !first && root.Content[0].ShortTag() != "!!null":
			return fmt.Errorf("%s:%d: the --- begins a second YAML document, and a cluster file is one; remove that line", path, root.Line)
		}
	}
}

// syntaxError names the line at which the file stops making sense: the first with which its beginning gives the same error.
// The library names the line on which the enclosing block begins, which may be a hundred lines earlier.
func syntaxError(path string, data []byte, err error) error {
	const advice = "check the indentation there and on the line before, use no tabs or non-breaking spaces, and quote values that have braces"
	lines := bytes.SplitAfter(data, []byte("\n"))
	bad := sort.Search(len(lines), func(i int) bool {
		decoder := yaml.NewDecoder(bytes.NewReader(bytes.Join(lines[:i+1], nil)))
		var got error
		for got == nil {
			got = decoder.Decode(new(yaml.Node))
		}
		return got.Error() == err.Error()
	})
	return fmt.Errorf("%s:%d: %s; %s", path, bad+1, libraryPlace.ReplaceAllString(err.Error(), ""), advice)
}

// Doubts warns of what a cluster file probably does not mean, although Parse takes it.
func Doubts(path string, data []byte) []string {
	doc := &document{path: path}
	_, _ = parse(doc, data) // Parse reports the errors
	return doc.doubts
}

func parse(doc *document, data []byte) (*Cluster, error) {
	var root yaml.Node
	if err := yaml.Unmarshal(data, &root); err != nil {
		return nil, syntaxError(doc.path, data, err)
	}
	if len(root.Content) == 0 {
		return nil, fmt.Errorf("%s:1: the file is empty; remove it, and `regrow init` writes one to start from", doc.path)
	}
	p := parser{names: map[string]int{}, addrs: map[string]string{}, ids: map[NodeID]string{}}
	p.file(value{doc: doc}.child("the file", root.Content[0]))
	if doc.failed() {
		return nil, doc.err()
	}
	return p.cluster.Index(), nil
}

// AddsKeys says that one cluster file's text has a key that another's has nowhere.
func AddsKeys(was, is string) bool {
	had := keysIn(was)
	for key := range keysIn(is) {
		if !had[key] {
			return true
		}
	}
	return false
}

func keysIn(text string) map[string]bool {
	var root yaml.Node
	_ = yaml.Unmarshal([]byte(text), &root) // what Parse refuses has none
	keys := make(map[string]bool)
	for todo := []*yaml.Node{&root}; len(todo) > 0; todo = append(todo[1:], todo[0].Content...) {
		for i := 0; todo[0].Kind == yaml.MappingNode && i < len(todo[0].Content); i += 2 {
			keys[todo[0].Content[i].Value] = true
		}
	}
	return keys
}

type parser struct {
	cluster Cluster
	names   map[string]int    // the line of each process
	addrs   map[string]string // the process that listens on each
	ids     map[NodeID]string
}

func (p *parser) file(v value) {
	v = v.only("version", "name", "region", "domains", "profile", "fragments_per_site", "local_parities", "fragments_per_word",
		"repair_share", "cache", "disk_cache", "disk_cache_dir", "scrub_rate",
		"copies_up_to", "gateway_memory", "node_memory", "hour_worth", "timing", "steps", "links", "sites", "etcd", "workload", "backups",
		"pack_up_to", "placement", "spares", "access_log", "ledgers", "webhooks")
	if !v.need("version", "1").isFormat() {
		return
	}
	c := &p.cluster
	c.Name = v.need("name", "archive").name()
	c.Region = v.get("region").text("us-east-1")
	if !regionSyntax.MatchString(c.Region) {
		v.get("region").slipf("clients cannot sign for the region %q; use letters, digits and hyphens, such as us-east-1", c.Region)
	}
	c.Profile = v.get("profile").text("local")
	c.PerSite = v.get("fragments_per_site").integer(10, 1, 64)
	c.Extra = v.get("local_parities").integer(code.UsualParities, 0, 64) - code.UsualParities
	c.SetFragmentsPerWord(v.get("fragments_per_word").integer(c.PerSite, 1, 64))
	if err := c.Placement.UnmarshalText([]byte(v.get("placement").text(Auto.String()))); err != nil {
		v.get("placement").errorf("%v", err)
	}
	packed := v.get("pack_up_to")
	c.PackUpTo = packed.size(DefaultPackUpTo)
	if c.PackUpTo > DefaultPackUpTo {
		packed.errorf("pack_up_to is %s; use 8MiB or less, since larger objects gain little by sharing a stripe", packed.text(""))
	}
	small := v.get("copies_up_to")
	c.CopiesUpTo = small.size(min(DefaultCopiesUpTo, max(c.PackUpTo, LastingCopiesUpTo)))
	if c.CopiesUpTo > mostCopiesUpTo {
		small.errorf("copies_up_to is %s; use 1MiB or less, since each such object is stored 12 times or more", small.text(""))
	}
	c.CacheBytes = v.get("cache").size(0)
	p.diskCache(v.get("disk_cache"), v.get("disk_cache_dir"))
	memory := v.get("gateway_memory")
	c.GatewayMemory = memory.size(DefaultGatewayMemory)
	if c.GatewayMemory < leastGatewayMemory {
		memory.errorf("gateway_memory is %s; use 2GiB or more, which is taken only as it is needed", memory.text(""))
	}
	memory = v.get("node_memory")
	c.NodeMemory = memory.size(DefaultNodeMemory)
	if c.NodeMemory < LeastNodeMemory {
		memory.errorf("node_memory is %s; use 512MB or more, and 3GB for a large disk that seeks", memory.text(""))
	}
	space := v.get("access_log")
	c.AccessLog = space.size(DefaultAccessLog)
	if c.AccessLog < leastAccessLog {
		space.errorf("access_log is %s; use 100MB or more", space.text(""))
	}
	share := v.get("repair_share")
	c.RepairShare = share.number(0.5)
	if c.RepairShare == 0 || c.RepairShare > 1 {
		share.errorf("repair_share is %v; use a fraction of a link above 0 and up to 1, such as 0.5", c.RepairShare)
	}
	c.HourWorth = v.get("hour_worth").number(0)
	t := v.get("timing").only("dead_after", "reclaim_after", "abandon_after", "grace_period", "audit_every", "pack_after", "lifecycle_day")
	c.Timing = Timing{
		DeadAfter:    t.get("dead_after").duration(15 * time.Minute),
		ReclaimAfter: t.get("reclaim_after").duration(15 * time.Minute),
		PackAfter:    t.get("pack_after").duration(time.Hour),
		AbandonAfter: t.get("abandon_after").duration(6 * time.Hour),
		Grace:        t.get("grace_period").duration(7 * 24 * time.Hour),
		AuditEvery:   t.get("audit_every").duration(24 * time.Hour),
		LifecycleDay: t.get("lifecycle_day").duration(WholeDay),
	}
	steps := v.get("steps").only("page", "batch", "slice")
	c.Steps = Steps{steps.get("page").integer(0, 0, 4096), steps.get("batch").integer(0, 0, 4096), steps.get("slice").integer(0, 0, 4<<20)}
	v.get("backups").only("every", "keep", "dir") // the schedule of 0.1, whose files must still open
	c.Workload = workload(v.get("workload"))

	sites := v.get("sites").list()
	if !p.sites(v.get("sites"), sites) {
		return
	}
	c.ScrubRate = v.get("scrub_rate").speed(c.usualScrubRate())
	p.domains(v.get("domains"))
	p.webhooks(v.get("webhooks"))
	p.links(v.get("links"))
	p.ledgers(v.get("ledgers"), v.get("etcd"))
	p.etcd(v.need("etcd", "{map: ..., catalog: [...]}"))
	if !v.doc.failed() {
		p.checkProfile(v.get("profile"), sites)
	}
	if err := c.CheckPlacement(); err != nil && !v.doc.failed() {
		v.get("placement").errorf("%v", err)
	}
	c.Spares = v.get("spares").integer(c.UsualSpares(), 0, MostSpares)
	if err := c.CheckSpares(); err != nil && !v.doc.failed() {
		v.get("spares").errorf("%v", err)
	}
}

// isFormat checks the file's version.
func (v value) isFormat() bool {
	version, ok := numbers.read(v)
	switch {
	case !ok:
	case version > Format:
		v.doc.problems = nil // another version has other settings
		v.errorf("version is %q, and this regrow reads cluster files of version %d; write that, or upgrade regrow", v.text(""), Format)
	case version < Format:
		v.errorf("version is %q; it is that of the file's format and not of regrow, so write %d", v.text(""), Format)
	}
	return version == Format
}

// usualScrubRate gets through the largest disk in twelve days, which leaves two for the heals that come first.
func (c *Cluster) usualScrubRate() int64 {
	rate := int64(1e6)
	for _, p := range c.Processes() {
		rate = max(rate, p.Capacity/(12*24*3600))
	}
	return rate
}

func (p *parser) site(v value) {
	v = v.only("name", "state", "proxy", "racks", "gateways", "healers")
	name := v.need("name", "east")
	s := &Site{ID: SiteID(len(p.cluster.Sites)), Name: name.name(), State: v.get("state").siteState()}
	if other := p.cluster.Site(s.Name); other != nil && other.State == Retired {
		name.errorf("a retired site has the name %q, and keeps it; choose another", s.Name)
	} else if other != nil {
		name.errorf("there are two sites named %q; rename one", s.Name)
	}
	p.cluster.Sites = append(p.cluster.Sites, s)
	if proxy := v.get("proxy"); proxy.present() {
		s.Proxy = proxy.checkAddr(proxy.text(""))
	}
	if s.State == Retired { // whatever its entry still lists
		return
	}
	racks := map[string]bool{}
	for _, r := range v.get("racks").list() {
		r = r.only("name", "nodes")
		rack := r.need("name", "rack1").name()
		if racks[rack] {
			r.errorf("site %s has two racks named %q; rename one, or list their nodes together", s.Name, rack)
		}
		racks[rack] = true
		for _, e := range r.need("nodes", "[{name: ..., addr: ..., capacity: ...}]").list() {
			s.Nodes = append(s.Nodes, p.nodes(e, s.ID, rack)...)
		}
	}
	for _, e := range v.get("gateways").list() {
		s.Gateways = append(s.Gateways, p.processes(e.only("name", "addr", "s3", "metrics"), Gateway, s.ID)...)
	}
	for _, e := range v.get("healers").list() {
		s.Healers = append(s.Healers, p.processes(e.only("name", "addr", "metrics"), Healer, s.ID)...)
	}
}

func (p *parser) nodes(v value, site SiteID, rack string) []*Process {
	v = v.only("name", "addr", "capacity", "disk_rate", "metrics")
	size := v.need("capacity", "15TB")
	capacity, rate := size.size(leastCapacity), v.get("disk_rate").speed(0)
	if capacity == 0 {
		size.errorf("capacity is 0; give the bytes that each of these nodes may use, such as 15TB")
	} else if capacity < leastCapacity {
		size.slipf("capacity is %s, which holds nothing; give the bytes that each of these nodes may use, such as 15TB", size.text(""))
	}
	nodes := p.processes(v, Node, site)
	for _, n := range nodes {
		n.ID, n.Rack, n.Capacity, n.DiskRate = NodeIDOf(n.Name), rack, capacity, rate
		if other, taken := p.ids[n.ID]; taken && other != n.Name {
			v.errorf("the names %s and %s give the same node id; rename whichever node is new", other, n.Name)
		} else if n.ID == 0 && n.Name != "" {
			v.errorf("the name %s gives node id 0, which is reserved; rename the node", n.Name)
		}
		p.ids[n.ID] = n.Name
	}
	return nodes
}

// processes reads one entry, which stands for several processes if it has ranges.
func (p *parser) processes(v value, role Role, site SiteID) []*Process {
	name, addr := v.need("name", "east-1").pattern(), v.need("addr", "10.1.0.1:7400").pattern()
	metrics := v.get("metrics").pattern()
	var s3, peer, catalog pattern
	switch role {
	case Gateway:
		s3 = v.need("s3", "10.1.0.1:9000").pattern()
	case Meta:
		peer = v.need("peer", "10.1.0.1:2380").pattern()
	case Ledger:
		catalog = v.need("catalog", "10.1.0.1:7401").pattern()
	}
	if s := p.cluster.Sites[site]; s.State == Retired && !v.doc.failed() {
		v.errorf("%s is in site %s, which is retired; first replace it by a member of a new name in another site, and apply that", name.at(0), s.Name)
	}
	n := together(name, addr, metrics, s3, peer, catalog)
	if len(p.names)+n > maxProcesses {
		v.errorf("the cluster would have more than %d processes; check the range in %q", maxProcesses, name.text(""))
		return nil
	}
	var all []*Process
	for i, known := 0, len(v.doc.problems); i < n && len(v.doc.problems) == known && known < maxProblems; i++ {
		q := &Process{Name: name.checkName(name.at(i)), Role: role, Site: site}
		if line, taken := p.names[q.Name]; taken {
			name.errorf("%s is already the name of a process on line %d; rename one", q.Name, line)
		} else if q.Name == string(Admin) || q.Name == string(Console) {
			name.errorf("the name %s is kept for operators; choose another", q.Name)
		}
		p.names[q.Name] = name.line
		q.Addr, q.MetricsAddr = p.claim(addr, i, q.Name), p.claim(metrics, i, q.Name)
		q.S3Addr, q.PeerAddr, q.CatalogAddr = p.claim(s3, i, q.Name), p.claim(peer, i, q.Name), p.claim(catalog, i, q.Name)
		all = append(all, q)
	}
	return all
}

// claim gives a process the i-th address of a pattern, if there is one.
func (p *parser) claim(addrs pattern, i int, name string) string {
	if !addrs.present() {
		return ""
	}
	addr := addrs.checkAddr(addrs.at(i))
	if other, taken := p.addrs[addr]; taken && !everyInterface(addr) {
		addrs.errorf("%s cannot listen on %s, because %s (line %d) does; change the host or the port",
			name, addr, other, p.names[other])
	}
	p.addrs[addr] = name
	return addr
}

func (p *parser) links(v value) {
	v = v.only("rate", "price_per_gb", "inside_price_per_gb", "except")
	c := &p.cluster
	usual := readLink(v, Link{PricePerGB: 0.02})
	for from := range c.Sites {
		row := make([]Link, len(c.Sites))
		for to := range row {
			row[to] = usual
		}
		row[from] = Link{PricePerGB: v.get("inside_price_per_gb").number(0)}
		c.Links = append(c.Links, row)
	}
	for _, e := range v.get("except").list() {
		e = e.only("from", "to", "rate", "price_per_gb")
		from, to := p.siteOf(e.need("from", c.Sites[0].Name)), p.siteOf(e.need("to", c.Sites[1].Name))
		if from == to && !v.doc.failed() {
			e.errorf("from and to are the same site; use inside_price_per_gb for traffic inside a site")
		}
		c.Links[from][to] = readLink(e, c.Links[from][to])
	}
}

func readLink(v value, otherwise Link) Link {
	rate := v.get("rate")
	bytes := rate.speed(otherwise.Rate)
	if rate.present() && bytes > 0 && !strings.ContainsAny(rate.text(""), "bB") { // links are quoted in bits
		v.doc.doubts = append(v.doc.doubts, fmt.Sprintf("%s:%d: the rate %s has no unit, so it is taken for bytes: %s, or %s Gbit/s. "+
			"If you mean bits, write %[3]sbit", v.doc.path, rate.line, rate.text(""), units.Rate(bytes), units.Figure(float64(bytes)*8/1e9)))
	}
	return Link{
		Rate:       bytes,
		PricePerGB: v.get("price_per_gb").number(otherwise.PricePerGB),
	}
}

func (p *parser) siteOf(v value) SiteID {
	if s := p.cluster.Site(v.text("")); s != nil {
		return s.ID
	}
	if v.present() {
		v.errorf("there is no site named %q; use a name from sites, such as %s", v.text(""), p.cluster.ActiveSites()[0].Name)
	}
	return 0
}

func (v value) name() string { return v.checkName(v.text("")) }

func (v value) checkName(name string) string {
	if err := CheckName(name); v.present() && err != nil {
		v.errorf("%v", err)
	}
	return name
}

// CheckName refuses what cannot name a site, a rack or a process.
func CheckName(name string) error {
	if !nameSyntax.MatchString(name) {
		return fmt.Errorf("%q cannot be a name; use up to 63 small letters, digits and hyphens, starting with a letter", name)
	}
	return nil
}

func (v value) checkAddr(addr string) string {
	host, port, err := net.SplitHostPort(addr)
	number, _ := strconv.ParseUint(port, 10, 16)
	ip := net.ParseIP(host)
	switch {
	case err != nil || number == 0 || strconv.FormatUint(number, 10) != port || ip == nil && !hostSyntax.MatchString(host):
		v.errorf("%q is not an address; write host:port, such as 10.1.0.1:7400", addr)
	case ip == nil && endsInNumber.MatchString(host):
		v.slipf("%s is not an IP address, which has four numbers from 0 to 255 with no leading zeros", host)
	case strings.Contains(host, ".."):
		v.slipf("the host %s has two dots in a row; a range needs braces, as in {1..40}", host)
	case everyInterface(addr) && v.key != "s3" && v.key != "metrics":
		v.errorf("other processes cannot dial %s; use the address by which they reach this machine", addr)
	}
	return addr
}

// everyInterface reports whether addr is like 0.0.0.0:9000, which processes on different machines can share.
func everyInterface(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return net.ParseIP(host).IsUnspecified()
}

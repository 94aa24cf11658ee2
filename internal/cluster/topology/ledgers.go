package topology

import (
	"errors"
	"hash/crc32"
	"slices"
)

// Ledgers are the processes that each keep the whole catalog. A catalog group is only a range of their keys,
// and the first group's etcd members only put their log in order.
type Ledgers struct {
	Members  []*Process
	Memory   int64 // what each may use
	Capacity int64 // the bytes that each may keep on its SSD
}

// What a ledger may be given.
const (
	DefaultLedgerMemory = 32 << 30
	LeastLedgerMemory   = 256 << 20
	leastLedgerCapacity = 16 << 20
)

// OnLedgersSetting names the Difference between a cluster with ledgers and one without.
const OnLedgersSetting = "catalog on ledgers"

// ErrUnmigrated is the answer to any use of a catalog that is not OnLedgers.
var ErrUnmigrated = errors.New("the catalog is still in etcd, as an earlier release left it; add `ledgers` to the cluster file, and run `regrow migrate`")

// OnLedgers is false for the topology of a release before 0.2.0. Its processes run only so that it can be migrated.
func (c *Cluster) OnLedgers() bool { return len(c.Ledgers.Members) > 0 }

// LogGroup is the etcd group that orders the ledgers' log.
func (c *Cluster) LogGroup() *Group { return c.Groups[1] }

// GroupsInUse are the etcd groups whose members must run. The later ones of a migrated cluster are spare: their rows are on the ledgers.
func (c *Cluster) GroupsInUse() []*Group {
	if !c.OnLedgers() {
		return c.Groups
	}
	return slices.Clip(c.Groups[:min(len(c.Groups), 2)])
}

// SpareGroups are the others. Only `regrow migrate` reads their members.
func (c *Cluster) SpareGroups() []*Group { return c.Groups[len(c.GroupsInUse()):] }

// LedgersGroup is the name under which the ledgers are reported beside the etcd groups.
const LedgersGroup = "ledgers"

// Quorums are the sets of processes that each work only while most of them do: the etcd groups in use, and the ledgers.
func (c *Cluster) Quorums() []*Group {
	if !c.OnLedgers() {
		return c.Groups
	}
	return append(c.GroupsInUse(), &Group{Name: LedgersGroup, Members: c.Ledgers.Members})
}

// LedgerNumber tells a ledger from the others of its site, in their log. It follows from the name, so that adding or
// removing one renumbers nothing.
func LedgerNumber(name string) uint8 { return uint8(crc32.ChecksumIEEE([]byte(name))) }

// CacheBytes is the part of a ledger's memory that holds blocks of its disk. Go's collector needs as much again.
func (l Ledgers) CacheBytes() int64 { return l.Memory / 3 }

// HistoryBytes is the part that holds recent changes. The default has a minute of them at 20,000 commits a second.
func (l Ledgers) HistoryBytes() int64 { return l.Memory / 16 }

// LogBytes is the part of its SSD that keeps the log for ledgers which were away.
func (l Ledgers) LogBytes() int64 { return min(l.Capacity/16, 16<<30) }

func (p *parser) ledgers(v, etcd value) {
	if v = v.only("memory", "capacity", "members"); !v.present() {
		if etcd.present() { // or that is the mistake to name
			etcd.slipf("the file has no `ledgers`, which hold the catalog; add them as docs/settings.md shows. " +
				"If the cluster has run 0.1.0 or 0.1.1, then run `regrow migrate`")
		}
		return
	}
	l := &p.cluster.Ledgers
	memory, capacity := v.get("memory"), v.need("capacity", "4TB")
	if l.Memory = memory.size(DefaultLedgerMemory); l.Memory < LeastLedgerMemory {
		memory.errorf("memory is %s; use 256MiB or more, and 32GiB for billions of objects", memory.text(""))
	}
	if l.Capacity = capacity.size(leastLedgerCapacity); l.Capacity < leastLedgerCapacity {
		capacity.errorf("capacity is %s; give the bytes that each ledger may keep on its SSD, such as 4TB", capacity.text(""))
	}
	for _, e := range v.need("members", "[{name: ..., site: ..., addr: ..., catalog: ...}]").list() {
		e = e.only("name", "site", "addr", "catalog", "metrics")
		for _, q := range p.processes(e, Ledger, p.siteOf(e.need("site", p.cluster.Sites[0].Name))) {
			for _, other := range l.Members {
				if other.Site == q.Site && other.Name != q.Name && LedgerNumber(other.Name) == LedgerNumber(q.Name) {
					e.errorf("the names %s and %s give the same number in the ledgers' log; rename whichever is new", other.Name, q.Name)
				}
			}
			l.Members = append(l.Members, q)
		}
	}
	if v.doc.failed() {
		return
	} else if len(l.Members) == 0 {
		v.errorf("ledgers has no members; list five, with one or two in each site")
	} else if site, n := p.decisiveSite(l.Members); site != nil {
		v.errorf("%d of the %d ledgers are in site %s, and the others could not serve without it; keep fewer than half in any one site",
			n, len(l.Members), site.Name)
	}
}

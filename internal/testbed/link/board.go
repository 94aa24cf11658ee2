package link

import (
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

const boardVersion = 1

// Board holds a lab's byte counters and the faults now in force, in a file that every process concerned maps
// into memory. A change is therefore in force when the call returns, outlives any process, and is open to
// nobody but the file's owner. The file is a boardLayout in the machine's byte order.
type Board struct {
	memory []byte
	shared *boardLayout
}

// firstSites is how many sites a board of 0.1 has room for. Any more come after its end, so that such a file only grows.
const firstSites = 6

type boardLayout struct {
	version  atomic.Int64
	isolated [firstSites]atomic.Bool
	links    [firstSites][firstSites]linkState
	delays   [1 << 16]atomic.Int64 // by port; all of a lab's processes share one host

	moreIsolated [topology.MaxSiteIDs]atomic.Bool
	moreLinks    [topology.MaxSiteIDs][topology.MaxSiteIDs]linkState

	rates [1 << 16]atomic.Int64 // by port
}

func (b *Board) isolated(site topology.SiteID) *atomic.Bool {
	if site < firstSites {
		return &b.shared.isolated[site]
	}
	return &b.shared.moreIsolated[site]
}

func (b *Board) link(from, to topology.SiteID) *linkState {
	if max(from, to) < firstSites {
		return &b.shared.links[from][to]
	}
	return &b.shared.moreLinks[from][to]
}

type linkState struct {
	bytes, metaBytes atomic.Int64
	cut              atomic.Bool
}

// OpenBoard maps the board at path, which starts out with no traffic and no faults if it does not exist.
func OpenBoard(path string) (*Board, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size := int64(unsafe.Sizeof(boardLayout{}))
	info, err := f.Stat()
	if err == nil && info.Size() < size {
		// Without its blocks, the first touch of a page on a full disk would kill the process.
		if err = syscall.Fallocate(int(f.Fd()), 0, 0, size); err == syscall.EOPNOTSUPP {
			err = f.Truncate(size)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("size %s: %w", path, err)
	}
	memory, err := syscall.Mmap(int(f.Fd()), 0, int(size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	b := &Board{memory: memory, shared: (*boardLayout)(unsafe.Pointer(&memory[0]))}
	if !b.shared.version.CompareAndSwap(0, boardVersion) && b.shared.version.Load() != boardVersion {
		b.Close()
		return nil, fmt.Errorf("%s was written by another version of regrow; take the lab down, and remove that file", path)
	}
	return b, nil
}

// Close unmaps the board. One that a Proxy or Slowable has used must stay open for the life of the process.
func (b *Board) Close() error { return syscall.Munmap(b.memory) }

// Carried says how many bytes have crossed a link, and how many of those were etcd's.
func (b *Board) Carried(from, to topology.SiteID) (bytes, metaBytes int64) {
	l := b.link(from, to)
	return l.bytes.Load(), l.metaBytes.Load()
}

func (b *Board) count(from, to topology.SiteID, n int, isMeta bool) {
	l := b.link(from, to)
	l.bytes.Add(int64(n))
	if isMeta {
		l.metaBytes.Add(int64(n))
	}
}

// Isolate cuts a site off from all others.
func (b *Board) Isolate(site topology.SiteID) { b.isolated(site).Store(true) }

// Rejoin undoes Isolate, and every SetCut to or from the site. Other isolated sites stay out of its reach.
func (b *Board) Rejoin(site topology.SiteID) {
	for other := range topology.SiteID(topology.MaxSiteIDs) {
		b.SetCut(site, other, false)
		b.SetCut(other, site, false)
	}
	b.isolated(site).Store(false)
}

// SetCut cuts or mends one direction of one link.
func (b *Board) SetCut(from, to topology.SiteID, cut bool) { b.link(from, to).cut.Store(cut) }

// IsCut reports whether bytes from one site to another are being held back, for either reason.
func (b *Board) IsCut(from, to topology.SiteID) bool {
	return from != to && (b.isolated(from).Load() || b.isolated(to).Load() || b.link(from, to).cut.Load())
}

// SetDelay adds to the round trip of each connection to or from an address of the lab, or ends that if d is 0.
func (b *Board) SetDelay(addr string, d time.Duration) { b.delay(addr).Store(int64(d)) }

// SetRate lets an address of the lab take and give only so many bytes a second, or ends that if rate is 0.
func (b *Board) SetRate(addr string, rate int64) { b.rate(addr).Store(rate) }

func (b *Board) delay(addr string) *atomic.Int64 { return &b.shared.delays[portOf(addr)] }
func (b *Board) rate(addr string) *atomic.Int64  { return &b.shared.rates[portOf(addr)] }

func portOf(addr string) uint16 {
	parsed, _ := netip.ParseAddrPort(route.Local(addr))
	return parsed.Port()
}

// EndFaults mends every link and ends every delay and rate. The counters stay.
func (b *Board) EndFaults() {
	for site := range topology.SiteID(topology.MaxSiteIDs) {
		b.Rejoin(site)
	}
	for port := range b.shared.delays {
		b.shared.delays[port].Store(0)
		b.shared.rates[port].Store(0)
	}
}

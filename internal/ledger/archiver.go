package ledger

import (
	"errors"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

const (
	// A ledger whose own calls have waited for the archive so lately offers to store everyone's entries. The lowest that offers
	// does. So a lone client's write is stored from its own site, and a busy cluster stores each entry once.
	offerLasts = time.Second
	// takeOverAfter is how long a ledger's calls wait for another's segment. It covers a write that goes round a sick node.
	takeOverAfter = 2 * time.Second
	// Entries that nobody waits for are stored after so long, or when they are so many, times one more for each lower ledger.
	idleAfter   = 3 * time.Second
	idleEntries = 1024

	peerSilentAfter = 500 * time.Millisecond
	keptPositions   = 1 << 14
)

var errTwoSites = errors.New("only two sites can store it")

// news is what a ledger tells the others of the archive, with each report.
type news struct {
	Archived  uint64  `cbor:"1,keyasint,omitempty"`
	Hash      [8]byte `cbor:"2,keyasint"` // the start of that entry's
	Offers    bool    `cbor:"3,keyasint,omitempty"`
	Untidy    bool    `cbor:"4,keyasint,omitempty"` // it has failed to tidy, so the next should try
	Shown     uint64  `cbor:"5,keyasint,omitempty"` // unless it is Archived
	ShownHash [8]byte `cbor:"6,keyasint,omitzero"`
	Late      bool    `cbor:"12,keyasint,omitempty"` // it offers, but its own changes are applied later than usual, or soon will be
}

// cursor is how far the log is on the nodes.
type cursor struct {
	stored consensus.Position // the next segment goes on from here
	safe   consensus.Position // no other history can take its place: see package archive
}

// reach says whether the safe entry has moved.
func (c *cursor) reach(to consensus.Position, safe bool) bool {
	if to.Index > c.stored.Index {
		c.stored = to
	}
	if !safe || to.Index <= c.safe.Index {
		return false
	}
	c.safe = to
	return true
}

// archiver knows how much of the log is in the archive, and decides when this ledger stores more. It does no I/O.
type archiver struct {
	self consensus.ID
	work signal
	// checkpointing is optional. A checkpoint takes a quarter of the processors, for hours if the catalog is large.
	checkpointing func() bool

	mu       sync.Mutex
	applied  consensus.Position
	recent   [keptPositions]consensus.Position // by index
	changed  uint64                            // the last entry that an answer may depend on
	found    uint64                            // the entry that was durable at the start
	archived cursor                            // in three sites or more, which acknowledgements wait for
	shown    cursor                            // in two or more, which readers wait for
	landed   uint64                            // the end of the segment that is being confirmed, or zero
	advanced chan struct{}                     // is closed when a safe entry moves
	stalled  time.Time                         // since when archived has been short of changed, and has not moved
	failure  error                             // of the last segment, unless archived has moved since
	twoSites bool                              // had the last segment that this ledger stored
	untidy   bool

	waiting  int // for archived
	readers  int // who wait for shown
	wanted   uint64
	wantedAt time.Time
	commits  health.Latency // of its own changes, until they are applied
	peers    map[consensus.ID]*archiverPeer
}

type archiverPeer struct {
	news
	ahead      news // the first that was beyond what this ledger had applied. The latest may always be
	recovering bool
	heard      time.Time
}

func (p *archiverPeer) works() bool { return !p.recovering && time.Since(p.heard) < peerSilentAfter }

func newArchiver(self consensus.ID, applied, stored consensus.Position) *archiver {
	return &archiver{
		self: self, work: newSignal(), applied: applied, changed: applied.Index, found: stored.Index,
		archived: cursor{stored: stored}, shown: cursor{stored: stored},
		advanced: make(chan struct{}), stalled: time.Now(), peers: make(map[consensus.ID]*archiverPeer),
	}
}

// begin comes before entries are applied, since readers see them from then on.
func (s *archiver) begin(entries []consensus.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		// A new epoch is made safe unasked, since only that tells a ledger which history has won.
		if len(e.Data) > 0 || e.Epoch > s.shown.safe.Epoch {
			if s.changed <= s.archived.safe.Index {
				s.stalled = time.Now()
			}
			s.changed = max(s.changed, e.Index)
		}
	}
}

func (s *archiver) finish(entries []consensus.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		s.applied, s.recent[e.Index%keptPositions] = e.Position, e.Position
	}
	for _, p := range s.peers {
		s.believe(p)
	}
	s.work.raise()
}

// remember takes entries from before the start, so that a peer's word on them can be believed.
func (s *archiver) remember(entries []consensus.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		if e.Index <= s.applied.Index {
			s.recent[e.Index%keptPositions] = e.Position
		}
	}
}

func (s *archiver) hear(from consensus.ID, n news, recovering bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.peers[from]
	if p == nil {
		p = new(archiverPeer)
		s.peers[from] = p
	}
	p.news, p.recovering, p.heard = n, recovering, time.Now()
	s.believe(p)
}

// believe takes a peer's word on the archive, if they have the same history.
func (s *archiver) believe(p *archiverPeer) {
	own := func(index uint64, hash [8]byte) (consensus.Position, bool) {
		at := s.recent[index%keptPositions]
		return at, at.Index == index && [8]byte(at.Hash[:]) == hash
	}
	for _, n := range []news{p.ahead, p.news} {
		if at, same := own(n.Archived, n.Hash); same {
			s.advance(at, true, true)
		}
		if at, same := own(n.Shown, n.ShownHash); same {
			s.advance(at, true, false)
		}
	}
	if p.ahead.Archived <= s.applied.Index {
		p.ahead = p.news
	}
}

// advance notes that the log is durable up to a position.
func (s *archiver) advance(to consensus.Position, safe, threeSites bool) {
	moved := s.shown.reach(to, safe)
	if threeSites && s.archived.reach(to, safe) {
		moved, s.stalled, s.failure = true, time.Now(), nil
	}
	if moved {
		close(s.advanced)
		s.advanced = make(chan struct{})
	}
}

// adds says whether a segment would reach beyond the one that is being confirmed.
func (s *archiver) adds(end consensus.Position) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return end.Index > s.landed
}

// confirms notes that a segment is on the nodes, until it is done.
func (s *archiver) confirms(end consensus.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.landed = end.Index
}

// done takes the outcome of this ledger's segment. The error is errTwoSites if it is durable, but only there.
func (s *archiver) done(segment archive.Segment, err error) {
	after, end := segment.After, segment.End()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.landed = 0
	s.work.raise()
	if errors.Is(err, errEpochEnded) {
		return
	}
	stored := err == nil || errors.Is(err, errTwoSites)
	if stored {
		s.twoSites = err != nil
	}
	if err == nil && after.Index > s.archived.stored.Index { // it goes on from one that only two sites have
		err = errTwoSites
	}
	if s.failure = err; s.archived.safe.Index >= end.Index {
		s.failure = nil
	} else if stored {
		s.advance(end, segment.Secures(), err == nil)
	}
}

func (s *archiver) news() news {
	s.mu.Lock()
	defer s.mu.Unlock()
	archived, shown := s.archived.safe, s.shown.safe
	n := news{Archived: archived.Index, Hash: [8]byte(archived.Hash[:]), Offers: s.offers(), Untidy: s.untidy}
	n.Late = n.Offers && s.late()
	if shown != archived {
		n.Shown, n.ShownHash = shown.Index, [8]byte(shown.Hash[:])
	}
	return n
}

func (s *archiver) offers() bool {
	return s.failure == nil && (s.waiting > 0 || time.Since(s.wantedAt) < offerLasts) && !s.yields()
}

// committed takes in how long one of this ledger's changes took to be applied.
func (s *archiver) committed(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commits.Answered(time.Now(), took)
	s.commits.Judge(time.Now(), 0) // yields holds it against its peers
}

func (s *archiver) late() bool {
	return s.commits.Late(time.Now()) > 0 || s.checkpointing != nil && s.checkpointing()
}

// yields says that this ledger is late, and that one which is not offers to store. Every site's changes would otherwise wait for this one.
func (s *archiver) yields() bool {
	for _, p := range s.peers {
		if p.Offers && !p.Late && p.works() {
			return s.late()
		}
	}
	return false
}

// lower counts the ledgers that come before this one and are at work, and those of them that offer to store.
func (s *archiver) lower() (working, offering int) {
	for id, p := range s.peers {
		if id < s.self && p.works() {
			working++
			if p.Offers {
				offering++
			}
		}
	}
	return working, offering
}

// tidies says that each lower ledger is away, or has failed to tidy.
func (s *archiver) tidies() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, p := range s.peers {
		if id < s.self && p.works() && !p.Untidy {
			return false
		}
	}
	return true
}

func (s *archiver) setUntidy(untidy bool) (was bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was, s.untidy = s.untidy, untidy
	return was
}

// hears counts the ledgers that run, with this one, out of some.
func (s *archiver) hears(some []consensus.ID) (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range some {
		if p := s.peers[id]; id == s.self || p != nil && time.Since(p.heard) < peerSilentAfter {
			n++
		}
	}
	return n
}

// plan is the next segment. It may end sooner.
type plan struct {
	after, through consensus.Position
	durable        uint64          // as in archive.Segment
	claimed        consensus.Epoch // is known to be
	// orTwoSites says that it has changes which no reader may see yet.
	orTwoSites bool
}

// next gives the entries that this ledger is to store now, if there are any. Readers come first. What only two sites have
// is then stored again, once a third takes it.
func (s *archiver) next() (p plan, due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p = plan{after: s.archived.stored, through: s.applied, durable: max(s.found, s.archived.safe.Index), claimed: s.shown.safe.Epoch}
	p.orTwoSites = s.changed > s.shown.safe.Index && s.applied.Index > s.shown.stored.Index
	if p.orTwoSites && s.twoSites {
		p.after = s.shown.stored
	}
	working, offering := s.lower()
	pending, stalled := max(s.changed, s.wanted) > max(s.archived.safe.Index, s.landed), time.Since(s.stalled)
	switch {
	case s.applied.Index <= p.after.Index:
	case s.applied.Index-max(p.after.Index, s.landed) > idleEntries*uint64(1+working):
		due = offering == 0 || stalled > takeOverAfter
	case s.failure != nil: // even if another ledger has stored every change, since this one refuses writes until it succeeds
		due = s.applied.Index > s.landed
	case s.waiting+s.readers > 0 && stalled > takeOverAfter, s.offers() && offering == 0:
		due = pending
	default:
		due = pending && stalled > idleAfter*time.Duration(1+working)
	}
	return p, due
}

// lacksEntry says that all is stored, but that it takes one more segment to make it safe. Only generation zero needs that.
func (s *archiver) lacksEntry() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	lacks := func(c cursor, wanted uint64) bool { return s.applied.Index <= c.stored.Index && wanted > c.safe.Index }
	return lacks(s.archived, max(s.changed, s.wanted)) || lacks(s.shown, s.changed)
}

// read counts a reader that waits for an entry, until leave is called.
func (s *archiver) read() (leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readers++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.readers--
	}
}

// generation is the epoch of the last entry that readers may see.
func (s *archiver) generation() consensus.Epoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown.safe.Epoch
}

// shows says whether readers may see an entry.
func (s *archiver) shows(entry uint64) (safe bool, advanced <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return entry <= s.shown.safe.Index, s.advanced
}

// join counts a call that waits for an entry, or for the last change if that is later. It is over once leave is called.
func (s *archiver) join(index uint64) (wanted uint64, leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if wanted = max(index, s.changed); wanted <= s.archived.safe.Index {
		return wanted, func() {}
	}
	s.waiting, s.wanted = s.waiting+1, max(s.wanted, wanted)
	s.work.raise()
	return wanted, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.waiting, s.wantedAt = s.waiting-1, time.Now()
	}
}

func (s *archiver) progress() (archived consensus.Position, advanced <-chan struct{}, failure error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.archived.safe, s.advanced, s.failure
}

func (s *archiver) refusal() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting >= mostCalls {
		return ErrBusy
	} else if s.failure != nil {
		return ErrNotReady
	}
	return nil
}

package ledger

import (
	"sync"
	"time"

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

// news is what a ledger tells the others of the archive, with each report.
type news struct {
	Archived uint64  `cbor:"1,keyasint,omitempty"`
	Hash     [8]byte `cbor:"2,keyasint"` // the start of that entry's
	Offers   bool    `cbor:"3,keyasint,omitempty"`
	Untidy   bool    `cbor:"4,keyasint,omitempty"` // it has failed to tidy, so the next should try
}

// archiver knows how much of the log is in the archive, and decides when this ledger stores more. It does no I/O.
type archiver struct {
	self consensus.ID
	work signal

	mu       sync.Mutex
	applied  consensus.Position
	recent   [keptPositions]consensus.Position // by index
	changed  uint64                            // the last entry that an answer may depend on
	stored   consensus.Position                // the next segment goes on from here
	landed   uint64                            // the end of the segment that is being confirmed, or zero
	archived consensus.Position                // no fork can lose it: see package archive
	advanced chan struct{}                     // is closed when that moves, or a deposit is safe
	stalled  time.Time                         // since when it has been short of changed, and has not moved
	failure  error                             // of the last segment, unless archived has moved since
	untidy   bool
	deposits deposits

	waiting  int
	wanted   uint64
	wantedAt time.Time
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
		self: self, work: newSignal(), applied: applied, changed: applied.Index, stored: stored, deposits: deposits{foundSought: newSignal()},
		advanced: make(chan struct{}), stalled: time.Now(), peers: make(map[consensus.ID]*archiverPeer),
	}
}

// begin comes before entries are applied, since readers see them from then on.
func (s *archiver) begin(entries []consensus.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		// A new epoch is made safe unasked, since only that tells a ledger which history has won.
		if len(e.Data) > 0 || e.Epoch > s.archived.Epoch {
			if s.changed <= s.archived.Index {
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
	for _, n := range []news{p.ahead, p.news} {
		if own := s.recent[n.Archived%keptPositions]; own.Index == n.Archived && [8]byte(own.Hash[:]) == n.Hash {
			s.advance(own)
		}
	}
	if p.ahead.Archived <= s.applied.Index {
		p.ahead = p.news
	}
}

func (s *archiver) advance(to consensus.Position) {
	if to.Index > s.stored.Index {
		s.stored = to
	}
	if to.Index > s.archived.Index {
		close(s.advanced)
		s.archived, s.advanced, s.stalled, s.failure = to, make(chan struct{}), time.Now(), nil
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

// done takes the outcome of this ledger's segment.
func (s *archiver) done(after, end consensus.Position, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.landed = 0
	s.work.raise()
	if s.failure = err; err != nil && s.archived.Index >= end.Index {
		s.failure = nil
	} else if err == nil && after.Epoch == end.Epoch {
		s.advance(end)
	} else if err == nil && end.Index > s.stored.Index {
		s.stored = end
	}
}

func (s *archiver) news() news {
	s.mu.Lock()
	defer s.mu.Unlock()
	return news{s.archived.Index, [8]byte(s.archived.Hash[:]), s.offers(), s.untidy}
}

func (s *archiver) offers() bool {
	return s.failure == nil && (s.waiting > 0 || time.Since(s.wantedAt) < offerLasts)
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

// next gives the entries that this ledger is to store now, if there are any.
func (s *archiver) next() (after consensus.Position, through uint64, due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	working, offering := s.lower()
	pending, stalled := max(s.changed, s.wanted) > max(s.archived.Index, s.landed), time.Since(s.stalled)
	switch {
	case s.applied.Index <= s.stored.Index:
	case s.applied.Index-max(s.stored.Index, s.landed) > idleEntries*uint64(1+working):
		due = offering == 0 || stalled > takeOverAfter
	case s.waiting > 0 && stalled > takeOverAfter, s.offers() && offering == 0, s.failure != nil:
		due = pending
	default:
		due = pending && stalled > idleAfter*time.Duration(1+working)
	}
	return s.stored, s.applied.Index, due
}

// lacksEntry says that all is stored, but that it takes one more segment to make it safe.
func (s *archiver) lacksEntry() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.applied.Index <= s.stored.Index && max(s.changed, s.wanted) > s.archived.Index
}

// join counts a call that waits for an entry, or for the last change if that is later. It is over once leave is called.
func (s *archiver) join(index uint64) (wanted uint64, leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if wanted = max(index, s.changed); wanted <= s.archived.Index {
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
	return s.archived, s.advanced, s.failure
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

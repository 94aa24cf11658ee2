package ledger

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

func TestALedgerTriesAgainAlthoughAnotherHasStoredEveryChange(t *testing.T) {
	start := consensus.Position{Epoch: 1, Index: 1}
	change := consensus.Entry{Position: consensus.Position{Epoch: 1, Index: 2}, Data: []byte("change")}
	empty := consensus.Entry{Position: consensus.Position{Epoch: 1, Index: 3}}
	s := newArchiver(0, start, start)
	s.begin([]consensus.Entry{change})
	s.finish([]consensus.Entry{change, empty})
	s.hear(1, news{Archived: change.Index}, false)
	s.done(archive.Segment{After: start, Entries: []consensus.Entry{change, empty}}, errTwoSites)
	if _, due := s.next(); !due && s.refusal() != nil {
		t.Error("it refuses writes, and stores nothing")
	}
}

func TestALateLedgerLeavesTheLogToAPromptOneThatOffers(t *testing.T) {
	start := consensus.Position{Epoch: 1, Index: 1}
	s := newArchiver(0, start, start)
	_, leave := s.join(2)
	defer leave()
	s.committed(60 * time.Millisecond)
	s.hear(1, news{Offers: true}, false)
	if n := s.news(); !n.Offers || n.Late {
		t.Errorf("a prompt ledger says %+v", n)
	}
	s.committed(700 * time.Millisecond)
	for peer, want := range map[news]bool{{Offers: true}: false, {Offers: true, Late: true}: true, {}: true} {
		if s.hear(1, peer, false); s.news().Offers != want {
			t.Errorf("beside a peer that says %+v, a late ledger says %+v", peer, s.news())
		}
	}
}

func TestALedgerThatStoresACheckpointLeavesTheLogToAnotherThatOffers(t *testing.T) {
	start := consensus.Position{Epoch: 1, Index: 1}
	s := newArchiver(0, start, start)
	s.checkpointing = func() bool { return true }
	_, leave := s.join(2)
	defer leave()
	for peer, want := range map[news]bool{{Offers: true}: false, {}: true} {
		if s.hear(1, peer, false); s.news().Offers != want {
			t.Errorf("beside a peer that says %+v, it says %+v", peer, s.news())
		}
	}
}

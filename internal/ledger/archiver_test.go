package ledger

import (
	"testing"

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

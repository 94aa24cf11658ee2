package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// A node that meets rot drops all that has rotted. Each read of such a file then takes a second to fail.
func TestASurveyDoesNotReadAllThatTheNodesHaveDroppedMeanwhile(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.grow(100)
	rotten, calls := w.named(segmentKind)[1:], 0
	w.Before(func(context.Context, bool) error {
		if calls++; calls == 2 { // the first after the list
			w.lose(rotten...)
		}
		return nil
	})
	survey, err := w.Remains(t.Context())
	must(t, err)
	if survey.End() != w.entries[5].Position || calls > len(rotten)/4 {
		t.Errorf("it comes to %v, in %d calls", survey.End(), calls)
	}
}

func TestASurveyDoubtsAnEndThatStaysListedAndUnreadable(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 31)
	w.grow(100)
	spoilt, calls := w.named(segmentKind)[1:], 0
	w.spoil(spoilt...)
	w.Before(func(context.Context, bool) error { calls++; return nil })
	survey, err := w.Remains(t.Context())
	must(t, err)
	if !errors.Is(survey.Doubt, ErrGap) || survey.Reach != w.store.Applied().Index || calls > len(spoilt)+10 {
		t.Errorf("it knows of %d entries, after %d calls, and its doubt is %v", survey.Reach, calls, survey.Doubt)
	}
}

func TestASuccessorPassesEveryEarlierHistory(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var end consensus.Position
	token := lineage.Token{Era: lineage.Era(volume.EpochAt(now))}
	leap := func(s *Survey, at time.Time) {
		t.Helper()
		token.Seq += 30 // a minute's
		next := s.UntaggedSuccessor(at, token)
		if next.Index <= end.Index || next.Epoch <= end.Epoch || next.Index >= 1<<48 {
			t.Errorf("at %v it goes from %v to %v", at, end, next)
		}
		end = consensus.Position{Epoch: next.Epoch + 100<<16, Index: next.Index + 1e6} // a busy minute
	}
	left := func() *Survey { return &Survey{Anchor: end, Reach: end.Index} }
	leap(new(Survey), now)
	leap(new(Survey), now.Add(time.Minute))
	leap(left(), now.Add(2*time.Minute))
	leap(new(Survey), now.Add(3*time.Minute))
	for _, wrong := range []time.Time{{}, now.AddDate(-1, 0, 0), now.AddDate(900, 0, 0), now.AddDate(900, 0, 0), now} {
		leap(left(), wrong)
	}
}

// Release 0.2.1 stored such segments on some of their holders, and named the second after the end of the first.
func TestDepositsAreStoredAgainAndThenDeleted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 34)
	w.grow(4)
	deposits := w.named(segmentKind)[2:]
	w.edit(func(files map[stripe.Blob]ledgertest.Stored) {
		for _, n := range deposits {
			files[n] = ledgertest.Stored{Content: files[n].Content, Torn: true}
		}
	})
	survey, err := w.Survey(t.Context())
	must(t, err)
	if survey.End() != w.entries[20].Position || survey.Durable != 10 {
		t.Errorf("the log ends with %v, and is durable up to entry %d", survey.End(), survey.Durable)
	}
	w.segment(11, 20)
	w.grow(1)
	w.mustTidy()
	if left := w.named(segmentKind); len(left) != 1 {
		t.Errorf("%d segments are left", len(left))
	}
	must(t, w.restore())
}

// UntaggedSuccessor is how 0.2.1 went on after a loss. In generation zero only the index orders histories, so it is so
// far beyond that no entry which was lost can reach it. The lost log may itself have begun so, and left no file. So the index is
// the time, counted in steps that are shorter than any entry takes.
func (s *Survey) UntaggedSuccessor(now time.Time, latest lineage.Token) consensus.Position {
	const (
		leap            = 1 << 32
		entriesPerMilli = 32
		lastMilli       = 1 << 42 // in 2109, which leaves half of the indexes that a name has room for
	)
	milli := uint64(min(max(now.UnixMilli(), 0), lastMilli))
	p := consensus.Position{Epoch: max(s.End().Epoch+leap, epochAt(latest)), Index: milli * entriesPerMilli}
	if p.Index <= max(s.Reach, leap) {
		p.Index = s.Reach + leap
	}
	rand.Read(p.Hash[:])
	return p
}

package lineage

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func token(seq uint64) Token { return Token{Era: 5, Seq: seq, Random: 100 + seq} }

// history keeps the tokens from 10 to 12.
func history() *History {
	return &History{Head: token(12), Tokens: []Token{token(10), token(11), token(12)}}
}

func TestWhatAHistoryLacks(t *testing.T) {
	for name, c := range map[string]struct {
		Token
		lacks bool
	}{
		"none":                 {Token{}, false},
		"its own":              {token(11), false},
		"a later one":          {token(13), true},
		"another in its place": {Token{Era: 5, Seq: 11}, true},
		"one too old to judge": {Token{Era: 5, Seq: 9}, false},
		"of an earlier era":    {Token{Era: 4, Seq: 99}, false},
		"of a later era":       {Token{Era: 6, Seq: 1}, true},
	} {
		if history().Lacks(c.Token) != c.lacks {
			t.Errorf("%s: lacks is %v", name, !c.lacks)
		}
	}
}

func TestItTakesTwoSitesToConfirm(t *testing.T) {
	h := history()
	for want, vouched := range map[uint64]map[topology.SiteID]uint64{0: {0: 12}, 10: {0: 12, 1: 10}, 11: {0: 12, 1: 10, 2: 11}} {
		if h.Vouched = vouched; h.Confirmed(4).Seq != want {
			t.Errorf("%v confirm %d", vouched, h.Confirmed(4).Seq)
		}
	}
}

func TestATokenIsHeldOnceTwoNodesHaveIt(t *testing.T) {
	said := Testimonies{}
	for i, c := range []struct {
		Token
		held uint64
	}{{token(12), 0}, {token(13), 0}, {Token{Era: 4, Seq: 12}, 0}, {token(10), 10}, {token(12), 12}} {
		said[topology.NodeID(i)] = &Testimony{Tokens: map[Group]Token{"g": c.Token}}
		if got := said.Held("g", history()).Seq; got != c.held {
			t.Errorf("after node %d, %d is held", i, got)
		}
	}
}

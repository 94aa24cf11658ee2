package lineage

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func own(seq uint64) Token { return Token{Era: 5, Seq: seq, Random: 1000 + seq} }

func span(from, to uint64) *History {
	h := &History{Head: own(to)}
	for seq := from; seq <= to; seq++ {
		h.Tokens = append(h.Tokens, own(seq))
	}
	return h
}

func TestLacks(t *testing.T) {
	h := span(10, 20)
	for token, want := range map[Token]bool{
		{}: false, own(10): false, own(20): false, own(21): true,
		{Era: 5, Seq: 15, Random: 1}: true,  // the group has passed its number, on another branch
		{Era: 5, Seq: 9, Random: 1}:  false, // too old to tell
		{Era: 4, Seq: 15, Random: 1}: false, // merged by a restore
		{Era: 4, Seq: 99}:            false,
		{Era: 5}:                     false,
		{Era: 6}:                     true, // the restore itself was rolled back
	} {
		if h.Lacks(token) != want {
			t.Errorf("%+v: want %v", token, want)
		}
	}
}

func TestExtendJoinsOnlyOneHistory(t *testing.T) {
	h := span(Kept, Kept+5)
	if h.Extend(span(1, Kept)); len(h.Tokens) != Kept || h.Tokens[0] != own(6) {
		t.Errorf("%d tokens from %+v", len(h.Tokens), h.Tokens[0])
	}
	h, lost := span(8, 9), span(1, 8)
	lost.Head.Random++
	if h.Extend(lost); len(h.Tokens) != 2 || !h.Lacks(lost.Head) {
		t.Errorf("a branch was taken for the past: %+v", h)
	}
}

func TestOneSiteConfirmsNothing(t *testing.T) {
	h := span(10, 20)
	h.Vouched = map[topology.SiteID]uint64{0: 20}
	if got := h.Confirmed(4); got != (Token{Era: 5}) {
		t.Errorf("one site confirmed %+v", got)
	}
	h.Vouched[1], h.Vouched[2] = 12, 17
	if got := h.Confirmed(4); got != own(17) {
		t.Errorf("three sites confirmed %+v", got)
	}
}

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
		if got := said.Witnessed("g", history()).Seq; got != c.held {
			t.Errorf("after node %d, %d is held", i, got)
		}
	}
}

func TestWhoseRevocationsAreComplete(t *testing.T) {
	with := func(seq, nonce uint64) Token { return Token{Era: 5, Seq: seq, Nonces: Nonces{Revocation: nonce}} }
	const group, later = 0, 7
	for name, c := range map[string]struct {
		held        []Token
		silent      int // in each site
		saved       uint64
		own, backup bool
	}{
		"nothing lost":                {[]Token{token(12)}, 0, group, true, true},
		"an older backup":             {[]Token{token(12)}, 0, 3, true, false},
		"only writes lost":            {[]Token{with(13, group)}, 1, group, true, true},
		"a revocation lost":           {[]Token{with(13, group), with(14, later)}, 0, group, false, false},
		"which the backup has":        {[]Token{with(13, group), with(14, later)}, 0, later, false, true},
		"one lost before another":     {[]Token{with(13, later), with(14, group)}, 0, 3, false, false},
		"evidence too old to judge":   {[]Token{with(2, later)}, 0, group, false, false},
		"nodes that may hide a token": {[]Token{token(12)}, 2, group, false, false},
	} {
		said, sites := Testimonies{}, []*topology.Site{{}, {}}
		for i := range topology.NodeID(8) {
			site := sites[i%2]
			site.Nodes = append(site.Nodes, &topology.Process{ID: i})
			if len(site.Nodes) > c.silent {
				said[i] = &Testimony{Tokens: map[Group]Token{"g": c.held[int(i/2)%len(c.held)]}}
			}
		}
		if own, backup := said.Unchanged(sites, "g", history(), Nonces{Revocation: c.saved}, Revocation); own != c.own || backup != c.backup {
			t.Errorf("%s: the group's %v, and the backup's %v", name, own, backup)
		}
	}
}

// The group is empty. Two sites know of a revocation that the backup lacks, and the others have not heard of it yet.
func TestOneSitesTokenMakesNoBackupCurrent(t *testing.T) {
	const saved, revoked = 3, 7
	with := func(seq, nonce uint64) Token { return Token{Era: 5, Seq: seq, Nonces: Nonces{Revocation: nonce}} }
	for liar := range 4 {
		said, sites := Testimonies{}, []*topology.Site{{}, {}, {}, {}}
		for i := range 16 {
			token := []Token{with(14, revoked), with(14, revoked), with(13, saved), with(13, saved)}[i%4]
			if i%4 == liar {
				token = with(1000+uint64(i), saved)
			}
			sites[i%4].Nodes = append(sites[i%4].Nodes, &topology.Process{ID: topology.NodeID(i)})
			said[topology.NodeID(i)] = &Testimony{Tokens: map[Group]Token{"g": token}}
		}
		if _, backup := said.Unchanged(sites, "g", new(History), Nonces{Revocation: saved}, Revocation); backup {
			t.Errorf("the nodes of site %d have brought a revoked key back", liar)
		}
	}
}

func TestAWriteInALaterEraIsNewerWhateverItsVolume(t *testing.T) {
	pilot, now := Written{Volume: 900, Epoch: 5<<20 + 3}, Written{Volume: 2, Epoch: 6 << 20}
	if !now.After(pilot) || pilot.After(now) || (Written{Volume: 1, Epoch: now.Epoch + 9}).After(now) {
		t.Error("they are out of order")
	}
}

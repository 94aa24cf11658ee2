package schedule

import "testing"

func TestASiteWithTooFewNodesIsOfferedNoShare(t *testing.T) {
	s := onFourSites(2, 2, 2, 2, 9, 2)
	s.Sites[0].Takes, s.Sites[0].Vacates, s.Sites[4].Nodes = false, true, s.Volumes[0].Width()-1
	if held, _ := settleShares(t, s); held[0] != 0 || held[4] != 0 {
		t.Errorf("the sites hold %v", held)
	}
}

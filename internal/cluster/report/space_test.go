package report

import "testing"

func TestTheRoomIsWhatStripesCanTakeOfTheSites(t *testing.T) {
	for _, c := range []struct {
		sites []int64
		want  int64 // in each of a stripe's four sites
	}{
		{[]int64{100, 100, 100, 100}, 100},
		{[]int64{900, 10, 500, 100}, 10},
		{[]int64{100, 100, 100, 100, 100, 100}, 150},
		{[]int64{5000, 100, 100, 100, 0}, 100},
		{[]int64{100, 100, 0, 100}, 0},
	} {
		var s Status
		for i, room := range c.sites {
			s.Sites = append(s.Sites, Site{Reachable: true, Room: room, RoomSeconds: float64(i * 60)})
		}
		if s.SetRoom(4, 2.5); *s.Room != (Room{c.want * 5 / 2, 60}) {
			t.Errorf("sites with %v have room for %+v", c.sites, s.Room)
		}
		s.Room, s.Sites[0].Reachable = nil, false
		if s.SetRoom(4, 2.5); s.Room != nil {
			t.Errorf("with a silent site it is %+v", s.Room)
		}
	}
}

func TestLedgersThatRefuseWritesAreNotSaidToCommit(t *testing.T) {
	g := Group{Ledgers: true, Members: 5, MembersUp: 3, Down: []string{"x", "y"}, Quorum: true, Refusal: "no site answers"}
	if p := g.Problems(); len(p) != 2 || p[1].Text != "The ledgers still have a majority, and 3 of the 5 answer. Down: x, y." {
		t.Errorf("the problems are %+v", p)
	}
}

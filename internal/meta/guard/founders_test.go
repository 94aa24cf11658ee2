package guard

import "testing"

func TestOnlyMembersThatNameTheSameFoundersFound(t *testing.T) {
	self := Report{Blank: true, Founders: []string{"a", "b", "c"}}
	for want, founders := range map[Step][]string{Found: {"a", "b", "c"}, Wait: {"a", "b", "d"}} {
		for _, peer := range []Report{{Blank: true, Founders: founders}, {History: 7, Voter: true, Founders: founders}} {
			if d := Decide(View{Self: self, First: peer.Blank, Size: 3, Peers: []Report{self, peer}}); d.Step != want {
				t.Errorf("beside %+v it decides %+v", peer, d)
			}
		}
	}
}

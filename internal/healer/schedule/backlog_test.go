package schedule_test

import (
	"testing"

	. "github.com/regrow-archive/regrow/internal/healer/schedule"
)

func TestTheBacklogKeepsQueuesShortForTheMostUrgent(t *testing.T) {
	urgent, safe := &Job{Margin: 3}, &Job{Margin: 5}
	room := Room{Links: 100, Disks: 100, Gateways: 2}
	far, near := Burden{Crossing: 10, Intake: 10}, Burden{Intake: 10}
	for _, c := range []struct {
		what    string
		crosser *Job // has one batch on the links already
		job     *Job
		batch   Burden
		room    Room
		want    int
	}{
		{"small batches fill the links' room", urgent, urgent, far, room, 9},
		{"large ones stretch it", urgent, urgent, Burden{Crossing: 30}, room, 7},
		{"but not far", urgent, urgent, Burden{Crossing: 100}, room, 3},
		{"and not for a safer job", urgent, safe, Burden{Crossing: 30}, room, 3},
		{"a safer job gets the disks' room", urgent, safe, near, room, 10},
		{"a more urgent one is not held to it", safe, urgent, near, room, 50},
		{"nor is any, if the disks have no cap", urgent, safe, near, Room{Links: 100}, 50},
		{"nor the links, if they have none", urgent, safe, far, Room{}, 50},
	} {
		var b Backlog
		b.Add(c.crosser, far, 1)
		n := 0
		for ; n < 50 && b.Admits(c.job, c.batch, c.room); n++ {
			b.Add(c.job, c.batch, 1)
		}
		if n != c.want {
			t.Errorf("%s: %d batches were admitted, want %d", c.what, n, c.want)
		}
		if b.Add(c.crosser, far, -1); c.batch.Crossing == 0 && !b.Admits(c.job, c.batch, c.room) {
			t.Errorf("%s: the disks are held back although nothing needs a link", c.what)
		}
	}
}

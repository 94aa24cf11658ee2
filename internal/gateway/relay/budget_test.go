package relay

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

func TestAMessageQueuesForTheBudgetOnceWithItsHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, head, payload, others = 1e6, 100, 15e3, 50
		c := &topology.Cluster{RepairShare: 1, Links: [][]topology.Link{{{}, {Rate: rate}}, {{}, {}}}}
		c.Sites = []*topology.Site{{Gateways: []*topology.Process{{Name: "self"}}}, {ID: 1}}
		r := &Relay{Config: Config{Cluster: func() *topology.Cluster { return c }, Name: "self", Map: clustermap.New(nil, nil)}}
		r.links = []*link{nil, {spare: pace.NewGate(0), budget: pace.NewGate(rate)}}
		r.settled, r.hearing = make(chan struct{}), r.hear(c)
		close(r.settled)
		r.waking.note(time.Now())
		send := func(before func(int) error, sizes ...int) {
			for _, n := range sizes {
				if err := before(n); err != nil {
					t.Error(err)
				}
			}
		}
		first := r.paced(t.Context(), 1, payload, false, pace.Repair)
		send(first, head)
		var wg sync.WaitGroup
		defer wg.Wait()
		for range others {
			wg.Go(func() { send(r.paced(t.Context(), 1, payload, false, pace.Repair), head, payload) })
		}
		synctest.Wait()
		began := time.Now()
		if send(first, payload); time.Since(began) > 0 {
			t.Errorf("its payload waited %v behind later messages", time.Since(began))
		}
	})
}

func TestRepairGoesOnToAnAskerThatIsAsLateAsEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 1200 * time.Millisecond
		r := new(Relay)
		r.resume()
		for range 2 {
			r.table.Probed(time.Now(), "peer", health.Observation{Answered: true, Took: delay}, false)
		}
		time.Sleep(time.Second)
		r.table.Ask(time.Now(), "peer")
		defer time.AfterFunc(time.Minute, r.resume).Stop()
		waits := func(after time.Duration) bool {
			time.Sleep(after)
			began := time.Now()
			return r.awaitAsker(t.Context(), "peer") != nil || time.Since(began) > 0
		}
		if waits(delay) {
			t.Error("repair waits for a probe that is no later than the last two")
		}
		if !waits(lateAfter) {
			t.Error("repair goes on although the asker may hang")
		}
	})
}

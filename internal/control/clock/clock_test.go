package clock

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const day = 24 * time.Hour

// world is four sites with one gateway each, whose clocks can be stepped.
type world struct {
	cluster topology.Cluster
	ahead   [4]atomic.Int64
	cut     [4]atomic.Bool
}

func newWorld() *world {
	w := new(world)
	for id := range topology.SiteID(4) {
		g := &topology.Process{Name: fmt.Sprint("gateway", id), Site: id}
		w.cluster.Sites = append(w.cluster.Sites, &topology.Site{ID: id, Gateways: []*topology.Process{g}})
	}
	return w
}

func (w *world) clock(site topology.SiteID) *Clock {
	return New(Config{
		Cluster: func() *topology.Cluster { return &w.cluster }, Self: &topology.Process{Name: "healer", Site: site},
		Wall: func() time.Time { return time.Now().Add(time.Duration(w.ahead[site].Load())) },
		Read: func(ctx context.Context, g *topology.Process) (time.Time, error) {
			if w.cut[g.Site].Load() {
				<-ctx.Done()
				return time.Time{}, errors.New("cut off")
			}
			time.Sleep(time.Duration(g.Site) * 100 * time.Millisecond)
			return time.Now().Add(time.Duration(w.ahead[g.Site].Load())), nil
		},
	})
}

func wantRight(t *testing.T, c *Clock) {
	t.Helper()
	if off := time.Until(c.Now()); off.Abs() > time.Second {
		t.Fatalf("the clock of site %d is off by %v", c.Self.Site, off)
	}
}

func TestNoOneSiteMovesTheTimeEvenWithAnotherCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, skew := range []time.Duration{30 * day, -2 * day, time.Minute} {
			for i := range 4 * 4 * 4 {
				wrong, cut, asker := i%4, i/4%4, topology.SiteID(i/16)
				w := newWorld()
				w.ahead[wrong].Store(int64(skew))
				w.cut[cut].Store(cut != wrong && cut != int(asker))
				c, done := w.clock(asker), make(chan bool)
				go func() { done <- c.Set(t.Context()) }()
				if began := time.Now(); c.Await(t.Context()) != nil || time.Since(began) > time.Second {
					t.Fatal("it waited for the site that is cut off")
				}
				wantRight(t, c)
				<-done
				wantRight(t, c)
				if _, ahead := c.Skew(); ((ahead - skew).Abs() < time.Second) != (wrong == int(asker)) {
					t.Fatalf("site %d is off by %v, and site %d says that it is itself off by %v", wrong, skew, asker, ahead)
				}
			}
		}
	})
}

func TestOnlyMostOfAllSitesMoveTheTimeForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, cut := range []bool{false, true} {
			w := newWorld()
			c := w.clock(0)
			c.Set(t.Context())
			w.ahead[0].Store(int64(day))
			w.ahead[1].Store(int64(day))
			w.cut[3].Store(cut)
			done := make(chan bool)
			go func() { done <- c.Set(t.Context()) }()
			for range 10 { // while the votes come in
				time.Sleep(50 * time.Millisecond)
				wantRight(t, c)
			}
			<-done
			wantRight(t, c)

			w.ahead[2].Store(int64(day))
			if c.Set(t.Context()); time.Until(c.Now()) != day {
				t.Errorf("three sites have moved the time by %v", time.Until(c.Now()))
			}
		}
	})
}

func TestASiteThatIsAloneKeepsTheTimeWhenItsClockSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		c := w.clock(0)
		c.Set(t.Context())
		w.cut[2].Store(true)
		w.cut[3].Store(true)
		w.ahead[0].Store(int64(30 * day))
		wantRight(t, c)
		time.Sleep(day)
		c.Set(t.Context())
		wantRight(t, c)
		if w.clock(0).Set(t.Context()) {
			t.Fatal("a process that starts now cannot know which of two clocks is right")
		}
	})
}

package relay

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/random"
)

func TestCallsLeaveGatewaysThatStandStillButKeepHalf(t *testing.T) {
	for name, c := range map[string]struct {
		stops []time.Duration // in ms, rising
		used  int
	}{
		"none stands still": {[]time.Duration{0, 0, 0, 30}, 4},
		"one of two":        {[]time.Duration{0, 300}, 1},
		"all alike":         {[]time.Duration{300, 320, 340, 360}, 4},
		"nearly all":        {[]time.Duration{0, 200, 400, 600, 800, 1000}, 3},
	} {
		r, peers := &Relay{random: random.Seed(1).Rand()}, []*peer{}
		for _, stop := range c.stops {
			peers = append(peers, &peer{stop: stop * time.Millisecond})
		}
		for range 60 {
			r.leastBusy(append([]*peer{}, peers...)).calls++
		}
		for i, p := range peers {
			if p.calls > 0 != (i < c.used) {
				t.Errorf("%s: the gateway with stops of %v has %d calls", name, p.stop, p.calls)
			}
		}
	}
}

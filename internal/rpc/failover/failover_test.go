package failover

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

var errDown, errRefused = errors.New("down"), errors.New("refused")

// site has a gateway for each letter: d is down, r refuses, s is slow, and any other answers.
type site struct {
	gateways []*topology.Process

	mu    sync.Mutex
	asked string
}

func siteOf(letters string) *site {
	s := new(site)
	for _, letter := range letters {
		s.gateways = append(s.gateways, &topology.Process{Name: string(letter)})
	}
	return s
}

func (s *site) call(_ context.Context, p *topology.Process) (string, error) {
	s.mu.Lock()
	s.asked += p.Name
	s.mu.Unlock()
	if p.Name == "s" {
		time.Sleep(time.Minute)
	}
	return p.Name, map[string]error{"d": errDown, "r": Final(errRefused)}[p.Name]
}

func TestTheGatewayThatAnsweredIsAskedFirstNextTime(t *testing.T) {
	for letters, want := range map[string]struct {
		asked string
		err   error
	}{"dab": {"daa", nil}, "dra": {"drdr", errRefused}, "dd": {"dddd", errDown}, "": {"", ErrNobody}} {
		s, sticky := siteOf(letters), new(Sticky)
		_, _ = Any(t.Context(), sticky, s.gateways, s.call)
		if answer, err := Any(t.Context(), sticky, s.gateways, s.call); err != want.err || s.asked != want.asked || (answer == "a") != (err == nil) {
			t.Errorf("of %q, it asked %q, and got %q: %v", letters, s.asked, answer, err)
		}
	}
}

func TestASlowGatewayCostsOnlyThePatience(t *testing.T) {
	for _, c := range []struct {
		letters        string
		patience, took time.Duration
		asked          int
		answer         string
	}{{"sdab", time.Second, time.Second, 3, "a"}, {"asd", 0, 0, 3, "a"}, {"sd", time.Second, time.Minute, 2, "s"}, {"dd", time.Second, 0, 2, ""}} {
		synctest.Test(t, func(t *testing.T) {
			s, began := siteOf(c.letters), time.Now()
			answer, err := Hedged(t.Context(), s.gateways, c.patience, s.call)
			took := time.Since(began)
			time.Sleep(time.Hour)
			synctest.Wait()
			if answer != c.answer || (err == nil) != (answer != "") || took != c.took || len(s.asked) != c.asked {
				t.Errorf("of %q, it asked %q, and got %q after %v: %v", c.letters, s.asked, answer, took, err)
			}
		})
	}
}

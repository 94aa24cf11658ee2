package grey

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

func TestRowsAreReadOrRefusedWithTheCause(t *testing.T) {
	o := lab.Defaults()
	o.Virtual = true
	c, err := o.Cluster()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range append(Table, "site-late=1s@a + disk-slow=2.5") {
		if _, err := ParseRow(c, name); err != nil {
			t.Error(err)
		}
	}
	for name, cause := range map[string]string{
		"site-slow": "no fault", "site-late": "a delay", "site-late=700": "a delay", "disk-slow=NaN": "a factor",
		"site-cut=1s": "no amount", "site-cut@z": "no site", "site-cut+": "no fault",
	} {
		if _, err := ParseRow(c, name); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestASecondIsBadIfSeveralOfItsRequestsFailOrAreLate(t *testing.T) {
	from := time.Unix(100, 0)
	var requests load.Record
	for n := -200; n < 600; n++ { // a hundred a second
		s := load.Sample{Op: load.Read, Due: from.Add(time.Duration(n) * 10 * time.Millisecond), Latency: 50 * time.Millisecond}
		switch {
		case n >= 0 && n < 6, n >= 100 && n < 105:
			s.Latency = 301 * time.Millisecond
		case n >= 200 && n < 300:
			s.Latency = 300 * time.Millisecond
		case n >= 400 && n < 406:
			s.Err = errors.New("refused")
		}
		requests = append(requests, s)
	}
	s := score("", requests, from, from.Add(6*time.Second))
	if !slices.Equal(s.Gets.BadSeconds, []int{0, 4}) || s.Gets.SettledP99 != 50 || !slices.Equal(s.Misses(), []string{"failures"}) {
		t.Errorf("%+v misses %v", s.Gets, s.Misses())
	}
}

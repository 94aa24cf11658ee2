package bench

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// stallLimit ends a trial whose repair has stopped making progress.
const stallLimit = 5 * time.Minute

// watch follows one failure through the statuses polled.
type watch struct {
	site     int
	what     string
	before   *report.Status
	progress Progress
	emptied  bool // the nodes are back with empty disks, which the first statuses may not show

	lost, death, healed time.Time
	unhealthy           time.Time // when the latest poll that found damage began, at the earliest
	polled              time.Time
	lackedTwo           time.Time // when some stripe was last seen to lack two fragments or more
	advanced            time.Time // when repair last made progress
	rebuilt             int64
	history             series
	limits              map[string]int
}

func (w *watch) observe(s *report.Status) (over bool, err error) {
	now := time.Now()
	defer func() { w.polled = now }()
	if death := time.UnixMilli(s.Sites[w.site].LastDeath); w.death.IsZero() && death.After(w.lost) {
		w.death = death
	}
	if bytes := s.Repair.RebuiltBytes - w.before.Repair.RebuiltBytes; bytes > w.rebuilt {
		w.rebuilt, w.advanced = bytes, now
	}
	w.history.add(now, reading{rebuilt: float64(w.rebuilt)})
	for missing, stripes := range s.StripesByMissing {
		if missing >= 2 && stripes > 0 {
			w.lackedTwo = now
		}
	}
	if w.death.IsZero() {
		w.progress(Stage{Name: "destroyed " + w.what + ", waiting"}, 0, 0)
	} else {
		w.progress(Stage{Name: "healing", Bytes: true}, w.rebuilt, w.rebuilt+s.Repair.RemainingBytes)
	}
	if !s.Healthy || w.death.IsZero() || w.rebuilt == 0 && w.emptied {
		w.unhealthy = w.polled
		if !w.death.IsZero() && s.Repair.LimitedBy != "" {
			w.limits[s.Repair.LimitedBy]++
		}
		if now.Sub(w.advanced) > stallLimit {
			return false, fmt.Errorf("nothing was rebuilt for %s; status says that repair is limited by %q",
				stallLimit, s.Repair.LimitedBy)
		}
		return false, nil
	}
	// The healer's own time is finer than the polls. It is taken only if the polls bear it out.
	w.healed = time.UnixMilli(s.Sites[w.site].HealedAt)
	if w.healed.Before(w.unhealthy) || w.healed.Before(w.death) {
		w.healed = now
	}
	return true, nil
}

func (w *watch) limit() string {
	var most string
	for _, reason := range slices.Sorted(maps.Keys(w.limits)) {
		if w.limits[reason] > w.limits[most] {
			most = reason
		}
	}
	return most
}

func describe(victims []string) string {
	if len(victims) == 1 {
		return victims[0]
	}
	return fmt.Sprint(len(victims), " nodes")
}

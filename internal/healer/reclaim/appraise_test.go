package reclaim

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

func TestASlotAlarmsByWhatItsAppraisalFinds(t *testing.T) {
	const stripes, since = 500, 10
	var q *quarantine
	now := time.Now()
	begin := func(stopped bool, overdue time.Duration) appraised {
		q = newQuarantine(map[volume.ID]*record{1: {Slots: []quarantinedSlot{{Node: 1, Stripes: stripes, Since: since}}}})
		return q.toAppraise(stopped, overdue, now)[0]
	}
	want := func(when string, alarming, atWorst int64) {
		t.Helper()
		if got := q.tally(0); got.alarming != alarming || got.atWorst().alarming != atWorst || got.stripes != stripes {
			t.Errorf("%s, the tally is %+v", when, got)
		}
	}
	s := begin(false, since-1)
	s.add(300, 7, stripe.ID{1}, now, time.Minute)
	want("after a page", 7, stripes)
	s.add(200, 1, listing.End, now, time.Minute)
	want("after a pass", 8, 8)
	if len(q.toAppraise(false, 0, now)) != 0 || len(q.toAppraise(false, 0, now.Add(time.Minute))) != 1 {
		t.Error("it is not due again just after the rest")
	}
	s.add(stripes, 0, listing.End, now, time.Minute)
	if len(q.toAppraise(true, since, now.Add(time.Hour))) != 0 {
		t.Error("a harmless slot is due again")
	}
	want("after a pass that found nothing", 0, 0)

	begin(true, since-1).add(300, 0, stripe.ID{1}, now, time.Minute)
	want("under a new leader while the alarm is on", stripes, stripes)
	begin(false, since)
	want("with no pass in a grace period", stripes, stripes)
	begin(false, since-1).add(mostInSite+1, 0, stripe.ID{1}, now, time.Minute)
	want("with an endless list", stripes, stripes)
}

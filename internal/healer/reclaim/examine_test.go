package reclaim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func reprieveOne(r *Reprieves, found protocol.Examination) protocol.QuarantinedStripe {
	s := protocol.QuarantinedStripe{Ref: stripe.Ref{ID: stripe.NewBlob(0, time.UnixMilli(1)).Stripe(0), Volume: 1}}
	r.begin(s, byRecord)
	r.examined(s.Ref, found)
	return s
}

func isDue(r *Reprieves, s protocol.QuarantinedStripe) bool {
	_, over := r.state(s.Ref, time.Hour)
	return over
}

func TestASuspectHasAWholeGracePeriodAfterItIsFirstReported(t *testing.T) {
	r := new(Reprieves)
	unexamined := reprieveOne(r, protocol.Examination{})
	harmless := reprieveOne(r, protocol.Examination{Finding: protocol.Harmless})
	suspect := reprieveOne(r, protocol.Examination{Finding: protocol.Conflicting})
	r.pass(time.Hour)
	if isDue(r, unexamined) || !isDue(r, harmless) || isDue(r, suspect) {
		t.Error("not just the harmless one is due")
	}
	if shown := r.show(nil, false); !slices.Equal(shown, []protocol.QuarantinedStripe{suspect}) || isDue(r, suspect) {
		t.Errorf("%v are shown, or the suspect is due at once", shown)
	}
	r.pass(time.Hour)
	if !isDue(r, suspect) {
		t.Error("the suspect stays for ever")
	}
}

func TestAbortedUploadsDoNotCrowdATheftOutOfTheReport(t *testing.T) {
	const lists = 8
	r, unshown := new(Reprieves), make(map[protocol.QuarantinedStripe]bool)
	for range lists * protocol.MostQuarantinedReported / 2 {
		unshown[reprieveOne(r, protocol.Examination{Finding: protocol.Conflicting})] = true
	}
	shown := r.show(nil, false)
	stolen := reprieveOne(r, protocol.Examination{Finding: protocol.Unexplained})
	for i := range lists {
		shown = r.show(shown, i > 0)
		if !slices.Contains(shown, stolen) || len(shown) > protocol.MostQuarantinedReported {
			t.Errorf("list %d has %d stripes, or lacks the stolen one", i, len(shown))
		}
		for _, s := range shown {
			delete(unshown, s)
		}
	}
	if len(unshown) > 0 {
		t.Errorf("%d were never shown", len(unshown))
	}
}

func TestTwoStripesAreNotErasedOnEachOthersAccount(t *testing.T) {
	r := new(Reprieves)
	first := reprieveOne(r, protocol.Examination{Finding: protocol.Harmless})
	second := reprieveOne(r, protocol.Examination{Finding: protocol.Harmless, Copies: []stripe.Ref{first.Ref}})
	r.pass(time.Hour)
	if isDue(r, second) {
		t.Error("both are due")
	}
}

func TestNoOneSitesGatewaysClearAStripe(t *testing.T) {
	const silent, harmless, unexplained = protocol.Unexamined, protocol.Harmless, protocol.Unexplained
	for says, want := range map[[3]protocol.Finding]protocol.Finding{
		{harmless, unexplained, unexplained}: unexplained,
		{harmless, silent, unexplained}:      unexplained,
		{harmless, silent, silent}:           protocol.Unexamined,
		{harmless, silent, harmless}:         harmless,
	} {
		c := new(topology.Cluster)
		for site := range topology.SiteID(len(says)) {
			gateways := []*topology.Process{{Name: fmt.Sprint(site, "a"), Site: site}, {Name: fmt.Sprint(site, "b"), Site: site}}
			c.Sites = append(c.Sites, &topology.Site{ID: site, Gateways: gateways})
		}
		e := &examiner{Reclaimer: &Reclaimer{Config: Config{Cluster: func() *topology.Cluster { return c }, Reprieves: new(Reprieves)}}}
		e.ask = func(_ context.Context, gateway *topology.Process, q *protocol.ExamineRequest) ([]protocol.Examination, error) {
			if says[gateway.Site] == silent {
				return nil, errAway
			}
			return slices.Repeat([]protocol.Examination{{Finding: says[gateway.Site]}}, len(q.Stripes)), nil
		}
		var all []stripe.Ref
		for i := range 50 { // each begins with another site
			all = append(all, stripe.Ref{ID: stripe.NewBlob(0, time.UnixMilli(1).Add(time.Duration(i)*batchWindow)).Stripe(0), Volume: 1})
			e.Reprieves.begin(protocol.QuarantinedStripe{Ref: all[i]}, byRecord)
		}
		_ = e.round(t.Context())
		for _, ref := range all {
			if s, begun := e.Reprieves.shelf.get(ref); !begun || s.finding != want {
				t.Fatalf("the sites say %v, and the finding is %v", says, s.finding)
			}
		}
	}
}

func TestSilenceErasesOnlyHarmlessStripesUntilAnOperatorAgrees(t *testing.T) {
	dir := t.TempDir()
	r, _ := OpenReprieves(dir, "test")
	unreferenced := func(found protocol.Finding) protocol.QuarantinedStripe {
		s := protocol.QuarantinedStripe{Ref: stripe.Ref{ID: stripe.NewBlob(0, time.UnixMilli(1)).Stripe(0), Volume: 1}}
		r.begin(s, bySilence)
		r.examined(s.Ref, protocol.Examination{Finding: found})
		return s
	}
	harmless, part, object := unreferenced(protocol.Harmless), unreferenced(protocol.Conflicting), unreferenced(protocol.Unexplained)
	released := unreferenced(protocol.Conflicting)
	r.explain(released.Ref, byRecord)
	r.show(nil, false)
	r.pass(100 * time.Hour)
	if err := r.save(time.Hour); err != nil {
		t.Fatal(err)
	}

	r, _ = restarted(r, dir, "test")
	defer r.Close()
	if !isDue(r, harmless) || !isDue(r, released) || isDue(r, part) || isDue(r, object) || r.awaitingOperator() != 2 {
		t.Errorf("after a restart, %d wait for an operator, or the wrong ones are due", r.awaitingOperator())
	}
	r.accept()
	if !isDue(r, part) || !isDue(r, object) || r.awaitingOperator() != 0 {
		t.Error("the operator's word counts for nothing")
	}
}

package check

import (
	"context"
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestAWriteThatTheCatalogHasElsewhereIsNotCalledLost(t *testing.T) {
	w, s := start(t), make(shelf)
	labels := func(ctx context.Context, q protocol.QuarantinedStripe, _ ...uint32) ([]stripe.Labelled, error) {
		if err := s[q.Ref.ID].err; err != nil {
			return nil, err
		}
		return s.Labels(ctx, q)
	}
	for name, c := range map[string]struct {
		relate func(stray, recorded *shelved)
		named  bool
	}{
		"its copy is recorded":     {func(stray, recorded *shelved) { recorded.Label.Origin = &stray.Extent }, false},
		"its original is recorded": {func(stray, recorded *shelved) { stray.Label.Origin = &recorded.Extent }, false},
		"another copy is recorded": {func(stray, recorded *shelved) {
			stray.Label.Origin, recorded.Label.Origin = &stripe.Extent{Offset: 1}, &stripe.Extent{Offset: 1}
		}, false},
		"another write has the same bytes": {func(_, _ *shelved) {}, true},
		"its recorded original is erased": {func(stray, recorded *shelved) {
			stray.Label.Origin, recorded.err = &recorded.Extent, stripe.ErrUnreadable
		}, true},
	} {
		stray, recorded := s.write(name, "abc")[0], s.write(name, "abc")
		w.must(w.Catalog.Commit(t.Context(), bucket, &catalog.Object{Key: name, Size: 3, Extents: recorded}, catalog.Condition{}))
		c.relate(s[stray.Stripe], s[recorded[0].Stripe])
		var status report.Status
		NewDoomed(w.Checker, labels, s).Report(t.Context(), []*protocol.SiteReport{{Lost: []protocol.QuarantinedStripe{{Ref: stray.Ref()}}}}, &status)
		if named := len(status.Check.Unreferenced) > 0; named != c.named {
			t.Errorf("if %s, named is %t", name, named)
		}
	}
}

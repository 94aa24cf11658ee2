package node

import (
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

func TestKeptFragmentsServeTheHoldersThatStillLackThemAndGiveWayToABatch(t *testing.T) {
	m := &workMemory{memory: buffer.NewBudget(20)}
	entry := func(n byte) stripe.Entry { return stripe.Entry{ID: stripe.ID{n}, Length: 2} }
	for n := range byte(4) {
		m.keep(1, entry(n), code.SetOf(3, 5, 7), gather.Fetched{Out: []byte("aabbcc")})
	}
	if ids, bytes := m.kept(); len(ids) != 3 || bytes != 18 {
		t.Fatalf("20 bytes keep %d stripes of 6, in %d bytes", len(ids), bytes)
	}
	if got := m.handOver(2, []stripe.Entry{entry(0)}, code.SetOf(3)); len(got) != 0 {
		t.Errorf("another volume gets %v", got)
	}
	if got := m.handOver(1, []stripe.Entry{entry(0)}, code.SetOf(3, 4)); len(got) != 0 {
		t.Errorf("a batch for another position gets %v", got)
	}
	if got := m.handOver(1, []stripe.Entry{entry(9), entry(1)}, code.SetOf(3, 7)); len(got) != 1 || string(got[1].Out) != "aacc" {
		t.Errorf("two of the three holders get %v", got)
	}
	release, err := m.Take(t.Context(), 20)
	if err != nil {
		t.Fatal(err)
	}
	release()
	if ids, _ := m.kept(); len(ids) != 0 {
		t.Errorf("%v are kept beside a batch that needs all the memory", ids)
	}
}

package relay

import (
	"bytes"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestADividedTransferGivesWhatAWholeOneWould(t *testing.T) {
	c, err := code.New(code.Shape{Profile: "rs", Sites: 4, PerSite: 10})
	if err != nil {
		t.Fatal(err)
	}
	plan, err := c.PlanRepair(code.SetOf(0), code.Situation{Unusable: code.SetOf(0)})
	if err != nil {
		t.Fatal(err)
	}
	q := &protocol.SumRequest{}
	for _, source := range plan.Sources {
		if recipe, _ := source.MarshalBinary(); q.Source == nil || source.Rows() > rowsOf(q) {
			q.Source = recipe
		}
	}
	for n, length := range []uint32{1000, 77, 301} {
		q.Batch.Cuts = append(q.Batch.Cuts, protocol.Cut{Stripe: stripe.ID{byte(n)}, PartSize: 2000, Offset: 5, Length: length})
	}
	answer := func(q *protocol.SumRequest, lacking int) *protocol.Pieces {
		p := &protocol.Pieces{Tag: q.Batch.Tag(q.Source)}
		var payload []byte
		for n, cut := range q.Batch.Cuts {
			if n == lacking {
				p.Lacks = append(p.Lacks, protocol.Lack{Cut: n})
				continue
			}
			for row := range rowsOf(q) {
				for i := range cut.Length {
					payload = append(payload, byte(n*101+row*31+int(cut.Offset+i)))
				}
			}
		}
		p.Chunks = [][]byte{payload}
		return p
	}
	ranges := divide(q, 3)
	got, err := reunite(q, ranges, []*protocol.Pieces{answer(ranges[0], -1), answer(ranges[1], 1), answer(ranges[2], -1)})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := got.Split(&q.Batch, q.Source, rowsOf(q)); err != nil || !bytes.Equal(got.Bytes(), answer(q, 1).Bytes()) {
		t.Errorf("other bytes came, or %v", err)
	}
}

package fence

import (
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
)

// A restore asks which verdicts are of the group's era, and a healer's certificate can write the head.
func TestAHeadDoesNotChangeItsGroupsEra(t *testing.T) {
	g := New(nil, "s/", "h/")
	for era, want := range map[lineage.Era]lineage.Token{6: {Era: 7}, 7: {Era: 7, Seq: 3}, 8: {Era: 7}} {
		h, err := g.Parse([]*mvccpb.KeyValue{
			{Key: []byte(g.eraKey()), Value: []byte(encode(lineage.Era(7)))},
			{Key: []byte(g.headKey()), Value: []byte(encode(lineage.Token{Era: era, Seq: 3}))},
		})
		if err != nil || h.Head != want {
			t.Errorf("a head of era %d gives %+v, %v", era, h, err)
		}
	}
}

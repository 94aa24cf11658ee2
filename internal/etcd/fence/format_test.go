package fence

import (
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
)

func TestAFenceOfVersion1IsReadAndATokenKeepsItsBytes(t *testing.T) {
	g := New(nil, "s/", "l/")
	h, err := g.Parse([]*mvccpb.KeyValue{{Key: []byte(g.fenceKey()), Value: []byte("\x01\x82\x63why\x05")}})
	if err != nil || h.Fence != "why" {
		t.Errorf("got %+v: %v", h, err)
	}
	token := lineage.Token{Era: 1, Seq: 2, Random: 3, Nonces: lineage.Nonces{4, 5}, Millis: 6}
	if got := encode(token); got != "\x01\x85\x01\x02\x03\x82\x04\x05\x06" {
		t.Errorf("a token is now %q, so no stored one would pass etcd's comparison", got)
	}
}

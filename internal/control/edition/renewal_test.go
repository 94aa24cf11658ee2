package edition

import (
	"reflect"
	"testing"

	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestRenewalsOutlastTheirHealersRestart(t *testing.T) {
	keys, dir := found(t), t.TempDir()
	held := open(keys, dir)
	nodes := held.Cluster().Sites[0].Nodes[:2]
	for _, node := range nodes { // each at a desk that has just started
		if _, err := NewDesk(held).offer(t.Context(), &map[string]pki.Renewal{node.Name: {"cluster": []byte(node.Name)}}); err != nil {
			t.Fatal(err)
		}
	}
	for _, node := range nodes {
		got, _ := NewDesk(open(keys, dir)).unseen(node.Name, protocol.RenewalSeen{})
		if !reflect.DeepEqual(got, pki.Renewal{"cluster": []byte(node.Name)}) {
			t.Errorf("%s is given %v", node.Name, got)
		}
	}
}

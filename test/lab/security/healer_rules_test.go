package security_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// healerOfA tries things in one group with the certificate of a healer of site a.
type healerOfA struct {
	t                *testing.T
	c                *labtest.Cluster
	healer, operator *clientv3.Client
	open             clientv3.Cmp // the group is in use
}

func (h healerOfA) get(key string) (kv *mvccpb.KeyValue) {
	h.c.Eventually("", func() error {
		got, err := h.operator.Get(h.t.Context(), key)
		if err != nil || len(got.Kvs) == 0 {
			return fmt.Errorf("there is no %s: %v", key, err)
		}
		kv = got.Kvs[0]
		return nil
	})
	return kv
}

func (h healerOfA) denied(what string, err error) {
	if status.Code(err) != codes.PermissionDenied {
		h.t.Errorf("%s gives %v", what, err)
	}
}

// put tries it as a healer would, on condition that the key is as it was read.
func (h healerOfA) put(key string, value []byte) error {
	now, err := h.operator.Get(h.t.Context(), key)
	h.c.Must(err)
	unchanged := clientv3.Compare(clientv3.ModRevision(key), "<", now.Header.Revision+1)
	_, err = h.healer.Txn(h.t.Context()).If(unchanged, h.open).Then(clientv3.OpPut(key, string(value))).Commit()
	return err
}

func (h healerOfA) mayNotPut(what, key string, value []byte) {
	h.denied("to put "+what, h.put(key, value))
}

func (h healerOfA) mayNotDelete(keys ...string) {
	for _, key := range keys {
		_, err := h.healer.Delete(h.t.Context(), key)
		h.denied("to delete "+key, err)
	}
}

func (h healerOfA) mayNotRevoke(key string) {
	_, err := h.healer.Revoke(h.t.Context(), clientv3.LeaseID(h.get(key).Lease))
	h.denied("to revoke the lease of "+key, err)
}

func TestAHealerChangesOnlyWhatConcernsItsSite(t *testing.T) {
	c := labtest.Start(t, strings.Fields("--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --rtt 0 --node-memory 512MB --dead-after 5m")...)
	open := []clientv3.Cmp{clustermap.FenceOf(nil).Open(), clientv3.Compare(clientv3.CreateRevision("g"), ">", 0)}
	for group, try := range []func(healerOfA){healerOfA.tryTheMap, healerOfA.tryTheCatalog} {
		h := healerOfA{t, c, fixture.DialAs(c, "a-healer1", group), fixture.DialAs(c, "admin", group), open[group]}
		defer h.healer.Close()
		defer h.operator.Close()
		c.Eventually("", func() error { _, err := h.healer.Txn(t.Context()).Commit(); return err })
		h.mayNotPut("a key that nobody uses", "z", nil)
		try(h)
	}
}

func (h healerOfA) tryTheMap() {
	h.mayNotRevoke("leader/1")
	h.c.Lab("kill", labtest.Names(h.c.Processes("healer", ""))...) // so that the records stay as they are read
	_, file := fixture.Stolen(h.c, "admin")
	encode := func(value any) []byte {
		encoded, err := cbor.Marshal(value)
		h.c.Must(err)
		return slices.Concat(h.get("m/next").Value[:1], encoded)
	}
	v := h.c.Map().Volumes[1]
	inA, inB := v.Index(0)*v.Width(), v.Index(1)*v.Width()
	moved := *v
	moved.Epoch, moved.Moved, moved.Nodes = v.Epoch+1, v.Epoch+1, slices.Clone(v.Nodes)
	slices.Reverse(moved.Nodes[inB:][:v.Width()])
	abroad := *v
	abroad.ID, abroad.Nodes = 1000, slices.Clone(v.Nodes)
	abroad.Nodes[inA], abroad.Nodes[inB] = v.Nodes[inB], v.Nodes[inA]

	h.mayNotPut("a move in site b", "m/v/1", encode(moved))
	h.mayNotPut("an intent of site b", "m/v/1", encode(v.Seal(1, nil)))
	h.mayNotPut("two slots on a node", "m/v/1", encode(v.Seal(0, []volume.Move{{Position: code.Position(inA), To: 7}, {Position: code.Position(inA + 1), To: 7}})))
	h.mayNotPut("a new volume with nodes in the wrong sites", "m/v/1000", encode(abroad))
	h.mayNotPut("a volume under another's key", "m/v/1001", encode(v))
	h.mayNotPut("an id that has been used", "m/next", encode(1))
	h.mayNotPut("the stamp", "m/stamp", h.get("m/stamp").Value)
	h.mayNotPut("the standing of a node of site b", fmt.Sprint("m/n/", file.Sites[1].Nodes[0].ID), encode(nil))
	for _, key := range []string{"m/d/1", "m/b/1/2", "m/p/1", "m/l/1", "m/w", "records/all/backups"} {
		h.mayNotPut("what operators or gateways set in "+key, key, encode(nil))
	}
	for _, key := range []string{"m/v/1", "m/next", "m/t/0", fmt.Sprint("m/n/", file.Sites[0].Nodes[0].ID), "history/a/head", "history/a/v/0"} {
		h.mayNotPut("junk in "+key, key, []byte("junk"))
	}
	h.c.Must(h.put("m/v/1", encode(v.Seal(0, nil))))
	h.mayNotDelete("m/v/1", "m/next", "m/stamp", "m/topology", "m/s/fence")
}

func (h healerOfA) tryTheCatalog() {
	hold, err := catalog.New([]*clientv3.Client{h.operator}).Hold(h.t.Context(), 0)
	h.c.Must(err)
	defer hold.End()
	held, err := h.operator.Get(h.t.Context(), "h", clientv3.WithPrefix())
	h.c.Must(err)
	h.mayNotRevoke(string(held.Kvs[0].Key))
	_, err = h.healer.Grant(h.t.Context(), 600)
	h.denied("to take a lease", err)
	for _, key := range []string{"g", string(held.Kvs[0].Key), "Ndeleted00", "~s/fence"} {
		h.mayNotPut(key, key, h.get("g").Value)
		h.mayNotDelete(key)
	}
}

package replay_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAVolumesTokensChangeOnlyWithASurveyOrARestart(t *testing.T) {
	labtest.Simulate(t, tiny, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e4, fixture.SmallObjects)
		withMetadata(t, c, func(cluster recovery.Cluster) error {
			via, gateway := cluster.Via(0), cluster.File.Sites[0].Gateways[0]
			name, last := stripe.Blob{segment}, make(map[volume.ID]stripe.Tokens)
			// changed stores files until one goes to a volume that had one before the last call.
			changed := func() bool {
				now := make(map[volume.ID]stripe.Tokens)
				for range 50 {
					name[15]++
					q := &protocol.PutFileRequest{Payload: wire.Payload{Chunks: [][]byte{{1}}}, Name: name, Urgent: true}
					stored, err := protocol.PutFile.Call(t.Context(), via, wire.Bulk, gateway, q)
					c.Must(err)
					given := stored.Tokens
					if given.Sum == 0 {
						t.Fatalf("volume %d gives no tokens", given.Volume)
					}
					before, known := last[given.Volume]
					if now[given.Volume] = given; known || len(last) == 0 {
						last = now
						return given != before
					}
					time.Sleep(time.Second)
				}
				t.Fatal("no volume is used twice")
				return false
			}
			list := func(reason stripe.ListFor) {
				_, err := protocol.ListFiles.Call(t.Context(), via, wire.Bulk, gateway, &protocol.FilesPage{For: reason})
				c.Must(err)
			}
			changed()
			if list(stripe.ForTidying); changed() {
				t.Error("tidying's list has changed them")
			}
			if list(stripe.ForSurvey); !changed() {
				t.Error("a survey has not changed them")
			}
			identity, file := fixture.Stolen(c, cluster.File.Sites[1].Gateways[0].Name)
			surveyor := wire.NewClient(func() *topology.Cluster { return file }, gateway.Site, identity)
			defer surveyor.Close()
			_, err := protocol.RememberedEnd.Call(t.Context(), surveyor, wire.Control, gateway, new(wire.Empty))
			if c.Must(err); !changed() {
				t.Error("a survey that has reached the gateway and none of the holders has not changed them")
			}
			c.Lab("kill", c.Nodes(c.Sites[1])...)
			c.Lab("start", c.Nodes(c.Sites[1])...)
			if time.Sleep(3 * time.Second); !changed() {
				t.Error("the restart of another site's holders has not changed them")
			}
			return nil
		})
	})
}

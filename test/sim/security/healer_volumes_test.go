package security_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// usurper leads site a in the place of its healers, and is held to the members' rules.
type usurper struct {
	*clustermap.Map
	term  *clustermap.Term
	nodes *wire.Client
}

// usurp calls f once the thief leads.
func usurp(t *testing.T, c *labtest.Cluster, f func(context.Context, usurper)) {
	c.Lab("kill", labtest.Names(c.Processes("healer", "a"))...)
	_, file := fixture.Stolen(c, "a-healer1")
	m := clustermap.New(mapAsHealer(t, c), slog.New(slog.DiscardHandler))
	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	following.Go(func() { m.Follow(ctx) })
	m.Lead(ctx, file.Process("a-healer1"), func(ctx context.Context, term *clustermap.Term) {
		defer stop()
		f(ctx, usurper{m, term, nodesAsHealer(t, c)})
	})
}

func (u usurper) change(ctx context.Context, v *volume.Volume, f func(*volume.Volume) *volume.Volume) {
	_ = u.term.Update(ctx, v.ID, func(v *volume.Volume) (*volume.Volume, error) { return f(v), nil })
}

func (u usurper) seal(ctx context.Context, v *volume.Volume, epoch volume.Epoch) {
	p := code.Position(v.Index(0) * v.Width())
	_, _ = protocol.List.CallNode(ctx, u.nodes, wire.Control, v.Nodes[p], &protocol.ListRequest{Slot: v.Slot(p), Epoch: epoch})
}

// take begins to take over a share of a volume that site a is not in.
func (u usurper) take(ctx context.Context, v *volume.Volume, site *topology.Site) {
	var moves []volume.Move
	for p := range v.Positions(v.Sites[0]).All() {
		moves = append(moves, volume.Move{Position: p, To: site.Nodes[p].ID})
	}
	u.change(ctx, v, func(v *volume.Volume) *volume.Volume { return v.Take(0, v.Sites[0], moves) })
}

// The thief does the same to every volume, as soon as it is opened. A write can slip into a new volume before that, until the
// nodes have all the slots that they may. To spare the test those minutes, no other healer runs, and so none asks for more.
func TestAHealerThatSpoilsEveryVolumeStopsNoOtherSitesWrites(t *testing.T) {
	writeBesideSpoiledVolumes(t, fixture.TinySites)
}

func writeBesideSpoiledVolumes(t *testing.T, flags string) {
	t.Parallel()
	for name, spoil := range map[string]func(context.Context, usurper, *volume.Volume){
		"it closes them": func(ctx context.Context, u usurper, v *volume.Volume) {
			u.change(ctx, v, func(v *volume.Volume) *volume.Volume { return v.Seal(0, nil) })
		},
		"it seals a node ahead of the map": func(ctx context.Context, u usurper, v *volume.Volume) { u.seal(ctx, v, v.Epoch+1000) },
		"it keeps raising their epochs": func(ctx context.Context, u usurper, v *volume.Volume) {
			for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
				u.seal(ctx, v, u.Snapshot().Volumes[v.ID].Epoch+2)
				u.change(ctx, v, func(v *volume.Volume) *volume.Volume { next := *v; next.Epoch++; return &next })
			}
		},
		"it names a node that does not exist": func(ctx context.Context, u usurper, v *volume.Volume) {
			u.change(ctx, v, func(v *volume.Volume) *volume.Volume {
				next := *v
				next.Epoch, next.Moved, next.Nodes = v.Epoch+1, v.Epoch+1, slices.Clone(v.Nodes)
				next.Nodes[v.Index(0)*v.Width()] = 1
				return &next
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				_, file := fixture.Stolen(c, "a-healer1")
				c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
				usurp(t, c, func(ctx context.Context, u usurper) {
					var thief sync.WaitGroup
					defer thief.Wait()
					ctx, stop := context.WithCancel(ctx)
					defer stop()
					thief.Go(func() {
						for seen := make(map[volume.ID]bool); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
							for id, v := range u.Snapshot().Volumes {
								if !seen[id] && v.Index(0) >= 0 {
									thief.Go(func() { spoil(ctx, u, v) })
								} else if !seen[id] {
									thief.Go(func() { u.take(ctx, v, file.Sites[0]) })
								}
								seen[id] = true
							}
						}
					})
					time.Sleep(2 * time.Second)
					for i := range 12 {
						o, began := load.Object{Key: fmt.Sprint("k", i), Size: []int64{2000, 2e6}[i%2]}, time.Now()
						c.Must(c.At(c.Sites[1+i%3])[0].Put(ctx, o))
						c.Note("a PUT took %v, and there are %d volumes", time.Since(began), len(u.Snapshot().Volumes))
						c.Stored = append(c.Stored, o)
					}
				})
				c.Verify(c.At("b"))
			})
		})
	}
}

// So it can neither lay volumes out badly, nor use up their ids or the nodes' slots. Nor can it void the gateways' openings
// by writing the topology again and again.
func TestAHealerOpensNoVolume(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		usurp(t, c, func(ctx context.Context, u usurper) {
			denied := func(what string, err error) {
				if status.Code(err) != codes.PermissionDenied {
					t.Errorf("%s gives %v", what, err)
				}
			}
			v := *u.Snapshot().Volumes[1]
			v.ID = u.Snapshot().NextVolume
			denied("a new volume", u.term.Create(ctx, u.Snapshot(), []*volume.Volume{&v}))
			e := u.Snapshot().Edition
			denied("the same topology", clustermap.SetEdition(ctx, mapAsHealer(t, c), u.Snapshot(), e))
			e.Version++
			denied("an unsigned topology", clustermap.SetEdition(ctx, mapAsHealer(t, c), u.Snapshot(), e))
		})
	})
}

func TestNoDetourLeavesOutASecondSite(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Lab("kill", append(labtest.Names(c.Processes("healer", "")), "d-gateway1")...)
		usurp(t, c, func(ctx context.Context, u usurper) {
			var client sync.WaitGroup
			defer client.Wait()
			client.Go(func() { _ = c.At("b")[0].Put(ctx, load.Object{Key: "k", Size: 2000}) })
			for range 150 {
				time.Sleep(100 * time.Millisecond)
				for _, v := range u.Snapshot().Volumes {
					if len(v.Sites) < topology.LeastSites {
						t.Fatalf("volume %d lies in the sites %v", v.ID, v.Sites)
					} else if v.Open() {
						u.change(ctx, v, func(v *volume.Volume) *volume.Volume { return v.Seal(0, nil) })
					}
				}
			}
		})
	})
}

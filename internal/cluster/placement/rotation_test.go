package placement_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

// rotate sends writes through gateways at random, at full size. It gives the bytes that each volume got in each of 100 turns.
func rotate(t *testing.T, kind placement.Kind, perSecond, fragmentBytes int) (turns []map[*volume.Volume]int) {
	c := simulate.Uniform("local", 4, 300, 40, 15e12, 0)
	coded, volumes := placement.NewHealth(c, views{0: {}, 1: {}, 2: {}, 3: {}}), map[volume.ID]*volume.Volume{}
	topUp(coded, volumes)
	topUp(coded.For(placement.Copies), volumes)
	writable, err := coded.For(kind).Writable(volumes)
	if err != nil || coded.For(kind).Shortfall(volumes) != 0 || len(volumes) > 200 {
		t.Fatalf("%d volumes: %v", len(volumes), err)
	}
	random, gateways := rand.New(rand.NewPCG(1, 1)), make([]placement.Rotation, len(c.Sites)*len(c.Sites[0].Gateways))
	for i := range gateways {
		gateways[i] = placement.Rotation{Kind: kind, Next: random.IntN(1 << 20)}
	}
	for turn := range 100 {
		got, began := map[*volume.Volume]int{}, time.Unix(1e9, 0).Add(time.Duration(turn)*disktime.Turn)
		for n := range perSecond * int(disktime.Turn/time.Second) {
			at := began.Add(time.Duration(n) * time.Second / time.Duration(perSecond))
			got[writable[gateways[random.IntN(len(gateways))].Together(c, fragmentBytes, at, false).Among(writable)]] += fragmentBytes
		}
		turns = append(turns, got)
	}
	return turns
}

// byNode adds up what all turns gave each node.
func byNode(turns []map[*volume.Volume]int) []int {
	bytes := map[topology.NodeID]int{}
	for _, turn := range turns {
		for v, got := range turn {
			for _, n := range v.Nodes {
				bytes[n] += got
			}
		}
	}
	return slices.Collect(maps.Values(bytes))
}

func TestFewVolumesTakeCopiesAtATimeAndAllDisksTakeTurns(t *testing.T) {
	turns := rotate(t, placement.Copies, 4000, 1)
	for _, turn := range turns {
		if len(turn) != 3 {
			t.Fatalf("%d volumes take writes at once", len(turn))
		}
	}
	if counts := byNode(turns); len(counts) < 1150 || slices.Max(counts) > 6*8000/3+100 {
		t.Errorf("%d nodes took copies, and one took %d", len(counts), slices.Max(counts))
	}
}

func TestImagesGoToTwoVolumesAtATimeAndFillAllEvenly(t *testing.T) {
	active, filled := 0, map[*volume.Volume]int{}
	for _, turn := range rotate(t, placement.Coded, 80, 2e6) {
		active += len(turn)
		for v, got := range turn {
			filled[v] += got
		}
	}
	if active > 250 {
		t.Errorf("%d volumes took writes in 100 turns", active)
	}
	const mean = 100 * 160 * 2e6 / 50
	if bytes := slices.Collect(maps.Values(filled)); len(bytes) != 50 || slices.Min(bytes) < 0.85*mean || slices.Max(bytes) > 1.15*mean {
		t.Errorf("%d volumes took from %d to %d bytes", len(bytes), slices.Min(bytes), slices.Max(bytes))
	}
}

func TestAFloodGoesToAsManyVolumesAsItNeeds(t *testing.T) {
	for _, turn := range rotate(t, placement.Coded, 1000, 2e6)[1:] {
		if most := slices.Max(slices.Collect(maps.Values(turn))); most > disktime.TurnBytes*11/10 {
			t.Fatalf("a volume's nodes got %d bytes in one turn", most)
		}
	}
}

// open makes volumes with these ids.
func open(c *topology.Cluster, ids []int) (volumes []*volume.Volume) {
	for _, id := range slices.Sorted(slices.Values(ids)) {
		volumes = append(volumes, &volume.Volume{ID: volume.ID(id), Shape: c.Shape(4)})
	}
	return volumes
}

func TestGatewaysWhoseListsDifferStillWriteToFewVolumes(t *testing.T) {
	c, random := simulate.Uniform("local", 4, 300, 40, 15e12, 0), rand.New(rand.NewPCG(1, 1))
	all, active := open(c, random.Perm(50)), 0
	for turn := range 100 {
		got := map[*volume.Volume]bool{}
		for range 64 {
			stale := random.IntN(len(all))
			list, gateway := slices.Delete(slices.Clone(all), stale, stale+random.IntN(2)), placement.Rotation{Next: random.IntN(1 << 20)}
			got[list[gateway.Together(c, 1, time.Unix(1e9, 0).Add(time.Duration(turn)*disktime.Turn), false).Among(list)]] = true
		}
		active += len(got)
	}
	if active > 300 {
		t.Errorf("%d volumes took writes in 100 turns, where 200 is the least", active)
	}
}

func TestVolumesWithScatteredIDsAllHaveTurns(t *testing.T) {
	c, random := simulate.Uniform("local", 4, 300, 40, 15e12, 0), rand.New(rand.NewPCG(1, 1))
	all, turns := open(c, random.Perm(5000)[:50]), make([]int, 50)
	var gateway placement.Rotation
	for turn := range 5000 {
		for range 2 {
			turns[gateway.Together(c, 1, time.Unix(1e9, 0).Add(time.Duration(turn)*disktime.Turn), false).Among(all)]++
		}
	}
	if slices.Min(turns) < 100 || slices.Max(turns) > 300 {
		t.Errorf("volumes had from %d to %d turns, for a mean of 200", slices.Min(turns), slices.Max(turns))
	}
}

func TestWithASiteShortAVolumeGetsOneRoundOfWritesAtATime(t *testing.T) {
	c, random := simulate.Uniform("local", 4, 300, 40, 15e12, 0), rand.New(rand.NewPCG(1, 1))
	if !placement.NewHealth(c, views{0: {}, 1: {}, 2: {}}).SiteShort() || placement.NewHealth(c, views{0: {}, 1: {}, 2: {}, 3: {}}).SiteShort() {
		t.Error("a site is short only if it is out")
	}
	all, gateways, got := open(c, random.Perm(50)), [8]placement.Rotation{}, map[int]int{}
	for n := range 160 {
		at := time.Unix(1e9, 0).Add(time.Duration(n) * disktime.Turn / 160)
		got[gateways[n%len(gateways)].Together(c, 1, at, true).Among(all)]++
	}
	if most := slices.Max(slices.Collect(maps.Values(got))); len(got) != 16 || most > 12 {
		t.Errorf("%d volumes took writes in two seconds, and one took %d", len(got), most)
	}
}

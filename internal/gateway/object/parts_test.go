package object

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

// dyingOwner takes a part, and dies without saying where it has stored it. The part's client hangs up meanwhile.
type dyingOwner struct {
	Sites
	Registry
	hangUp func()
}

func (dyingOwner) Owner([]byte) *topology.Process { return new(topology.Process) }

func (dyingOwner) AnnouncePart(context.Context, *topology.Process, *protocol.Announcement) error {
	return nil
}

func (d dyingOwner) PassPart(context.Context, *topology.Process, *protocol.PackRequest) (stripe.Extent, error) {
	d.hangUp()
	return stripe.Extent{}, io.ErrUnexpectedEOF
}

func (dyingOwner) NewBlob(ctx context.Context, _ stripe.Group) (stripe.Blob, error) {
	return stripe.Blob{}, ctx.Err()
}

// The nodes may have the owner's copy, on which no verdict can be stored. So the client must not hear a refusal.
func TestAPartWhoseOwnerDiedIsInDoubt(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	owner := dyingOwner{hangUp: hangUp}
	a := &Archive{Config: Config{Keys: writersKeys, Sites: owner, Registry: owner}, uploads: admission.NewShare(1 << 30)}
	label := stripe.Label{Bucket: "bucket", Key: "key", Upload: "upload", Part: 1, Framing: stripe.Authenticated}
	if _, err := a.writePart(ctx, 0, label, &source{body: strings.NewReader("part")}, 4); !errors.Is(err, catalog.ErrUnknown) {
		t.Errorf("it gives %v, which is answered as a refusal", err)
	}
}

// partGateway is one whose nodes all store their fragments, but for one that gives another answer.
type partGateway struct {
	*refusing
	Registry
	archive  *Archive
	pass     func(*protocol.PackRequest) (stripe.Extent, error) // nil if it owns the upload
	refusal  error                                              // to store a verdict
	verdicts int
}

func newPartGateway(answer protocol.Outcome) *partGateway {
	file, m := simulate.Uniform("mbr", 3, 3, 1, 1, 0), clustermap.New(nil, nil)
	file.PerSite, file.CopiesUpTo, file.Timing.AbandonAfter = 3, 0, time.Hour
	v := &volume.Volume{ID: 1, Shape: file.Shape(3), Sites: []topology.SiteID{0, 1, 2}}
	for p := range 9 {
		v.Nodes = append(v.Nodes, file.Sites[p/3].Nodes[p%3].ID)
	}
	m.Snapshot().Volumes[v.ID] = v
	g := &partGateway{refusing: &refusing{
		answering: answering{last: answer, peers: new(health.Table)}, times: math.MaxInt,
		health: placement.NewHealth(file, map[topology.SiteID]placement.View{0: {}, 1: {}, 2: {}}),
	}}
	g.archive = New(Config{Cluster: func() *topology.Cluster { return file }, Map: m, Keys: writersKeys, Sites: g, Registry: g, Log: slog.New(slog.DiscardHandler)})
	return g
}

func (g *partGateway) write(ctx context.Context, size int) (stripe.Written, error) {
	label := stripe.Label{Bucket: "bucket", Key: "key", Upload: "upload", Part: 1}
	return g.archive.Write(ctx, 0, label, strings.NewReader(strings.Repeat("x", size)), int64(size))
}

func (g *partGateway) Owner([]byte) *topology.Process {
	if g.pass == nil {
		return nil
	}
	return new(topology.Process)
}

func (*partGateway) AnnouncePart(context.Context, *topology.Process, *protocol.Announcement) error {
	return nil
}

func (g *partGateway) PassPart(_ context.Context, _ *topology.Process, q *protocol.PackRequest) (stripe.Extent, error) {
	return g.pass(q)
}

func (*partGateway) NewBlob(_ context.Context, group stripe.Group) (stripe.Blob, error) {
	return stripe.NewBlob(group, time.Now()), nil
}

func (*partGateway) Renew(context.Context, stripe.Blob) error    { return nil }
func (*partGateway) Release(context.Context, []stripe.Ref) error { return nil }

func (g *partGateway) Refuse(ctx context.Context, _ stripe.Label) error {
	g.verdicts++
	return errors.Join(ctx.Err(), g.refusal)
}

func TestAPartThatFailsOnTheNodesComesWithAnExtentForItsVerdict(t *testing.T) {
	for _, size := range []int{1000, ShortRun + 1} { // in a pack, and in a stripe of its own
		synctest.Test(t, func(t *testing.T) {
			w, err := newPartGateway(protocol.Full).write(t.Context(), size)
			if !errors.Is(err, stripe.ErrNoSpace) || len(w.Extents) != 1 {
				t.Errorf("a part of %d bytes gives %+v, %v", size, w, err)
			}
		})
	}
}

func TestAPartIsDatedBeforeItsOwnerHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, sent := newPartGateway(protocol.Durable), time.Now().UnixMilli()
		var passed stripe.Label
		g.pass = func(q *protocol.PackRequest) (stripe.Extent, error) {
			passed = q.Label
			return stripe.Extent{}, nil
		}
		if _, err := g.write(t.Context(), 1000); err != nil || passed.Received != sent {
			t.Errorf("a part of %d is passed on as %+v: %v", sent, passed, err)
		}
	})
}

func TestOnlyAnOwnersOwnRefusalRulesOutAStrayCopy(t *testing.T) {
	refusal := &wire.RemoteError{Call: "pack", Text: "the archive is full"}
	for answer, stray := range map[error]bool{refusal: false, io.ErrUnexpectedEOF: true, errors.Join(refusal): true} {
		synctest.Test(t, func(t *testing.T) {
			roomy, full := newPartGateway(protocol.Durable), newPartGateway(protocol.Full)
			roomy.pass = func(*protocol.PackRequest) (stripe.Extent, error) { return stripe.Extent{}, answer }
			full.pass = roomy.pass
			if w, err := roomy.write(t.Context(), 1000); err != nil || w.Stray != stray {
				t.Errorf("after %q, a gateway with room gives %+v, %v", answer, w, err)
			}
			_, err := full.write(t.Context(), 1000)
			if errors.Is(err, catalog.ErrUnknown) != stray || errors.Is(err, stripe.ErrNoSpace) == stray {
				t.Errorf("after %q, one without gives %v", answer, err)
			}
		})
	}
}

func TestAnOwnerRefusesAPartThatReachedTheNodesOnlyAfterItsVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		nodes   protocol.Outcome
		givenUp bool
		refusal error
	}{
		"a node is full":             {nodes: protocol.Full},
		"the part's gateway is gone": {nodes: protocol.Durable, givenUp: true},
		"the verdict fails too":      {nodes: protocol.Full, refusal: stripe.ErrNoPlacement},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, owner := newPartGateway(protocol.Durable), newPartGateway(c.nodes)
			owner.refusal = c.refusal
			call, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			if c.givenUp {
				giveUp()
			}
			var packed *protocol.Packed
			g.pass = func(q *protocol.PackRequest) (stripe.Extent, error) {
				packed, _ = owner.archive.ServePack(call, q)
				return stripe.Extent{}, nil
			}
			g.write(t.Context(), 1000)
			stray := packed != nil && packed.Stray
			if owner.verdicts != 1 || stray != (c.refusal != nil) || packed != nil && !stray {
				t.Errorf("if %s, it tries %d verdicts and answers %+v", name, owner.verdicts, packed)
			}
		})
	}
}

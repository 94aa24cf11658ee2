package object

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// dyingOwner takes a part, and dies without saying where it has stored it. The part's client hangs up meanwhile.
type dyingOwner struct {
	Sites
	Ledger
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
	bug.Known(t, "refused_part_of_dead_owner")
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	owner := dyingOwner{hangUp: hangUp}
	a := &Archive{Config: Config{Sites: owner, Ledger: owner}, uploads: admission.NewShare(1 << 30)}
	label := stripe.Label{Bucket: "bucket", Key: "key", Upload: "upload", Part: 1, MACs: 1}
	if _, err := a.writePart(ctx, 0, label, &source{body: strings.NewReader("part")}, 4); !errors.Is(err, catalog.ErrUnknown) {
		t.Errorf("it gives %v, which is answered as a refusal", err)
	}
}

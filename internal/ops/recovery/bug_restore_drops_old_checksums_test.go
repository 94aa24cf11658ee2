package recovery

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// This is all that 0.1.0 put on the nodes for a PUT with a SHA-256. It put the same there for one with a CRC32, or with none.
func TestAnObjectOfAnEarlierReleaseIsRestoredWithItsChecksum(t *testing.T) {
	bug.Known(t, "restore_drops_old_checksums")
	only := source{listed: listed{Entry: stripe.Entry{ID: stripe.NewBlob(1, at(10)).Stripe(0)}}}
	writes := must(readBlob([]source{only}, func(from source) ([]run, error) {
		label, data := stripe.Label{Bucket: "b", Key: "k", Length: 3, Last: true}, make([]byte, 200)
		copy(data[label.Room():], "abc")
		stripe.SealRun(from.ID, data, 0, label)
		return openStripe(from.ID, 1, 1, data)
	}))
	if got := objectOf(writes[0], catalog.Headers{}).Object.Checksum; got.Algorithm != "SHA256" {
		t.Errorf("its checksum is %+v", got)
	}
}

package catalog

import (
	"os"
	"os/exec"
	"testing"

	"github.com/regrow-archive/regrow/internal/meta/metatest"
)

// etcdOnly are about etcd's quota, its bundles and its tally. totals_test.go has their like for a ledger.
const etcdOnly = "^(TestAnErasedGroupIsRestoredWithinTheQuotaThatHeldIt|TestAnImageKeepsLittleMoreThanOneKey|" +
	"TestUsageIsExactWhateverHappensToItsTally|TestOnlyAQuorumSaysThatABucketIsFull)$"

// The second run has no race detector, which would only watch the same catalog again.
func TestEveryTestPassesOnALedgersStoreToo(t *testing.T) {
	if metatest.OnLedger() {
		t.Skip("this is that run")
	}
	t.Parallel()
	again := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-skip", etcdOnly)
	again.Env = append(os.Environ(), "REGROW_TEST_STORE=ledger")
	if out, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

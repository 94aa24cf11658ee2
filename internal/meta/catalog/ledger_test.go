package catalog

import (
	"os"
	"os/exec"
	"testing"

	"github.com/regrow-archive/regrow/internal/meta/metatest"
)

// The second run has no race detector, which would only watch the same catalog again. It leaves out the one test that is
// about etcd's own quota.
func TestEveryTestPassesOnALedgersStoreToo(t *testing.T) {
	if metatest.OnLedger() {
		t.Skip("this is that run")
	}
	t.Parallel()
	again := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-skip", "^TestAnErasedGroupIsRestoredWithinTheQuotaThatHeldIt$")
	again.Env = append(os.Environ(), "REGROW_TEST_STORE=ledger")
	if out, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

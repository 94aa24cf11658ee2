package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestNothingIsFreedUnderAPermitOnceItIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, freed := newPermit(), make(chan struct{}, 10)
		old := p.get()
		free := func(shown protocol.Permit) (outdated bool) {
			outdated, _ = p.use(t.Context(), shown, func() error { time.Sleep(time.Minute); freed <- struct{}{}; return nil })
			return outdated
		}
		go free(old)
		synctest.Wait()
		if err := p.revoke(t.Context()); err != nil || len(freed) != 1 {
			t.Fatalf("it has not waited for the call under way: %v", err)
		}
		if !free(old) || !free(0) || !free(newPermit().get()) || len(freed) != 1 {
			t.Error("another permit was taken")
		}
		if free(p.get()) || len(freed) != 2 {
			t.Error("the new permit was refused")
		}
	})
}

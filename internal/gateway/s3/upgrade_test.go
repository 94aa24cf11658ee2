package s3

import (
	"context"
	"net/http"
	"testing"

	"google.golang.org/grpc/metadata"

	"github.com/regrow-archive/regrow/internal/etcd/access"
)

func TestAReadWaitsForTheArchiveOnlyOnceNoLedgerCanBeOld(t *testing.T) {
	for _, old := range []bool{true, false} {
		s := &server{Options: Options{LogRoom: func(context.Context, bool) error { return nil }, OldLedgers: func() bool { return old }}}
		r := &request{ctx: t.Context()}
		err := s.prepareLog(r, &operation{method: http.MethodGet, target: onObject})
		sent, _ := metadata.FromOutgoingContext(r.ctx)
		if skips := access.TakesUnarchived(metadata.NewIncomingContext(r.ctx, sent)); err != nil || skips != old {
			t.Errorf("with old ledgers %v, a read skips the wait: %v (%v)", old, skips, err)
		}
	}
}

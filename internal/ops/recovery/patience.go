package recovery

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/control/clock"
)

// startPatience is how long a step is tried again after its first timeout. A restore comes straight after many processes have
// started, and on busy machines those take half a minute to answer.
const startPatience = time.Minute

// Patiently runs a step, which must be safe to repeat, until it ends with something other than a lack of answers.
func Patiently(ctx context.Context, progress Progress, waitsFor string, step func() error) error {
	err := step()
	for began := time.Now(); unanswered(err) && time.Since(began) < startPatience && pace.Sleep(ctx, time.Second) == nil; {
		progress("waiting for "+waitsFor, 0, 0)
		err = step()
	}
	return err
}

func unanswered(err error) bool {
	code := status.Code(err)
	if etcd, is := errors.AsType[rpctypes.EtcdError](err); is {
		code = etcd.Code()
	}
	return errors.Is(err, context.DeadlineExceeded) || code == codes.Unavailable || code == codes.DeadlineExceeded
}

// AgreedClock is for dating a loss, and never goes by this machine's clock alone. If that were slow, a search would take the
// lost deletes for ones that the catalog still knows, and undo them.
func (c Cluster) AgreedClock(ctx context.Context) (agreed *clock.Clock, err error) {
	err = Patiently(ctx, func(string, int, int) {}, "the gateways' clocks", func() error {
		if agreed = c.clock(ctx); !agreed.Agreed() {
			return fmt.Errorf("the loss cannot be dated, because no two sites' gateways agree on the time (%w). "+
				"Start them, and check their clocks", context.DeadlineExceeded)
		}
		return nil
	})
	return agreed, err
}

package s3

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestNodesWithNoRoomForTheLogGiveAnswersThatAClientCanActOn(t *testing.T) {
	var full atomic.Bool
	f := start(t, func(o *Options) {
		o.LogRoom = func(context.Context, bool) error {
			if full.Load() {
				return fmt.Errorf("%w: so delete objects", stripe.ErrNoSpace)
			}
			return nil
		}
	})
	exists := f.send(f.request("PUT", "", nil)).StatusCode
	full.Store(true)
	f.want(exists, "PUT", "", nil)
	f.want(507, "PUT", "-new", nil)
	if told := string(f.want(503, "DELETE", "/k", nil).body); strings.Contains(told, "delete objects") || !strings.Contains(told, "no room") {
		t.Errorf("a delete is told: %s", told)
	}
}

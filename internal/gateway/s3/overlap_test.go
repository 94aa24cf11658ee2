package s3

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestARepeatedCompletionIsNotRefusedForTheRoomOfItsOwnObject(t *testing.T) {
	var meanwhile atomic.Pointer[func()]
	f := start(t, func(o *Options) {
		_, o.Catalog = newSlowNodes(t)
		o.Catalog.RequireRoom(func(stripe.Group) bool { // which is asked after the parts are read, and before the quota
			if do := meanwhile.Swap(nil); do != nil {
				(*do)()
			}
			return false
		})
	})
	quota := func(bytes int64) error {
		return f.options.Catalog.Configure(t.Context(), bucket, func(s *catalog.Settings) { s.Quota = bytes })
	}
	u := f.createUpload("k", "", "")
	u.put(1, make([]byte, 600e3))
	f.must(quota(1e6))
	first := make(chan error, 1)
	// The first has no quota, so that it leaves no usage in the cache, as if it went through another gateway.
	meanwhile.Store(new(func() { first <- errors.Join(quota(0), second(u.complete()), quota(1e6)) }))
	f.must(second(u.complete()))
	f.must(<-first)
}

func TestABatchThatTheCatalogFailsInFullIsNoSuccess(t *testing.T) {
	down, unknown := catalog.ErrUnavailable, catalog.ErrUnknown
	for _, c := range []struct{ first, second, want error }{
		{down, down, down}, {down, unknown, unknown}, {unknown, down, unknown}, {nil, down, nil}, {down, nil, nil}, {errAccessDenied, down, nil},
	} {
		if got := failureOfBatch([]error{c.first, c.second}); got != c.want {
			t.Errorf("after %v and %v it gets %v", c.first, c.second, got)
		}
	}
}

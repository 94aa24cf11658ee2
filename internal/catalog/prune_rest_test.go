package catalog

import (
	"errors"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestPruneSaysWhenItHasLeftSomeForTheNextCall(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	entries := make([]clientv3.Op, 2*prunePage+1)
	for i := range entries {
		entries[i] = clientv3.OpPut(timeKey(logSpace, w.now())+fmt.Sprint(i), encode(logRecord{}))
	}
	w.must(w.home().writeAll(ctx, entries))
	if err := w.later(2*keepLog).prune(ctx, 2); !errors.Is(err, ErrMoreToPrune) || w.count(logSpace) != 1 {
		t.Fatalf("the first call left %d entries, and gave %v", w.count(logSpace), err)
	}
	if err := w.later(2*keepLog).prune(ctx, 2); err != nil || w.count(logSpace) != 0 {
		t.Errorf("the second call left %d entries, and gave %v", w.count(logSpace), err)
	}
}

package clustermap

import (
	"slices"
	"strings"
	"testing"
)

func TestHealersMayNotWriteWhatOperatorsSet(t *testing.T) {
	for _, key := range []string{drainKey(1), budgetKey(Link{1, 2}), pauseKey(1), limitKey(1), windowsKey} {
		if !slices.ContainsFunc(NotHealers(), func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			t.Errorf("a healer may write %s", key)
		}
	}
}

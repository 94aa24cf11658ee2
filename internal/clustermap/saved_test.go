package clustermap

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// It has no etcd, so it must refuse before it changes anything.
func TestAMapThatWouldNotLoadIsNotRestored(t *testing.T) {
	if err := Restore(t.Context(), nil, Saved{Volumes: map[volume.ID]*volume.Volume{1: {ID: 1}}}); err == nil {
		t.Error("a volume with no shape was taken")
	}
}

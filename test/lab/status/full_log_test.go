package status_test

import (
	"testing"
	"time"
)

func TestReadsGoOnWhileTheLogsGroupIsFull(t *testing.T) {
	c, kept := onAFullEtcd(t)
	for range 30 {
		c.Must(c.Clients[0].Get(t.Context(), kept))
		time.Sleep(time.Second)
	}
}

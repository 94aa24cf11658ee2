package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// awaitSpares returns once all that is stored has its spare parities, if the lab makes any.
func (t *Trial) awaitSpares(ctx context.Context) error {
	if t.cluster.Topology.Spares == 0 {
		return nil
	}
	var most int64
	advanced := time.Now()
	return t.cluster.flatOut(func() error {
		return t.cluster.poll(ctx, func(s *report.Status) (bool, error) {
			t.progress(Stage{Name: "making spare parities"}, int64(100*s.Spares.ReadyShare), 100)
			if s.Spares.Warning != "" {
				return false, fmt.Errorf("%s Raise --nodes-per-site or --racks-per-site, or give --spares 0", s.Spares.Warning)
			}
			if s.Spares.Bytes > most {
				most, advanced = s.Spares.Bytes, time.Now()
			}
			if time.Since(advanced) > stallLimit {
				return false, fmt.Errorf("only %.0f%% of the data got its spares; raise --node-capacity, or lower --data", 100*s.Spares.ReadyShare)
			}
			return s.Spares.ReadyShare == 1, nil
		})
	})
}

package healer

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/progress"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// estimator gives the task that follows what the jobs have left. It plans outside the lock.
func (h *leader) estimator() func(context.Context) error {
	var plans schedule.Plans
	return func(context.Context) error {
		h.lock()
		c, volumes, queue := h.cluster, h.snapshot.Volumes, h.core.Queue()
		h.mu.Unlock()
		jobs := make(map[volume.ID]progress.Work, len(queue))
		for _, j := range queue {
			v := volumes[j.Order.Volume]
			if v == nil || j.Bytes == 0 {
				continue
			}
			bytes, here := float64(j.Bytes), v.Positions(h.site)
			work := progress.Work{Disks: bytes * disktime.Swept(1, 1)} // of a plain copy
			// One plan stands for all with as many losses and spares.
			if lost := j.Order.Unusable.Intersect(here).Len(); lost > 0 {
				like := code.SetOf(slices.Collect(here.All())[:lost]...)
				if plan := plans.For(c, h.site, v).With(1<<j.Order.Spares-1).Plan(like, like); plan != nil {
					slot := bytes / float64(lost)
					work = progress.Work{Disks: slot * disktime.Swept(len(plan.Reads)+plan.Spares.Len(), lost), Links: slot * plan.CrossSite}
				}
			}
			jobs[v.ID] = work
		}
		h.lock()
		defer h.mu.Unlock()
		h.estimate.Note(time.Now(), jobs, float64(h.swept))
		h.swept = 0
		return nil
	}
}

package healer

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/clustermap"
)

// backlog is how much of the links' budgets may be asked for and still to come. Whatever is asked
// for shares the links equally and cannot be taken back, so a longer queue there would keep the
// most endangered stripes waiting behind safer ones, and none would finish until all did.
const backlog = 4 * time.Second

// applicant is a batch that waits for its turn on the links.
type applicant struct {
	job    *job
	bytes  int64
	answer chan error
}

// admit waits until a batch may ask other sites for so many bytes. Call leave when it has ended.
func (h *leader) admit(ctx context.Context, j *job, bytes int64) (leave func(), err error) {
	if bytes == 0 {
		return func() {}, nil
	}
	a := &applicant{j, bytes, make(chan error, 1)}
	h.mu.Lock()
	h.applicants = append(h.applicants, a)
	h.admitNext()
	h.mu.Unlock()
	defer context.AfterFunc(ctx, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.refuse(ctx.Err(), func(other *applicant) bool { return other == a })
	})()
	if err := <-a.answer; err != nil {
		return nil, err
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.crossing -= bytes
		h.admitNext()
	}, nil
}

// admitNext lets batches go while the backlog has room, those with the least margin first.
func (h *leader) admitNext() {
	h.refuse(errYielded, func(a *applicant) bool { return a.job.yielding })
	slices.SortStableFunc(h.applicants, func(a, b *applicant) int { return a.job.Urgency(b.job.Job) })
	for room := h.backlogBytes(); len(h.applicants) > 0 && (room == 0 || h.crossing < room); {
		h.crossing += h.applicants[0].bytes
		h.applicants[0].answer <- nil
		h.applicants = h.applicants[1:]
	}
}

func (h *leader) refuse(err error, which func(*applicant) bool) {
	h.applicants = slices.DeleteFunc(h.applicants, func(a *applicant) bool {
		refused := which(a)
		if refused {
			a.answer <- err
		}
		return refused
	})
}

// backlogBytes is zero if a link into this site has no cap.
func (h *leader) backlogBytes() (bytes int64) {
	c, m := h.Cluster(), h.Map.Snapshot()
	for _, from := range c.Sites {
		if from.ID == h.site {
			continue
		}
		budget := m.Budget(c, clustermap.Link{From: from.ID, To: h.site})
		if budget == 0 {
			return 0
		}
		bytes += budget * int64(backlog/time.Second)
	}
	return bytes
}

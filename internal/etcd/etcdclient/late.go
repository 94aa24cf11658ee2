package etcdclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/base/pace"
	estimate "github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

// noteLatency takes in how long a probe took. While the member in use is late, the others are probed too.
func (r *router) noteLatency(e *endpoint, h health, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if h < leaderless { // it cannot be chosen, however soon it said so
		e.latency.Refused()
		return
	}
	e.latency.Answered(time.Now(), took)
	r.judge(e)
}

// judge holds a member against what the others have lately shown. A client that is starved finds them all late in turn, and each
// move would break off its reads and watches. It needs the lock.
func (r *router) judge(e *endpoint) {
	now := time.Now()
	var others []*estimate.Latency
	for _, other := range r.endpoints {
		if other != e {
			others = append(others, &other.latency)
		}
	}
	if was := e.latency.Late(now); e.latency.Judge(now, estimate.UsualNoise(now, others)) > 0 && was == 0 {
		r.news.end()
	}
}

// judgeMeanwhile keeps the choice up to date while a probe is overdue, since the wait itself shows a delay.
func (r *router) judgeMeanwhile(ctx context.Context, e *endpoint) (stop func()) {
	r.mu.Lock()
	e.latency.Asked(time.Now())
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout) // after which it counts as silent
	timer := time.AfterFunc(estimate.Noticeable, func() {
		for pace.Sleep(ctx, estimate.Noticeable) == nil {
			r.mu.Lock()
			r.judge(e)
			r.rechoose(time.Now())
			r.mu.Unlock()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// watch times a call that needs the leader, at a member of the user's own etcd. That answers probes from memory even while its
// disk hangs, and does not say that it lags. So only real calls show it.
func (r *router) watch(e *endpoint, k etcdport.Kind) (ended func(error)) {
	if e.member || e.ledger || k == etcdport.LocalRead {
		return func(error) {}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	began := time.Now()
	e.askedAt = cmp.Or(e.askedAt, began)
	return func(err error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		withdrawn := e.askedAt.Equal(began) && time.Since(began) < etcdport.ProbeEvery
		if code := status.Code(err); withdrawn || code != codes.DeadlineExceeded && code != codes.Canceled && code != codes.Unavailable {
			e.askedAt = time.Time{}
		}
	}
}

// stuck says that the member has lately answered none of those calls for as long as a built-in one takes to say that it lags.
// It needs the lock.
func (e *endpoint) stuck(now time.Time) bool {
	if !e.askedAt.IsZero() && now.Sub(e.askedAt) >= etcdport.LagAfter {
		e.askedAt, e.stuckAt = time.Time{}, now
	}
	return now.Sub(e.stuckAt) < shunFor
}

// chooseInTime is choose, but leaves a late member for one that is as well and answers in under half its time. So it stays when
// the others are as late now and then, or are further away than it is late.
func chooseInTime(now time.Time, endpoints []*endpoint, current *endpoint) *endpoint {
	best := choose(endpoints, current)
	if best == nil || best.latency.Late(now) == 0 {
		return best
	}
	quicker := slices.DeleteFunc(slices.Clone(endpoints), func(e *endpoint) bool {
		asNoisy := !estimate.Outlying(best.latency.Late(now), e.latency.Noise(now))
		return e.health < best.health || asNoisy || 2*e.latency.Expected(now) >= best.latency.Expected(now)
	})
	if len(quicker) == 0 {
		return best
	}
	return chooseInTime(now, quicker, current)
}

// Late gives the members that the client has left for being late, with their delays.
func (c *Conn) Late() map[string]time.Duration {
	r := c.router
	r.mu.Lock()
	defer r.mu.Unlock()
	late := make(map[string]time.Duration)
	for _, e := range r.endpoints {
		if by := e.latency.Late(time.Now()); by > 0 && e.local && e != r.current && e.health >= shunned {
			late[e.name] = by
		}
	}
	return late
}

// Package monitor turns a cluster's status into what an operator wants to know: one verdict, the
// traffic on each link, and the repair bill. The console, `regrow status` and the metrics all say
// the same because they all ask here.
package monitor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

const (
	pollTimeout = 14 * time.Second
	promptWait  = 750 * time.Millisecond
	recentGap   = 5 * time.Second
	scrubMemory = 5 * time.Minute
	historyLen  = 150         // samples
	longestGap  = time.Minute // samples further apart say nothing about the present
)

// Sample is one look at the cluster. It is shared, so do not change it.
type Sample struct {
	Status    *report.Status // the latest answer, or nil if there has been none
	At        time.Time      // of that answer
	Err       error          // if the latest poll failed, in which case Status is old
	Late      bool           // the next answer has taken over twice as long as this one did
	Flows     []Flow         // one for each of Status.Links
	Paces     []Pace         // one for each of Status.Sites
	Remaining []int64        // bytes left to repair at the latest few answers, oldest first
}

// Flow is a link's traffic since the answer before, in bytes a second.
type Flow struct {
	report.Link
	Counted                      bool    // the sending site has gateways that report its bytes
	Known                        bool    // false until there are two answers that can be compared
	Foreground, Repair, Recoding float64 // the last is packing too
}

// Pace is what a site has done each second since the answer before.
type Pace struct {
	Known                           bool // as in Flow
	Reads, Writes, Rejected, Failed float64
	// Scrubbed is bytes. The scrub reads in long runs, far apart, so it is the mean of up to scrubMemory.
	Scrubbed, scrubSeconds float64
}

// next is not known if a process has come, gone or restarted, since the counters are sums over those that answer.
func (last Pace) next(before, now report.Site, seconds float64) Pace {
	p := Pace{Known: seconds > 0 && now.Gateways > 0 && before.Gateways == now.Gateways && maps.Equal(before.States, now.States)}
	rate := func(from, to int64) float64 {
		p.Known = p.Known && to >= from
		return float64(to-from) / seconds
	}
	from, to := before.Requests, now.Requests
	p.Reads, p.Writes = rate(from.Reads, to.Reads), rate(from.Writes, to.Writes)
	p.Rejected, p.Failed = rate(from.Rejected, to.Rejected), rate(from.Failed, to.Failed)
	p.scrubSeconds = min(last.scrubSeconds, scrubMemory.Seconds()) + seconds
	p.Scrubbed = last.Scrubbed + (rate(before.Scrub.Read, now.Scrub.Read)-last.Scrubbed)*seconds/p.scrubSeconds
	if !p.Known {
		return Pace{}
	}
	return p
}

// Monitor polls a cluster when asked, but no more often than its interval, however many ask.
// A poll reaches every node, so nothing is polled while nobody looks.
type Monitor struct {
	ctx      context.Context // not a viewer's, since all of them share a poll
	poll     func(context.Context) (*report.Status, error)
	interval time.Duration

	mu            sync.Mutex
	polling       chan struct{} // closed when the poll under way ends; nil if there is none
	began, polled time.Time     // when the last poll began, and when one last ended
	took          time.Duration // that one
	latest        Sample
}

// New returns a Monitor that gets its answers from poll, until ctx ends.
func New(ctx context.Context, poll func(context.Context) (*report.Status, error), interval time.Duration) *Monitor {
	return &Monitor{ctx: ctx, poll: poll, interval: interval}
}

// Latest returns a sample that is no older than the interval, or one that says why there is none.
func (m *Monitor) Latest() Sample {
	if polling, _ := m.refresh(); polling != nil {
		<-polling
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.latest
}

// Prompt is Latest for a page that keeps asking. A poll waits seconds for a site that has been cut off, and the page must not
// stay green meanwhile. So this soon gives the sample before, if that is recent, and says whether the next is overdue.
func (m *Monitor) Prompt() Sample {
	polling, recent := m.refresh()
	var impatient <-chan time.Time
	if recent {
		impatient = time.After(promptWait)
	}
	if polling != nil {
		select {
		case <-polling:
		case <-impatient:
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.latest
	s.Late = m.polling != nil && m.polling == polling && time.Since(m.began) > 2*m.took // so a large cluster may always take its time
	return s
}

// refresh begins a poll if one is due, and gives the one under way. It also says whether that follows closely on the last.
func (m *Monitor) refresh() (polling <-chan struct{}, recent bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.polling == nil && time.Since(m.polled) >= m.interval {
		m.polling, m.began = make(chan struct{}), time.Now()
		go m.pollOnce()
	}
	return m.polling, m.began.Sub(m.polled) < recentGap
}

func (m *Monitor) pollOnce() {
	ctx, cancel := context.WithTimeout(m.ctx, pollTimeout)
	defer cancel()
	status, err := m.poll(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.polled, m.took = time.Now(), time.Since(m.began)
	if err != nil {
		m.latest.Err = err
	} else {
		m.latest = m.latest.next(status, m.polled)
	}
	close(m.polling)
	m.polling = nil
}

func (s Sample) next(status *report.Status, at time.Time) Sample {
	if at.Sub(s.At) > longestGap {
		s = Sample{}
	}
	kept := s.Remaining[max(0, len(s.Remaining)+1-historyLen):]
	next := Sample{Status: status, At: at, Remaining: slices.Clone(kept)}
	if s.Status != nil && Reporting(s.Status) != Reporting(status) {
		next.Remaining = nil // a site that falls silent would look like progress
	}
	next.Remaining = append(next.Remaining, status.Repair.RemainingBytes)
	next.Paces = make([]Pace, len(status.Sites))
	for i, site := range status.Sites {
		if s.Status != nil && i < len(s.Status.Sites) && s.Status.Sites[i].Name == site.Name {
			next.Paces[i] = s.Paces[i].next(s.Status.Sites[i], site, at.Sub(s.At).Seconds())
		}
	}
	for _, link := range status.Links {
		counts := func(site report.Site) bool { return site.Name == link.From && site.Gateways > 0 }
		flow := Flow{Link: link, Counted: slices.ContainsFunc(status.Sites, counts)}
		i := slices.IndexFunc(s.Flows, func(f Flow) bool { return f.From == link.From && f.To == link.To })
		// The counters are sums over the gateways that answer, so they jump when one comes or goes.
		if i >= 0 && flow.Counted && gateways(s.Status) == gateways(status) {
			was := s.Flows[i]
			foreground, repair := link.ForegroundBytes-was.ForegroundBytes, link.RepairBytes-was.RepairBytes
			recoding := min(repair, max(0, link.RecodingBytes-was.RecodingBytes))
			if seconds := at.Sub(s.At).Seconds(); foreground >= 0 && repair >= 0 && seconds > 0 {
				flow.Known, flow.Foreground, flow.Repair = true, float64(foreground)/seconds, float64(repair-recoding)/seconds
				flow.Recoding = float64(recoding) / seconds
			}
		}
		next.Flows = append(next.Flows, flow)
	}
	return next
}

func gateways(s *report.Status) (n int) {
	for _, site := range s.Sites {
		n += site.Gateways
	}
	return n
}

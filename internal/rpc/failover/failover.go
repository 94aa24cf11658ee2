// Package failover gets an answer from any one of some processes that can stand in for each other, such as a site's gateways.
// The caller gives the order, and the call with its time limit.
package failover

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// ErrNobody is the outcome if there was no process to ask.
var ErrNobody = errors.New("no gateway answers")

// Call asks one process.
type Call[A any] = func(context.Context, *topology.Process) (A, error)

// Final marks a Call's error after which InTurn asks no other process.
func Final(err error) error { return final{err} }

type final struct{ error }

// InTurn asks one process after another until one answers, and otherwise gives the last error.
func InTurn[A any](ctx context.Context, order iter.Seq[*topology.Process], call Call[A]) (none A, err error) {
	for p := range order {
		if ctx.Err() != nil {
			return none, ctx.Err()
		}
		var answer A
		if answer, err = call(ctx, p); err == nil {
			return answer, nil
		} else if last, is := err.(final); is {
			return none, last.error
		}
	}
	return none, cmp.Or(ctx.Err(), err, ErrNobody)
}

// Hedged is InTurn, but also asks the next process once the last has taken so long. With no patience it asks all at once.
// The calls that are under way when it returns go on until ctx ends.
func Hedged[A any](ctx context.Context, order []*topology.Process, patience time.Duration, call Call[A]) (none A, err error) {
	type result struct {
		answer A
		err    error
	}
	results := make(chan result, len(order))
	for waiting := 0; len(order)+waiting > 0; {
		var late <-chan time.Time
		if len(order) > 0 {
			p := order[0]
			order, waiting, late = order[1:], waiting+1, time.After(patience)
			go func() {
				answer, err := call(ctx, p)
				results <- result{answer, err}
			}()
			if patience == 0 {
				continue
			}
		}
		select {
		case <-late:
		case r := <-results:
			if r.err == nil {
				return r.answer, nil
			}
			waiting, err = waiting-1, r.err
		}
	}
	return none, cmp.Or(err, ErrNobody)
}

// From is a list turned so that it begins with its nth element, counting round.
func From[T any](list []T, n int) []T {
	n %= max(len(list), 1)
	return slices.Concat(list[n:], list[:n])
}

// Sticky remembers who answered last in each site, so that a process that is down costs only one wait. The zero value is ready.
type Sticky struct{ last sync.Map }

// Order begins with the one that answered last, of some processes of one site.
func (s *Sticky) Order(ofSite []*topology.Process) []*topology.Process {
	return From(ofSite, max(0, slices.IndexFunc(ofSite, func(p *topology.Process) bool {
		name, _ := s.last.Load(p.Site)
		return name == p.Name
	})))
}

// Any is InTurn in a Sticky's order.
func Any[A any](ctx context.Context, s *Sticky, ofSite []*topology.Process, call Call[A]) (A, error) {
	return InTurn(ctx, slices.Values(s.Order(ofSite)), func(ctx context.Context, p *topology.Process) (A, error) {
		answer, err := call(ctx, p)
		if err == nil {
			s.last.Store(p.Site, p.Name)
		}
		return answer, err
	})
}

package monitor

import (
	"context"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
)

const (
	statementEvery = 10 * time.Second
	statementWait  = time.Second // a silent site must not hold up the page
)

// Statements returns a function that gives the latest bill, or nil if it could not be had. Nothing is polled while nobody looks.
func Statements(ctx context.Context, poll func(context.Context) (*bill.Statement, error)) func() *bill.Statement {
	var mu sync.Mutex
	var latest *bill.Statement
	var asked time.Time
	var coming chan *bill.Statement
	return func() *bill.Statement {
		mu.Lock()
		defer mu.Unlock()
		if len(coming) > 0 {
			latest, coming = <-coming, nil
		}
		if coming != nil || time.Since(asked) < statementEvery {
			return latest
		}
		answer := make(chan *bill.Statement, 1)
		asked = time.Now()
		go func() {
			s, _ := poll(ctx) // the status shows why no gateway answers
			answer <- s
		}()
		select {
		case latest = <-answer:
		case <-time.After(statementWait):
			coming = answer
		}
		return latest
	}
}

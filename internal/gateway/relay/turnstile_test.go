package relay

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestALinkServesTheOldestBatchFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, now := &turnstile{free: 3}, time.Now()
		done, _ := link.take(t.Context(), 1, now)
		served := make(chan int, 4)
		ask := func(ctx context.Context, age int) {
			if done, err := link.take(ctx, 3, now.Add(-time.Duration(age))); err == nil {
				served <- age
				done()
			}
		}
		impatient, giveUp := context.WithCancel(t.Context())
		go ask(impatient, 9)
		for _, age := range []int{1, 3, 2} {
			go ask(t.Context(), age)
			synctest.Wait()
		}
		giveUp()
		synctest.Wait()
		done()
		if order := []int{<-served, <-served, <-served}; !slices.Equal(order, []int{3, 2, 1}) {
			t.Errorf("batches were served in the order of ages %v", order)
		}
	})
}

package simulate

import (
	"fmt"
	"os"
	"testing"
)

func TestTheRoundsWithSpares(t *testing.T) {
	for i := range uint64(40) {
		for _, seed := range []uint64{7 * i, 7*i + 2, 7*i + 4} {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				r, err := newRun(seed, 0, nil)
				if err != nil {
					t.Fatal(err)
				}
				if os.Getenv("LOG") != "" {
					r.log = os.Stdout
				}
				for _, next := range []round{lastRounds[len(lastRounds)-3],lastRounds[len(lastRounds)-1]} {
					if r.play(next); r.err != nil {
						t.Fatalf("in the round %q: %v", next.name, r.err)
					}
				}
			})
		}
	}
}

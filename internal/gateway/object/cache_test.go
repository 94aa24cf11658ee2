package object

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// shelf is one extent behind a cache. Its first ten blocks are in the reader's site.
type shelf struct {
	t      *testing.T
	cache  *cache
	extent stripe.Extent
	framed []byte

	mu      sync.Mutex
	fetched []run
}

func newShelf(t *testing.T, size int64) *shelf {
	s := &shelf{t: t, cache: newCache(size), extent: stripe.Extent{Length: 300*stripe.BlockSize + 1, Framing: stripe.Authenticated}}
	s.framed = make([]byte, s.extent.End())
	rand.NewChaCha8([32]byte{}).Read(s.framed)
	return s
}

// read has each fetch end with what comes from outcome, if that is set.
func (s *shelf) read(first, last int, outcome chan error) error {
	b, want := blocks{s.extent, first, last}, s.extent.Framing.Frames(s.framed, first, last)
	far, got := make([]bool, b.count()), make([]byte, len(want))
	for i := range far {
		far[i] = first+i >= 10
	}
	err := s.cache.through(s.t.Context(), b, far, got, func(_ context.Context, r blocks, into []byte) error {
		s.mu.Lock()
		s.fetched = append(s.fetched, run{r.first, r.last})
		s.mu.Unlock()
		if outcome != nil {
			if err := <-outcome; err != nil {
				return err
			}
		}
		copy(into, s.extent.Framing.Frames(s.framed, r.first, r.last))
		return nil
	})
	if err == nil && !bytes.Equal(got, want) {
		s.t.Errorf("blocks %d to %d are wrong", first, last)
	}
	return err
}

func (s *shelf) expect(want ...run) {
	s.t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.SortFunc(s.fetched, func(a, b run) int { return cmp.Compare(a.first, b.first) }); !slices.Equal(s.fetched, want) {
		s.t.Errorf("fetched %v, not %v", s.fetched, want)
	}
	s.fetched = nil
}

func TestOnlyHolesAndNearBlocksAreFetched(t *testing.T) {
	s := newShelf(t, 64<<20)
	s.read(5, 20, nil)
	s.read(30, 40, nil)
	s.expect(run{5, 20}, run{30, 40})
	s.read(0, 300, nil)
	s.expect(run{0, 9}, run{21, 29}, run{41, 300})
	s.read(10, 300, nil)
	s.expect()
}

func TestReadsShareWhatIsOnItsWay(t *testing.T) {
	for _, failure := range []error{nil, errors.New("the first reader went away")} {
		synctest.Test(t, func(t *testing.T) {
			s, outcome := newShelf(t, 1), make(chan error) // too small to keep anything
			go s.read(20, 30, outcome)
			synctest.Wait()
			second := make(chan error)
			go func() { second <- s.read(25, 35, nil) }()
			synctest.Wait()
			s.expect(run{20, 30}, run{31, 35})
			outcome <- failure
			if err := <-second; err != nil {
				t.Error(err)
			}
			if synctest.Wait(); failure != nil {
				s.expect(run{25, 30})
			}
			if s.expect(); len(s.cache.flights) > 0 {
				t.Errorf("%d blocks are still on their way", len(s.cache.flights))
			}
		})
	}
}

func TestASmallReadDoesNotWaitForALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, outcome := newShelf(t, 64<<20), make(chan error)
		go s.read(0, 300, outcome)
		synctest.Wait()
		s.read(20, 30, nil)
		s.expect(run{0, 300}, run{20, 30})
		close(outcome)
	})
}

func TestCoverBridgesTheNarrowestGaps(t *testing.T) {
	var lacking []bool
	for _, c := range ".x.xx...x..x." {
		lacking = append(lacking, c == 'x')
	}
	for most, want := range map[int][]run{
		1: {{1, 11}}, 2: {{1, 4}, {8, 11}}, 3: {{1, 4}, {8, 8}, {11, 11}}, 9: {{1, 1}, {3, 4}, {8, 8}, {11, 11}},
	} {
		if got := cover(lacking, most); !slices.Equal(got, want) {
			t.Errorf("with at most %d runs: %v, not %v", most, got, want)
		}
	}
}

func TestABlockIsFarJustIfItsPlanCrossesALink(t *testing.T) {
	for _, profile := range []string{"rs", "msr", "mbr", "hybrid", "local"} {
		c, err := code.New(code.Shape{Profile: profile, Sites: 4, PerSite: 10})
		if err != nil {
			t.Fatal(err)
		}
		e := stripe.Extent{Offset: 100, Length: 1e6}
		partSize := c.PartSize(e.End())
		e.PartSize = uint32(partSize)
		for i, far := range outside(c, c.SiteSet(1), blocks{e, 0, int(e.Length) / stripe.BlockSize}) {
			offset, length := e.Blocks(i, i)
			plan, err := c.PlanRead(offset/partSize, (offset+length-1)/partSize-offset/partSize+1, code.Situation{Site: 1})
			if err != nil || far != (plan.Cost.CrossSite > 0) {
				t.Fatalf("%s: block %d is far: %v, but its plan says otherwise (%v)", profile, i, far, err)
			}
		}
	}
}

func TestACacheOwnerRefusesBlocksThatTheExtentLacks(t *testing.T) {
	a, one := &Archive{cache: newCache(1 << 20)}, stripe.Extent{Length: stripe.BlockSize}
	for _, q := range []protocol.BlocksRequest{
		{}, {Extent: one, First: -1}, {Extent: one, Last: 1}, {Extent: one, First: 1}, {Extent: stripe.Extent{Length: 1 << 31}},
	} {
		if _, err := a.ServeBlocks(t.Context(), &q); err == nil {
			t.Errorf("it answered %+v", q)
		}
	}
}

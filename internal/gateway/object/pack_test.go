package object

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const shortPart, encryptedPart = 20, 21

// packing has room for stripes of 80 bytes and for 200 in all. Parts have 10.
type packing struct {
	*packer
	t     *testing.T
	joins sync.WaitGroup

	mu      sync.Mutex
	stripes []string // when each left, and its parts
}

func (p *packing) announce(numbers ...int) {
	for _, n := range numbers {
		if err := p.packer.announce("upload", n, 10); err != nil {
			p.t.Error(err)
		}
	}
}

func (p *packing) arrive(numbers ...int) {
	for _, n := range numbers {
		p.joins.Go(func() {
			in := &part{label: stripe.Label{Upload: "upload", Part: n, Length: 10}, run: fmt.Appendf(nil, "%10d", n), copied: func() {}}
			if n == shortPart {
				in.label.Length = 5
			} else if n == encryptedPart {
				in.label.Framing = stripe.Encrypted
			}
			if e, err := p.join(in); err != nil || int(e[0].Offset) != n {
				p.t.Errorf("part %d got %+v, %v", n, e, err)
			}
		})
		synctest.Wait()
	}
}

func TestWhenAPackLeaves(t *testing.T) {
	for name, c := range map[string]struct {
		story func(*packing)
		want  []string
	}{
		"a lone part":                           {func(p *packing) { p.announce(2); p.arrive(2) }, []string{fmt.Sprint(shortLinger, " [2]")}},
		"a first part too short to be followed": {func(p *packing) { p.least = 11; p.announce(1); p.arrive(1) }, []string{"0s [1]"}},
		"the others are announced late": {func(p *packing) {
			p.arrive(1)
			time.Sleep(100 * time.Millisecond)
			p.arrive(2)
			time.Sleep(100 * time.Millisecond)
			p.arrive(shortPart)
		}, []string{"230ms [1 2 20]"}},
		"when the last has come": {func(p *packing) {
			p.announce(1, 2, 3)
			p.arrive(3, 1)
			time.Sleep(packWait/2 - longLinger)
			p.arrive(2)
		}, []string{"500ms [1 2 3]"}},
		"when it is full": {func(p *packing) {
			p.announce(1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
			p.arrive(1, 2, 3, 4, 5, 6, 7, 8, 9)
			time.Sleep(packWait/2 - longLinger)
			p.arrive(10)
		}, []string{"0s [1 2 3 4 5 6 7 8]", "500ms [9 10]"}},
		"encryption begins": {func(p *packing) { p.arrive(2, encryptedPart) }, []string{"0s [2]", fmt.Sprint(shortLinger, " [21]")}},
		"a part fails": {func(p *packing) {
			p.announce(1, 2)
			p.arrive(1)
			_ = p.packer.announce("upload", 2, 0)
		}, []string{fmt.Sprint(longLinger, " [1]")}},
		"a part stalls, and is waited for once": {func(p *packing) {
			p.announce(1, 2)
			p.arrive(1)
			time.Sleep(2*packWait - shortLinger)
			p.announce(3)
			p.arrive(3)
		}, []string{"1s [1]", "2s [3]"}},
		"its gateway dies":     {func(p *packing) { p.announce(1); time.Sleep(2 * announcedFor) }, nil},
		"a part is sent twice": {func(p *packing) { p.announce(1, 1); p.arrive(1, 1) }, []string{fmt.Sprint(longLinger, " [1 1]")}},
		"the memory is taken": {func(p *packing) {
			_ = p.packer.announce("other", 1, 195)
			if _, err := p.join(&part{run: make([]byte, 10)}); !errors.Is(err, errNoRoomToPack) {
				p.t.Errorf("got %v", err)
			}
			_ = p.packer.announce("other", 1, 0)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began, p := time.Now(), &packing{t: t, packer: &packer{longest: func() int { return 80 }, free: 200, packs: map[string]*pack{}}}
				p.store = func(_ context.Context, _ stripe.Group, data []byte, runs []stripe.Label) (extents []stripe.Extent, _ error) {
					p.mu.Lock()
					defer p.mu.Unlock()
					p.stripes = append(p.stripes, fmt.Sprint(time.Since(began), " ", strings.Fields(string(data))))
					for _, l := range runs {
						extents = append(extents, stripe.Extent{Offset: uint32(l.Part)})
					}
					return extents, nil
				}
				c.story(p)
				p.joins.Wait()
				p.packer.mu.Lock()
				defer p.packer.mu.Unlock()
				if !slices.Equal(p.stripes, c.want) || p.free != 200 || len(p.packs) > 0 {
					t.Errorf("stored %q, want %q; %d bytes are free, and %d packs open", p.stripes, c.want, p.free, len(p.packs))
				}
			})
		})
	}
}

func TestTenPartsDoNotWaitLongForAnEleventh(t *testing.T) {
	for parts, want := range map[int]time.Duration{9: longLinger, 10: shortLinger, 11: longLinger} {
		p := &pack{parts: slices.Repeat([]*part{{label: stripe.Label{Part: 1, Length: 5}}}, parts)}
		if got := p.linger(0); got != want {
			t.Errorf("%d parts wait %v, not %v", parts, got, want)
		}
	}
}

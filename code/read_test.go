package code

import (
	"bytes"
	"slices"
	"testing"
)

// readRange reads bytes of the data as a gateway does, with each window's plan run on only the window's bytes.
func (s *stripe) readRange(t *testing.T, offset, length int, at Situation) (got []byte, crossed int, nodes Set) {
	t.Helper()
	windows := s.Windows(s.partSize, offset, length)
	for _, w := range windows {
		narrow := &stripe{Code: s.Code, partSize: w.Length, fragments: s.fragments}
		if w.Length < s.partSize {
			narrow.fragments = nil
			for _, part := range split(s.fragments, s.partSize) {
				narrow.fragments = append(narrow.fragments, part[w.Offset:][:w.Length]...)
			}
		}
		plan := must(s.PlanRead(w.First, w.Count, at))
		var rows [][]byte
		for i, source := range plan.Sources {
			sent, slack := slices.Concat(narrow.fetch(source, new(traffic))...), plan.Slack(i, w.Slack)
			clear(sent[:slack.Head])
			clear(sent[len(sent)-slack.Tail:])
			rows = append(rows, split(sent, w.Length)...)
			if source.Site != at.Site {
				crossed += len(sent) - slack.Head - slack.Tail
			}
			for _, h := range source.Helpers {
				nodes = nodes.With(h.Position)
			}
		}
		got = append(got, slices.Concat(narrow.run(plan.Finish, rows)...)...)
	}
	if length == 0 {
		return nil, 0, nodes
	}
	return got[offset-windows[0].First*s.partSize-windows[0].Offset:][:length], crossed, nodes
}

func TestAnyRangeOfAnySizeFromAnySite(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		r, parts := seeded(), c.DataParts()
		for _, size := range []int{0, 1, 100, parts - 1, parts, parts + 1, 4096, 63 * parts, 65*parts - 7, 1<<20 + 1} {
			s := newStripe(c, size)
			for i := range 6 {
				offset, length := 0, size
				if i > 0 {
					offset = r.IntN(size + 1)
					length = r.IntN(size-offset+1) >> r.IntN(6)
				}
				at := Situation{Site: r.IntN(c.shape.Sites+1) - 1, Unusable: bunched(r, c, r.IntN(c.Tolerance()+1))}
				if got, _, _ := s.readRange(t, offset, length, at); !bytes.Equal(got, s.data[offset:][:length]) {
					t.Fatalf("wrong bytes: %d from %d of %d, in site %d without %v", length, offset, size, at.Site, at.Unusable)
				}
			}
		}
	})
}

func TestFullSizeStripes(t *testing.T) {
	t.Parallel()
	for _, profile := range Profiles() {
		s, r := newStripe(mustNew(t, Shape{profile, 4, 10, 0, 0, false}), 16<<20), seeded()
		lost := SetOf(1, 4, 6)
		s.repair(t, lost, Situation{Unusable: lost})
		for _, length := range []int{64 << 10, 100_000, 256 << 10, 1 << 20} {
			offset := r.IntN(len(s.data) - length)
			got, crossed, nodes := s.readRange(t, offset, length, Situation{Site: 3})
			if !bytes.Equal(got, s.data[offset:][:length]) || crossed > length || nodes.Len() > 3 {
				t.Errorf("%s: %d bytes from %d moved %d from nodes %v", profile, length, offset, crossed, nodes)
			}
		}
	}
}

func TestWholeStripeReadUsesItsOwnSite(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s, r := smallStripe(c), seeded()
		want := float64(c.DataParts())/float64(c.Parts()) - float64(c.Share())
		for site := range c.shape.Sites {
			for _, lost := range []Set{{}, sample(r, c.SiteSet(site), c.design.spare),
				sample(r, everything(c).Minus(c.SiteSet(site)), 2)} {
				if _, cost := s.read(t, 0, c.DataParts(), Situation{Site: site, Unusable: lost}); !near(cost.CrossSite, want) {
					t.Errorf("site %d without %v fetched %v, want %v", site, lost, cost.CrossSite, want)
				}
			}
		}
	})
}

func TestDegradedReadOfOnePartMovesLittle(t *testing.T) {
	// Parts, at most: across links for a reader in the damaged site and for one elsewhere, and from disks.
	for profile, most := range map[string][3]float64{
		"rs": {2, 2, 28}, "msr": {2, 2, 58}, "mbr": {2, 2, 83}, "hybrid": {0, 1, 9}, "local": {0, 1, 16},
	} {
		s := smallStripe(mustNew(t, Shape{profile, 4, 10, 0, 0, false}))
		for part := 0; part < s.DataParts(); part += 1 + s.planes/4 {
			lost, _ := s.locate(s.addressOf(s.outer.data[part/s.planes], 0))
			for site := range 4 {
				_, cost := s.read(t, part, 1, Situation{Site: site, Unusable: SetOf(lost)})
				crossed, read, limit := cost.CrossSite*float64(s.Parts()), cost.Disk*float64(s.Parts()), most[1]
				if site == s.Site(lost) {
					limit = most[0]
				}
				if crossed > limit+1e-9 || read > most[2]+1e-9 {
					t.Fatalf("%s: part %d from site %d: %v parts crossed, %v were read", profile, part, site, crossed, read)
				}
			}
		}
	}
}

func TestReadKeepsWhatItHas(t *testing.T) {
	eachCode(t, func(t *testing.T, c *Code) {
		s, r := smallStripe(c), seeded()
		for range 40 {
			first := r.IntN(c.DataParts())
			count := 1 + r.IntN(c.DataParts()-first)>>r.IntN(4)
			at := Situation{Site: r.IntN(c.shape.Sites+1) - 1, Unusable: bunched(r, c, r.IntN(4))}
			plan, _ := s.read(t, first, count, at)
			i := r.IntN(len(plan.Sources))
			at.Unusable = at.Unusable.With(plan.Sources[i].Helpers[0].Position)
			at.Have = slices.Delete(slices.Clone(plan.Sources), i, i+1)
			plan, _ = s.read(t, first, count, at)
			at.Have = append(at.Have, plan.Sources...)
			if plan, _ = s.read(t, first, count, at); len(plan.Sources) > 0 {
				t.Fatalf("with all its sources in hand, a read asks for %d more", len(plan.Sources))
			}
		}
	})
}

func TestWindowsCoverTheRange(t *testing.T) {
	c, r := mustNew(t, Shape{"rs", 4, 10, 0, 0, false}), seeded()
	for range 20000 {
		size := 1 + r.IntN(1<<r.IntN(20))
		offset, length := r.IntN(5*size), 1+r.IntN(20*size)>>r.IntN(8)
		windows := c.Windows(size, offset, length)
		start := windows[0].First*size + windows[0].Offset
		end, slack := start, 0
		for _, w := range windows {
			if w.First*size+w.Offset != end || w.Count < 1 || w.Length < 1 || w.Offset+w.Length > size ||
				w.Count > 1 && w.Length != size {
				t.Fatalf("%d from %d in parts of %d: %+v", length, offset, size, windows)
			}
			end, slack = end+w.Count*w.Length, slack+w.Slack.Head+w.Slack.Tail
		}
		if len(windows) > 3 || start > offset || end < offset+length || end-start != length+slack || slack > max(128<<10, length/8) ||
			start/size != offset/size || (end-1)/size != (offset+length-1)/size {
			t.Fatalf("%d from %d in parts of %d: %+v", length, offset, size, windows)
		}
	}
}

func TestARangeOfAnImageIsOnePlanAndCrossesNoMoreThanItself(t *testing.T) {
	t.Parallel()
	s, r := newStripe(mustNew(t, Shape{"local", 4, 10, 0, 0, false}), 60e6), seeded()
	for range 100 {
		length := 64<<10 + r.IntN(1<<20)
		offset := r.IntN(len(s.data) - length)
		holder := s.Holder(offset / s.partSize)
		for _, lost := range []Set{{}, SetOf(holder)} {
			got, crossed, _ := s.readRange(t, offset, length, Situation{Site: 3, Unusable: lost})
			if windows := s.Windows(s.partSize, offset, length); len(windows) != 1 || crossed != length || !bytes.Equal(got, s.data[offset:][:length]) {
				t.Fatalf("%d bytes from %d without %v: %d crossed in %+v", length, offset, lost, crossed, windows)
			}
		}
	}
}

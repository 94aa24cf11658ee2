package schedule

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// A site begins to fill itself from the others once it is under fillFrom of the mean fullness, and goes on up to fillTo.
// Chance and deletes keep sites a little uneven, and what lies between the two is not worth the links' price.
const fillFrom, fillTo = 0.75, 0.95

// SiteStanding is what the choice of takeovers knows of a site.
type SiteStanding struct {
	Limit   int64 // the bytes that clients may fill
	Nodes   int   // that are not dead. What is stored may be wider than what is written now
	Takes   bool  // it is active, led, within reach, and has nodes enough
	Out     bool  // it has been dead for a while
	Vacates bool  // it is draining or lost, so its shares are to go elsewhere
	Awaited bool  // it is draining, but stopped for maintenance. Its shares are copied once it is back, which costs far less than a rebuild
}

// Sized is a volume, with the bytes in one of its shares.
type Sized struct {
	*volume.Volume
	Share int64
	Sound bool // all its nodes answer
}

// Offer is a share that a site should take over.
type Offer struct {
	Sized
	Donor topology.SiteID
}

// Shares is how the volumes lie on the sites.
type Shares struct {
	Sites   []SiteStanding // by id
	Volumes []Sized        // in the order of their ids

	held []int64 // by site, once the takeovers that are under way or chosen are done
}

// Deal is one site's part in evening the sites out.
type Deal struct {
	Offers   []Offer // all that it should take over and has not begun to; those of sites that vacate first
	Filling  bool    // it is on its way to fillTo
	Stranded int     // the shares, of sites that vacate, which no site can take
}

// For gives a site's deal. Every site deals out the shares that must move in the same way, so each gets one taker without any agreement.
// filling is the last deal's, which may have been an earlier leader's.
func (s Shares) For(taker topology.SiteID, filling bool) (deal Deal) {
	s.held = s.holdings()
	var staying []Sized
	for _, v := range s.Volumes {
		if donor, taker, underWay := v.Takeover(); underWay {
			s.pass(v, donor, taker)
		} else {
			staying = append(staying, v)
		}
	}
	for _, v := range staying {
		donor, leaves := s.vacating(v)
		if !leaves {
			continue
		}
		to, found := s.emptiest(v)
		if !found {
			deal.Stranded++
			continue
		}
		s.pass(v, donor, to)
		if to == taker {
			deal.Offers = append(deal.Offers, Offer{v, donor})
		}
	}
	if !s.Sites[taker].Takes {
		deal.Filling = filling
		return deal
	}
	mean := s.mean()
	filling = filling || s.fill(taker, 0) < fillFrom*mean
	for _, v := range staying {
		if !filling || s.fill(taker, 0) >= fillTo*mean {
			break
		}
		if donor, found := s.fullest(v, taker); found {
			s.pass(v, donor, taker)
			deal.Offers = append(deal.Offers, Offer{v, donor})
		}
	}
	heldUp := s.fill(taker, 0) < fillTo*mean && s.anyUnsound()
	deal.Filling = filling && (len(deal.Offers) > 0 || heldUp)
	return deal
}

// Warranted says of each takeover that awaits consent whether it deserves that: its donor is lost, or stays fuller than its taker is now.
// That is a share less than a taker asks for before it begins, so the two need not have measured at the same moment.
func (s Shares) Warranted(c *topology.Cluster) map[volume.ID]bool {
	s.held = s.holdings()
	var waiting []Sized
	for _, v := range s.Volumes {
		if v.AwaitsConsent(c) {
			waiting = append(waiting, v)
		} else if donor, taker, underWay := v.Takeover(); underWay {
			s.pass(v, donor, taker)
		}
	}
	warranted := make(map[volume.ID]bool, len(waiting))
	for _, v := range waiting {
		donor, taker, _ := v.Takeover()
		evensOut := v.worthMoving() && s.fill(taker, 0) < s.mean() && s.fill(donor, -v.Share) > s.fill(taker, 0)
		warranted[v.ID] = s.Sites[donor].Vacates || evensOut
		if warranted[v.ID] {
			s.pass(v, donor, taker)
		}
	}
	return warranted
}

// holdings are the bytes in each site.
func (s Shares) holdings() []int64 {
	held := make([]int64, len(s.Sites))
	for _, v := range s.Volumes {
		for _, site := range v.Sites {
			held[site] += v.Share
		}
	}
	return held
}

// worthMoving says whether a share may move only to even the sites out. Whole copies stay, since they cost the links most for each
// byte of data. So does what is to be recoded onto more sites.
func (v Sized) worthMoving() bool {
	return v.Share > 0 && !v.Shape.Whole() && len(v.Sites) >= topology.StripeSites
}

func (s Shares) anyUnsound() bool {
	return slices.ContainsFunc(s.Volumes, func(v Sized) bool { return !v.Sound || !v.Open() })
}

func (s Shares) pass(v Sized, donor, taker topology.SiteID) {
	s.held[donor] -= v.Share
	s.held[taker] += v.Share
}

// fill is how full a site would be with so many more bytes.
func (s Shares) fill(site topology.SiteID, more int64) float64 {
	return float64(s.held[site]+more) / float64(max(s.Sites[site].Limit, 1))
}

// mean counts the sites that are out for the moment, so that an outage moves nothing.
func (s Shares) mean() float64 {
	var held, limit int64
	for id, site := range s.Sites {
		if !site.Vacates {
			held, limit = held+s.held[id], limit+site.Limit
		}
	}
	return float64(held) / float64(max(limit, 1))
}

// vacating is the site that is to give up its share of v next. One that is out goes first: no other share can move without it.
func (s Shares) vacating(v Sized) (donor topology.SiteID, found bool) {
	for _, site := range v.Sites {
		if s.Sites[site].Vacates && (!found || s.Sites[site].Out) {
			donor, found = site, true
		}
	}
	return donor, found
}

// emptiest is the site that is to get a share of v which must move.
func (s Shares) emptiest(v Sized) (best topology.SiteID, found bool) {
	for id, standing := range s.Sites {
		site := topology.SiteID(id)
		if !standing.Takes || standing.Nodes < v.Width() || v.Index(site) >= 0 || s.fill(site, v.Share) > 1 {
			continue
		}
		if !found || s.fill(site, v.Share) < s.fill(best, v.Share) {
			best, found = site, true
		}
	}
	return best, found
}

// fullest is the site from which to take a share of v only to even the sites out. It stays at least as full as the taker, so no share
// comes back.
func (s Shares) fullest(v Sized, taker topology.SiteID) (_ topology.SiteID, found bool) {
	_, leaves := s.vacating(v)
	atRest := v.Sound && v.Open() && len(v.Gaps) == 0 && !v.Reserved()
	if leaves || !v.worthMoving() || !atRest || v.Index(taker) >= 0 || s.Sites[taker].Nodes < v.Width() {
		return 0, false
	}
	donor := slices.MaxFunc(v.Sites, func(a, b topology.SiteID) int { return cmp.Compare(s.fill(a, -v.Share), s.fill(b, -v.Share)) })
	return donor, s.fill(donor, -v.Share) >= s.fill(taker, v.Share)
}

package topology

import "slices"

const (
	// MaxSites is the most sites that a cluster may have at one time. Retired ones do not count.
	MaxSites = 8
	// MaxSiteIDs is the most sites that a cluster may ever have had.
	MaxSiteIDs = 32
	// LeastSites is the fewest that a stripe lies in, and so the fewest active sites of a cluster.
	LeastSites = 3
	// StripeSites is the most that a stripe lies in, however many the cluster has.
	StripeSites = 4
)

// SiteState says how far a site is on its way out of the cluster.
type SiteState uint8

const (
	// Active sites take new data.
	Active SiteState = iota
	// Draining sites still serve, repair and vote. They take no new data, and what they hold moves to the active ones.
	Draining
	// Retired sites have no processes and hold nothing. They stay in the list, so that no other site gets their id or name.
	Retired
)

var siteStates = []string{"active", "draining", "retired"}

func (s SiteState) String() string { return siteStates[s] }

// ActiveSites are those that take new data.
func (c *Cluster) ActiveSites() []*Site { return c.sitesUpTo(Active) }

// LiveSites are those that have processes: the active and the draining ones. Majorities are of these.
func (c *Cluster) LiveSites() []*Site { return c.sitesUpTo(Draining) }

func (c *Cluster) sitesUpTo(last SiteState) []*Site {
	return slices.DeleteFunc(slices.Clone(c.Sites), func(s *Site) bool { return s.State > last })
}

// Width is how many sites a new stripe lies in while none is out.
func (c *Cluster) Width() int { return min(len(c.ActiveSites()), StripeSites) }

func (v value) siteState() SiteState {
	state := slices.Index(siteStates, v.text(Active.String()))
	if state < 0 {
		v.errorf("state is %q; use active, draining or retired", v.text(""))
	}
	return SiteState(max(state, 0))
}

// sites reads the list, and says whether the rest of the file can be read against it.
func (p *parser) sites(v value, entries []value) bool {
	if len(entries) > MaxSiteIDs {
		v.errorf("there are %d sites; list up to %d under sites, or %d with those that are retired", len(entries), MaxSites, MaxSiteIDs)
		return false
	}
	for _, e := range entries {
		p.site(e)
	}
	switch live, active := len(p.cluster.LiveSites()), len(p.cluster.ActiveSites()); {
	case live < LeastSites || live > MaxSites:
		v.errorf("there are %d sites; list from %d to %d under sites, besides any that are retired", live, LeastSites, MaxSites)
	case active < LeastSites:
		v.errorf("only %d sites would be active, and a stripe needs %d; add a site before you drain one", active, LeastSites)
	default:
		return true
	}
	return false
}

// MembersIn gives a site's etcd members and ledgers.
func (c *Cluster) MembersIn(site SiteID) []*Process {
	return slices.DeleteFunc(c.Processes(), func(p *Process) bool { return p.Site != site || p.Role != Meta && p.Role != Ledger })
}

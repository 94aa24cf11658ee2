package report

import (
	"fmt"
	"slices"
)

// Link is one direction between two sites. Its bytes are as the sending site's gateways count them, and zero if that does not report.
type Link struct {
	From            string    `json:"from"`
	To              string    `json:"to"`
	State           LinkState `json:"state"`
	Rate            int64     `json:"rate"`          // bytes a second, or 0 for no cap
	RepairBudget    int64     `json:"repair_budget"` // bytes a second, or 0 for no cap
	PricePerGB      float64   `json:"price_per_gb"`
	ForegroundBytes int64     `json:"foreground_bytes"` // since the gateways started
	RepairBytes     int64     `json:"repair_bytes"`     // all that repair's budget covers
	RecodingBytes   int64     `json:"recoding_bytes"`   // of those, for packing and recoding
}

// OnlyRepair is RepairBytes without packing and recoding.
func (l Link) OnlyRepair() int64 { return l.RepairBytes - l.RecodingBytes }

// LinkState says whether two sites' gateways reach each other. A call needs both directions, so they have one state.
type LinkState string

// The states of a link.
const (
	LinkUp      LinkState = "up"
	LinkDown    LinkState = "down"
	LinkUnknown LinkState = "unknown" // no gateway at either end could be asked
)

// LinkCut is the kind of problem of two sites that are both in service, and do not reach each other.
const LinkCut Kind = "link-cut"

// Neighbours names the sites that a site is known to reach.
func (s *Status) Neighbours(site string) (names []string) {
	for _, l := range s.Links {
		if l.From == site && l.State == LinkUp {
			names = append(names, l.To)
		}
	}
	return names
}

// Connected says that a site's gateways are in touch with the one that gave the status, if only through another site.
func (s *Status) Connected(site string) bool {
	return site == s.SeenFrom || len(s.Neighbours(site)) > 0
}

// CutLinks gives one direction of each link that is down although neither of its sites is out.
func (s *Status) CutLinks() []Link {
	return slices.DeleteFunc(slices.Clone(s.Links), func(l Link) bool {
		bothIn := s.Connected(l.From) && s.Connected(l.To)
		return l.State != LinkDown || !bothIn || l.From > l.To
	})
}

// JudgeLinks adds a problem for each of CutLinks.
func (s *Status) JudgeLinks() {
	for _, l := range s.CutLinks() {
		p := Problem{
			Kind: LinkCut, Severity: Warning, Subject: l.From + ":" + l.To,
			Text:   fmt.Sprintf("Sites %s and %s do not reach each other. To the clients and the repair of each, the other is out.", l.From, l.To),
			Action: "Mend the network between their gateways. Data is not sent round by another site.",
		}
		for _, site := range s.Sites {
			atEnd := site.Name == l.From || site.Name == l.To
			if atEnd && site.WritesRefused != "" {
				p.Severity = Error
				p.Text += fmt.Sprintf(" Site %s refuses writes.", site.Name)
			}
		}
		if s.anyUnreadable() {
			p.Severity = Error
			p.Text += " Some reads may fail."
		}
		s.Add(p)
	}
}

func (s *Status) anyUnreadable() bool {
	for margin, stripes := range s.StripesByMargin {
		if margin < 0 && stripes > 0 {
			return true
		}
	}
	return false
}

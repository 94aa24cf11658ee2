package monitor

import (
	"fmt"
	"math"
	"strings"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// A status has a zero wherever nobody could say. The functions here write such figures, so that none passes for a fact.

const unknown = "unknown"

// Reporting counts the sites whose healers have given their part of the status.
func Reporting(s *report.Status) (sites int) {
	for _, site := range s.Sites {
		if site.Reachable {
			sites++
		}
	}
	return sites
}

// Silence says why a site does not report, to follow its name.
func Silence(s *report.Status, site string) string {
	if s.Connected(site) {
		return "has no healer that reports"
	}
	return "cannot be reached"
}

// Stored writes the size of the clients' objects.
func Stored(s *report.Status) string {
	if s.Contents == nil {
		return unknown
	}
	return units.Bytes(s.Contents.Bytes)
}

// Garbage writes what the nodes hold beside that. It includes uploads under way, and the stripes' labels and padding.
func Garbage(s *report.Status) string {
	if s.Contents == nil || s.Uncounted {
		return unknown
	}
	return units.Bytes(max(0, s.StoredBytes-s.Contents.Bytes))
}

// Room writes what clients can still store.
func Room(s *report.Status) string {
	if s.Room == nil {
		return unknown
	}
	return units.Bytes(s.Room.Bytes)
}

// Spares writes a sentence on the spare parities, or nothing if there are none and none is wanted, or if a site may hide them.
func Spares(s *report.Status) string {
	switch {
	case s.Uncounted && s.Spares.Bytes == 0:
	case s.Spares.Wanted > 0: // rounded down, so that 100% means all
		ready := fmt.Sprintf("Spare parities: ready for %.0f%% of the coded data. They take %s, which counts as free.",
			math.Floor(100*s.Spares.ReadyShare), units.Bytes(s.Spares.Bytes))
		return strings.TrimSpace(ready + " " + s.Spares.Warning)
	case s.Spares.Bytes > 0:
		return fmt.Sprintf("Spare parities: off. The last %s of them are being dropped.", units.Bytes(s.Spares.Bytes))
	}
	return ""
}

// Held writes all that the nodes hold, before coding.
func Held(s *report.Status) string {
	switch {
	case !s.Uncounted:
		return units.Bytes(s.StoredBytes)
	case s.StoredBytes > 0:
		return "at least " + units.Bytes(s.StoredBytes)
	}
	return unknown
}

// Fill writes what a site's answering nodes hold, as in "2 PB of 4.5 PB".
func Fill(site report.Site) string {
	if site.Capacity == 0 {
		return "no disk reports"
	}
	return units.Bytes(site.Used) + " of " + units.Bytes(site.Capacity)
}

// Tolerance says what the profile survives, which holds for the cluster only while nothing is amiss.
func Tolerance(s *report.Status) string {
	if s.Healthy && len(s.CutLinks()) == 0 {
		return fmt.Sprintf("Profile %s: any %d nodes may fail.", s.Profile, s.ToleratedFailures)
	}
	return fmt.Sprintf("Profile %s gives a whole stripe a margin of %d.", s.Profile, s.ToleratedFailures)
}

// Margin writes a margin. One below zero counts nothing: it says only that the stripe may be unreadable.
func Margin(margin int) string {
	if margin < 0 {
		return "below 0"
	}
	return units.Count(margin)
}

// Objects writes a metadata group's count of objects, which is not known without its quorum.
func Objects(g report.Group) string {
	if g.Log {
		return "-"
	} else if !g.Quorum {
		return unknown
	}
	return units.Count(g.Objects)
}

// Space writes what a metadata group uses, as in "2.1 GB of 8.6 GB".
func Space(g report.Group) string {
	switch {
	case g.Used == 0: // no database is empty
		return unknown
	case g.Quota == 0:
		return units.Bytes(g.Used)
	}
	return units.Bytes(g.Used) + " of " + units.Bytes(g.Quota)
}

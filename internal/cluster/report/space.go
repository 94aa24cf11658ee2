package report

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/base/units"
)

// Contents is what clients have stored, by the catalog. It has no upload that failed or is unfinished, and nothing that was deleted.
type Contents struct {
	Bytes   int64    `json:"bytes"`
	Buckets int      `json:"buckets"` // that hold anything
	Largest []Bucket `json:"largest_buckets"`
}

// Bucket is one bucket's objects, with their old versions.
type Bucket struct {
	Name    string `json:"name"`
	Objects int64  `json:"objects"`
	Bytes   int64  `json:"bytes"`
}

const mostBuckets = 20

// SetBuckets sets Contents.
func (s *Status) SetBuckets(all []Bucket) {
	all = slices.DeleteFunc(all, func(b Bucket) bool { return b.Objects == 0 })
	slices.SortFunc(all, func(a, b Bucket) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name)) })
	s.Contents = &Contents{Buckets: len(all), Largest: all[:min(len(all), mostBuckets)]}
	for _, b := range all {
		s.Contents.Bytes += b.Bytes
	}
}

// Room is what clients can still write, in large objects.
type Room struct {
	Bytes   int64   `json:"bytes"`
	Seconds float64 `json:"seconds,omitempty"` // until the first site is full, if any grows
}

// SetRoom sets Room from the sites' own. A stripe lies in so many sites, and holds so many bytes of data for each that it takes in one of them.
func (s *Status) SetRoom(sitesOfStripe int, dataPerSiteByte float64) {
	var room Room
	var free []int64
	var total int64
	for _, site := range s.Sites {
		if site.Draining {
			continue
		} else if !site.Reachable {
			return
		}
		free, total = append(free, site.Room), total+site.Room
		if site.RoomSeconds > 0 && (room.Seconds == 0 || site.RoomSeconds < room.Seconds) {
			room.Seconds = site.RoomSeconds
		}
	}
	// A site takes only one share of each stripe, so the roomiest may be unable to use all that they have.
	slices.Sort(free)
	shares := int64(min(sitesOfStripe, len(free)))
	for ; shares > 1 && free[len(free)-1] > total/shares; shares-- {
		free, total = free[:len(free)-1], total-free[len(free)-1]
	}
	room.Bytes = int64(float64(total/max(shares, 1)) * dataPerSiteByte)
	s.Room = &room
}

// RoomLow is the kind of problem of a site that has used nine tenths of what it may.
const RoomLow Kind = "room-low"

// RoomProblems warns before a site refuses writes. A site that is nearly empty lacks nodes or racks rather than room.
func (s Site) RoomProblems() []Problem {
	if s.Draining || s.Used <= s.Capacity/4 || s.Room >= s.Used/9 {
		return nil
	}
	lasts := ""
	if s.RoomSeconds > 0 {
		lasts = ", which lasts " + units.Seconds(s.RoomSeconds) + " at the present rate"
	}
	return []Problem{{
		Kind: RoomLow, Severity: Warning, Subject: s.Name,
		Text: fmt.Sprintf("Site %s may fill only %s more of its disks%s. The rest is kept for rebuilding a rack.",
			s.Name, units.Bytes(s.Room), lasts),
		Action: "Add nodes to it with `regrow apply`, or delete objects, before writes are refused.",
	}}
}

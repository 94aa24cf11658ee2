package progress

import "time"

const growthWindow = time.Hour

// Growth follows how fast a site fills, over the last hour or two. The zero value is ready to use.
type Growth struct{ older, newer, last level }

type level struct {
	at    time.Time
	bytes int64
}

// Note takes what the site holds now.
func (g *Growth) Note(now time.Time, bytes int64) {
	g.last = level{now, bytes}
	switch {
	case g.newer.at.IsZero():
		g.older, g.newer = g.last, g.last
	case now.Sub(g.newer.at) >= growthWindow:
		g.older, g.newer = g.newer, g.last
	}
}

// Lasts is the seconds until so much room is used up, or zero if the site does not grow.
func (g *Growth) Lasts(room int64) float64 {
	if g.last.bytes <= g.older.bytes {
		return 0
	}
	return g.last.at.Sub(g.older.at).Seconds() * float64(room) / float64(g.last.bytes-g.older.bytes)
}

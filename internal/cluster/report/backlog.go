package report

import (
	"fmt"

	"github.com/regrow-archive/regrow/internal/base/units"
)

// BacklogLate is the kind of problem of background work that has fallen behind, and is not catching up.
const BacklogLate Kind = "backlog"

// Backlog is work that is due, and waits for a background job. Its figures are up to a minute old.
type Backlog struct {
	Name          string  `json:"name"`
	Waiting       int64   `json:"waiting"`        // an estimate, if there are tens of thousands
	OldestSeconds float64 `json:"oldest_seconds"` // for how long some of it has been due
	Trend         Trend   `json:"trend"`
	Late          bool    `json:"late,omitempty"` // it is far older than it should get, and not shrinking
}

// Trend is how a backlog has changed in the last hour.
type Trend string

// The trends.
const (
	Growing   Trend = "growing"
	Level     Trend = "level"
	Shrinking Trend = "shrinking"
)

// AddBacklog lists one, and warns if it is Late. what names its rows.
func (s *Status) AddBacklog(b Backlog, what, action string) {
	if s.Backlogs = append(s.Backlogs, b); b.Late {
		s.Add(Problem{
			Kind: BacklogLate, Severity: Warning, Subject: b.Name, Action: action,
			Text: fmt.Sprintf("The backlog %s is %s. It has %s %s, and has not been cleared for %s.",
				b.Name, b.Trend, units.Count(b.Waiting), what, units.Seconds(b.OldestSeconds)),
		})
	}
}

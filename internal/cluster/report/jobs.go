package report

import "fmt"

// JobPaused is the kind of problem of a background job that an operator has paused.
const JobPaused Kind = "job-paused"

// BackgroundJob is one kind of work that the gateways share.
type BackgroundJob struct {
	Name   string  `json:"name"`
	Paused bool    `json:"paused"`
	Shards []Shard `json:"shards"`
}

// Shard is one gateway's piece of a background job. Its progress is up to a minute old.
type Shard struct {
	Name     string `json:"name"`
	Owner    string `json:"owner"`                      // empty if no gateway that could work it answers
	Done     int64  `json:"done"`                       // in the pass under way: objects that were checked, or bytes that were recoded
	Finished int64  `json:"last_finished_ms,omitempty"` // the pass before, in Unix milliseconds
	Failure  string `json:"failure,omitempty"`          // of its last step
	FailedAt string `json:"failed_at,omitempty"`        // the gateway

	Skipped      int64  `json:"skipped,omitempty"`       // items that failed and were left to the next pass
	FirstSkipped string `json:"first_skipped,omitempty"` // one of them, and why
}

// ShardsOf gives those of one background job.
func (s *Status) ShardsOf(job string) []Shard {
	for _, j := range s.Jobs {
		if j.Name == job {
			return j.Shards
		}
	}
	return nil
}

// JobIsPaused keeps a pause from being forgotten.
func JobIsPaused(job string) Problem {
	return Problem{
		Kind: JobPaused, Severity: Warning, Subject: job,
		Text:   fmt.Sprintf("The background job %s is paused.", job),
		Action: fmt.Sprintf("Run `regrow jobs resume %s` when it may go on.", job),
	}
}

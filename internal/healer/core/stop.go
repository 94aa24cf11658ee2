package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/sx"
)

// Reason is why a job stops before its swap.
type Reason uint8

// The reasons.
const (
	GivesWay Reason = iota
	VolumeChanged
	HelperAbsent
	HolderReturned
	MoreToFill
	TargetAbsent
	BlocksLinks
	GatewayHung
	AnswerLost
	ShareGone

	SealFailed
	ListFailed
	CatalogFailed
	BatchFailed
	BatchPostponed
	StripesLeft
	SwapFailed
)

// What becomes of a stopping job's batches.
type ending uint8

const (
	cancel  ending = iota // they will not finish, or are not wanted
	shorten               // they get Tuning.Grace, since their pieces cross the links anyway
	finish                // nothing is wrong with them
)

// reasons says what each Reason means. After a failed attempt the job rests, and its next listing waits for every node.
var reasons = [...]struct {
	text     string
	batches  ending
	backsOff bool
}{
	GivesWay:       {"the schedule has it wait", shorten, false},
	VolumeChanged:  {"the volume's intent or nodes have changed", shorten, false},
	HelperAbsent:   {"a helper is absent", shorten, false},
	HolderReturned: {"the holder is back with its data", cancel, false},
	MoreToFill:     {"another holder is to be filled with these", shorten, false},
	TargetAbsent:   {"a node that it fills is absent", cancel, false},
	BlocksLinks:    {"it keeps a more urgent job off the links", cancel, false},
	GatewayHung:    {"a gateway may have lost its calls", cancel, false},
	AnswerLost:     {"a worker no longer has its batch", cancel, false},
	ShareGone:      {"the share is another site's", cancel, false},

	SealFailed:     {"cannot seal", finish, true},
	ListFailed:     {"cannot list", finish, true},
	CatalogFailed:  {"cannot ask the catalog", finish, true},
	BatchFailed:    {"a batch failed", finish, true},
	BatchPostponed: {"waiting for a helper", finish, true},
	StripesLeft:    {"some stripes cannot be rebuilt yet", finish, true},
	SwapFailed:     {"cannot swap", finish, true},
}

func (r Reason) String() string { return reasons[r].text }

// backoff spaces out the attempts of a job or a salvage.
type backoff struct {
	failedAttempts int       // since it last made progress
	retry          time.Time // when the rest after the last one ends
}

func (c *Core) backOff(b *backoff) {
	b.retry = c.now.Add(min(c.tuning.FirstBackoff<<min(b.failedAttempts, 16), c.tuning.LongestBackoff))
	b.failedAttempts++
}

// review stops a job that is under way if anything since the last Tick calls for that. Only the first reason counts, so
// those that cancel batches come before those that let them end.
func (c *Core) review(j, linkContender *job) {
	p, order := j.pass, j.order
	p.entry.Missing, p.entry.Margin = order.Missing.Len(), order.Margin
	p.next = nil // it was planned for other helpers, or another budget
	v := c.world.Volumes[j.id]
	intent := v.IntentOf(c.site)
	p.followMoves(v, c.site)
	switch {
	case order.Needless:
		c.stop(j, HolderReturned, "")
	case slices.ContainsFunc(p.holders(p.duties), func(h Holder) bool { return !c.present(h.Node) }):
		c.stop(j, TargetAbsent, "")
	case slices.ContainsFunc(j.calls, c.lostByGateway):
		c.stop(j, GatewayHung, "")
	case slices.ContainsFunc(j.calls, c.lostByWorker):
		c.stop(j, AnswerLost, "")
	case c.blocksLinks(j, linkContender):
		c.stop(j, BlocksLinks, "")
	case intent == nil || intent.Epoch != p.epoch || !v.Upholds(p.listed, p.findings) || j.waits == forSeal:
		c.stop(j, VolumeChanged, "")
	case slices.ContainsFunc(j.calls, func(k *call) bool { return k.batch != nil && (k.batch.lacksHelper(order) || c.lacksSpare(k.batch)) }):
		c.stop(j, HelperAbsent, "")
	case c.outgrown(p):
		c.stop(j, MoreToFill, "")
	case !j.admitted():
		c.stop(j, GivesWay, j.waits)
	}
}

// stop is the only way in which a job ends early. A second reason can only hurry it.
func (c *Core) stop(j *job, why Reason, detail string) {
	reason := reasons[why]
	if j.state != Stopping {
		args := []any{"volume", j.id, "was", j.state, "reason", why}
		j.trouble = reason.text
		if detail != "" {
			args, j.trouble = append(args, "detail", detail), reason.text+": "+detail
		}
		sx.Log("stop", c.site, c.now, j.id, j.order.Bytes, why, detail)
		c.send(Log{reason.backsOff, "a repair stops", args})
		if reason.backsOff {
			c.backOff(&j.backoff)
		}
		if t := j.order.Takeover(); why == StripesLeft && t != nil && !t.Copies() { // as for a gap: each attempt fetches pieces in vain
			j.retry = c.now.Add(c.deadAfter() << min(j.failedAttempts-1, 4))
		}
		if why == BatchPostponed {
			j.postponed++
		}
		if j.pass != nil {
			j.pass.dropWork()
		}
		j.deadline = time.Time{}
		c.enter(j, Stopping)
	}
	switch reason.batches {
	case cancel:
		j.deadline = c.now
	case shorten:
		j.deadline = cmp.Or(j.deadline, c.graceFrom(j, c.now).Add(c.tuning.Grace))
	}
	c.finishStopping(j)
}

// graceFrom puts off the start of a job's grace until its batches are due. Their pieces cross even if they are cancelled, and are of
// no use to another try if that has another plan.
func (c *Core) graceFrom(j *job, earliest time.Time) time.Time {
	for _, k := range j.calls {
		if k.batch != nil && k.batch.due.After(earliest) {
			earliest = k.batch.due
		}
	}
	return earliest
}

// finishStopping cancels what has had its time, and lets the job go once nothing is under way. Starting again sooner
// would list stripes as missing that are about to be installed, and fetch them twice.
func (c *Core) finishStopping(j *job) {
	for _, k := range j.calls {
		if k.batch != nil && (j.deadline.IsZero() || c.now.Before(j.deadline)) {
			continue
		}
		if k.batch != nil {
			j.pass.rewind(k.batch.after)
		}
		c.cancel(k)
	}
	switch {
	case len(j.calls) > 0:
	case c.now.Before(j.retry):
		c.enter(j, Resting)
	default:
		c.enter(j, Waiting)
	}
}

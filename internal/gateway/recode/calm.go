package recode

import "time"

// calmAfter is in multiples of DeadAfter. A site that comes and goes is not recoded for each time.
const calmAfter = 6

// Calm says that every site has been in for long enough, as far as the calls so far have seen.
func (r *Recoder) Calm() bool {
	if !r.SitesIn() {
		r.inSince = time.Time{}
		return false
	}
	if r.inSince.IsZero() {
		r.inSince = time.Now()
	}
	return time.Since(r.inSince) >= calmAfter*r.Timing().DeadAfter
}

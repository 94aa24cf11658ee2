package importer

import (
	"context"
	"errors"
	"fmt"
)

const (
	mostListed = 1000 // in each list of a Report
	// After so many keys in a row have failed for causes that are not in them, the run ends.
	mostFailures = 200
)

// Problem names a key. The JSON names are a public interface.
type Problem struct {
	Key   string `json:"key"`
	Error string `json:"error"`
}

// Report counts what a run has done. The JSON names are a public interface.
type Report struct {
	Versions int64 `json:"copied_versions"`
	Markers  int64 `json:"copied_delete_markers"`
	Bytes    int64 `json:"copied_bytes"`
	// ReadTwice counts the versions that the source's ETag could not prove. Their copies have other ETags.
	ReadTwice int64 `json:"read_twice"`
	// Amended counts the versions that were here already, and have been given the source's later tags or lock.
	Amended int64 `json:"amended_versions"`

	// These count keys.
	Unchanged int64 `json:"unchanged"`
	NewerHere int64 `json:"newer_here"`
	Gone      int64 `json:"gone_from_source"` // the key, a version or a hold, which an earlier run imported. It stays
	Redated   int64 `json:"redated"`          // some version shows another date than its original
	Failed    int64 `json:"failed"`

	// These have the first mostListed.
	NewerKeys   []string  `json:"newer_here_keys"`
	GoneKeys    []string  `json:"gone_from_source_keys"`
	RedatedKeys []string  `json:"redated_keys"`
	Failures    []Problem `json:"failures"`
}

// The labels of a report's lists.
const (
	labelNewer   = "newer here"
	labelGone    = "gone there"
	labelRedated = "other date"
	labelFailed  = "failed"
)

func line(label string, p Problem) string {
	if p.Error == "" {
		return fmt.Sprintf("%-11s %q", label, p.Key)
	}
	return fmt.Sprintf("%-11s %q: %s", label, p.Key, p.Error)
}

// Lines has one for each key in the lists.
func (r Report) Lines() (lines []string) {
	for _, list := range []struct {
		label string
		keys  []string
	}{{labelNewer, r.NewerKeys}, {labelGone, r.GoneKeys}, {labelRedated, r.RedatedKeys}} {
		for _, key := range list.keys {
			lines = append(lines, line(list.label, Problem{Key: key}))
		}
	}
	for _, p := range r.Failures {
		lines = append(lines, line(labelFailed, p))
	}
	return lines
}

// anew forgets the keys, which are to be judged again.
func (r *Report) anew() {
	*r = Report{
		Versions: r.Versions, Markers: r.Markers, Bytes: r.Bytes, ReadTwice: r.ReadTwice, Amended: r.Amended,
		NewerKeys: []string{}, GoneKeys: []string{}, RedatedKeys: []string{}, Failures: []Problem{},
	}
}

func (r *Report) count(v version, byETag bool) {
	if v.isMarker {
		r.Markers++
		return
	}
	r.Versions, r.Bytes = r.Versions+1, r.Bytes+v.Size
	if !byETag {
		r.ReadTwice++
	}
}

// Report may be called during a run. sent also counts the parts of versions that are not complete.
func (j *Job) Report() (_ Report, sent int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.report, j.sent.Load()
}

func (j *Job) note(edit func(*Report)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	edit(&j.report)
}

// settle records a key's outcome, and gives an error only if the run is to end.
func (j *Job) settle(ctx context.Context, key string, o outcome, failure error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	r := &j.report
	fits := func(count *int64, label string, p Problem) bool {
		if *count++; *count > mostListed {
			j.Unlisted(line(label, p))
		}
		return *count <= mostListed
	}
	if o.newerHere && fits(&r.NewerHere, labelNewer, Problem{Key: key}) {
		r.NewerKeys = append(r.NewerKeys, key)
	}
	if o.gone && fits(&r.Gone, labelGone, Problem{Key: key}) {
		r.GoneKeys = append(r.GoneKeys, key)
	}
	if o.redated && fits(&r.Redated, labelRedated, Problem{Key: key}) {
		r.RedatedKeys = append(r.RedatedKeys, key)
	}
	if failure == nil {
		if j.failures = 0; !o.changed && !o.newerHere && !o.gone {
			r.Unchanged++
		}
		return nil
	}
	if p := (Problem{key, failure.Error()}); fits(&r.Failed, labelFailed, p) {
		r.Failures = append(r.Failures, p)
	}
	if !aboutTheKey(failure) {
		j.failures++
	}
	if j.failures >= mostFailures {
		return fmt.Errorf("%d keys in a row have failed, such as %q: %v", j.failures, key, failure)
	}
	return nil
}

func aboutTheKey(failure error) bool {
	if refusal, ok := errors.AsType[*sourceError](failure); ok {
		return refusal.aboutTheKey()
	}
	_, own := errors.AsType[keyError](failure)
	return own
}

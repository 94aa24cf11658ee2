package s3

import (
	"net/http"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/logbook"
)

const (
	unrouted  = "Other" // the operation of a request that was refused before that was known
	succeeded = "OK"
)

// record logs a request, and then each object of its batch. Anyone can send any method and long names, so those are tamed.
func (s *server) record(r *request, id, result string, took time.Duration) {
	cut := func(name string, most int) string { return name[:min(len(name), most)] }
	e := logbook.Entry{
		ID: id, Who: r.who, Client: r.http.RemoteIP().String(), Op: r.op, Bucket: cut(r.bucket, 64), Key: cut(r.key, maxKeyBytes),
		VersionID: cut(r.named().version, 32), Source: r.copied,
		Status: r.response.StatusCode(), Result: result, Bytes: r.body.size, Millis: took.Milliseconds(),
	}
	if r.op == unrouted && slices.ContainsFunc(operations, func(op operation) bool { return op.method == string(r.http.Method()) }) {
		e.Op = string(r.http.Method())
	}
	if r.response.IsBodyStream() {
		e.Bytes = int64(r.response.Header.ContentLength())
	} else if r.form != nil {
		e.Bytes = r.form.size
	}
	var changes, others []logbook.Entry
	add := func(e logbook.Entry) {
		if r.began && mayHaveApplied(e) {
			changes = append(changes, e)
		} else {
			others = append(others, e)
		}
	}
	add(e)
	for _, one := range r.batch {
		e.Key, e.Status, e.Result, e.Bytes = cut(one.Key, maxKeyBytes), one.Status, one.Result, 0
		e.VersionID = cut(one.VersionID, 32)
		add(e)
	}
	if changes != nil {
		s.Record(logbook.Changes, changes...)
	}
	if others != nil {
		s.Record(logbook.Reads, others...)
	}
}

// mayHaveApplied is false for a refusal. Those cost nothing to provoke, and must not push out the record of a change.
func mayHaveApplied(e logbook.Entry) bool {
	return e.Result == succeeded || e.Status == errClientGone.HTTPStatusCode ||
		e.Status == http.StatusInternalServerError || e.Status == http.StatusServiceUnavailable
}

package s3

import (
	"time"

	"github.com/regrow-archive/regrow/internal/gateway/logbook"
)

const (
	unrouted  = "Other" // the operation of a request that was refused before that was known
	succeeded = "OK"
)

// record logs a request, and then each object of its batch. Anyone can send long names, so they are cut.
func (s *server) record(r *request, id, result string, took time.Duration) {
	cut := func(name string, most int) string { return name[:min(len(name), most)] }
	e := logbook.Entry{
		ID: id, Who: r.who, Client: r.http.RemoteIP().String(), Op: r.op, Bucket: cut(r.bucket, 64), Key: cut(r.key, maxKeyBytes),
		Source: r.copied, Status: r.http.Response.StatusCode(), Result: result, Bytes: r.body.size, Millis: took.Milliseconds(),
	}
	if r.op == unrouted {
		e.Op = cut(string(r.http.Method()), 16)
	}
	if r.http.Response.IsBodyStream() {
		e.Bytes = int64(r.http.Response.Header.ContentLength())
	}
	entries, kind := []logbook.Entry{e}, logbook.Reads
	for _, one := range r.batch {
		e.Key, e.Status, e.Result, e.Bytes = cut(one.Key, maxKeyBytes), one.Status, one.Result, 0
		entries = append(entries, e)
	}
	if r.began {
		kind = logbook.Changes
	}
	s.Record(kind, entries...)
}

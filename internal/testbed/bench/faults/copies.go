package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

// errOutrun is why a copy is rightly refused: its source has changed.
var errOutrun = errors.New("the source was replaced or deleted")

// actOnCopies copies a hot key onto itself or to a new key, or a new key onto itself while a rival changes it.
func (w *workload) actOnCopies(ctx context.Context, c *client, r *rand.Rand) {
	other, fresh := oneOf(r, w.clients...), newKey(w.fresh.Add(1))
	if r.IntN(2) == 0 {
		source, ok := c.ledger.whole(c.read(ctx, head, fmt.Sprintf("hot/%02d", r.IntN(hotKeys)), 0, 0))
		if ok && r.IntN(2) == 0 {
			c.retouch(ctx, source)
		} else if ok {
			other.read(ctx, get, c.copy(ctx, source, fresh).Key, 0, 0)
		}
		return
	}
	source, ok := c.ledger.whole(c.put(ctx, put, fresh, between(r, 1<<10, 2<<20)))
	if !ok {
		return
	}
	var race sync.WaitGroup
	race.Go(func() { c.retouch(ctx, source) })
	pace.Sleep(ctx, time.Duration(r.IntN(100))*time.Millisecond)
	if r.IntN(2) == 0 {
		other.remove(ctx, fresh)
	} else {
		other.put(ctx, put, fresh, 16)
	}
	race.Wait()
	other.read(ctx, get, fresh, 0, 0)
}

// whole finds the version that a request wrote or saw, unless it came in parts: a copy of that has another ETag.
func (l *ledger) whole(e event) (content, bool) {
	versions := l.of(e.Key)
	i := slices.IndexFunc(versions, func(c content) bool { return c.version == e.Version && !strings.Contains(c.etag, "-") })
	if i < 0 || e.Outcome != succeeded {
		return content{}, false
	}
	return versions[i], true
}

// sendCopy copies just this version of the source, and labels the copy as version as.
func (c *client) sendCopy(ctx context.Context, source content, key string, as version) error {
	var result struct{ ETag, Code string }
	_, err := c.call(ctx, load.Request{Method: http.MethodPut, Key: key, Header: http.Header{
		"X-Amz-Copy-Source": {bucket + "/" + source.Key}, "X-Amz-Copy-Source-If-Match": {source.etag},
		"X-Amz-Metadata-Directive": {"REPLACE"}, versionHeader: {fmt.Sprint(as)},
	}}, &result)
	switch refusal, _ := errors.AsType[*load.Error](err); {
	case refusal != nil && (refusal.Code == "NoSuchKey" || refusal.Status == http.StatusPreconditionFailed):
		return errOutrun
	case err != nil:
		return err
	case result.Code != "": // S3 may report a failure in the body of a 200
		return errors.New(result.Code)
	}
	return source.wantETag(result.ETag)
}

// retouch copies a version onto its own key, with the same label. Done right, that changes nothing that a read shows,
// so the judge takes it for a read.
func (c *client) retouch(ctx context.Context, source content) event {
	return c.record(event{Verb: retouch, Key: source.Key}, func(e *event) error {
		err := c.sendCopy(ctx, source, source.Key, source.version)
		if err == nil {
			e.Version, e.Size = source.version, source.Size
		}
		return err
	})
}

// copy is a put to a new key, and if it succeeds also a read of the source.
func (c *client) copy(ctx context.Context, source content, key string) event {
	o := source
	o.version = version(c.ledger.last.Add(1))
	c.ledger.add(key, o)
	e := c.record(event{Verb: put, Key: key, Version: o.version, Size: o.Size}, func(*event) error {
		return c.sendCopy(ctx, source, key, o.version)
	})
	if e.Outcome == succeeded {
		read := e
		read.Verb, read.Key, read.Version, read.Text = get, source.Key, source.version, "by a copy to "+key
		c.history.add(read)
	}
	return e
}

package restore_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The buckets of a story. One is write-once, and one is deleted and made again all the time.
const plainBucket, lockedBucket, churnedBucket = labtest.Bucket, "locked", "churned"

// outcome is what a client was told of a change.
type outcome string

const (
	told    outcome = "done"
	unmet   outcome = "unmet" // its condition did not hold
	refused outcome = "refused"
	untold  outcome = "unknown"
)

// deed is one request on one key. Versions are numbered from 1, and 0 stands for an absent key.
type deed struct {
	what       string
	read       bool
	again      bool // it repeats a completion
	version    int  // that it wrote or read
	expects    int  // the version that its condition asks for, or -1
	outcome    outcome
	began, end time.Time
}

// story sends racing requests to a simulated cluster, and keeps what each client was told.
type story struct {
	t       *testing.T
	c       *labtest.Cluster
	clients map[string]load.Clients // by bucket

	mu       sync.Mutex
	deeds    map[[2]string][]deed // by bucket and key
	restores []deed               // from each loss to the end of its restore
	sums     []string             // by version: the MD5 of its bytes, unless it is a copy
	tags     map[[2]string]seenTag
	parked   []*parkedUpload
	aborted  []*parkedUpload
	blind    bool // no request may depend on what its key has
}

type seenTag struct {
	version int
	tag     string
}

// parkedUpload has its one part acknowledged.
type parkedUpload struct {
	bucket, key, id, tag string
	version              int
	at, tried            time.Time // when the part was acknowledged, and when a completion was sent that was not
}

func newStory(t *testing.T, c *labtest.Cluster) *story {
	s := &story{t: t, c: c, clients: map[string]load.Clients{}, deeds: map[[2]string][]deed{}, sums: []string{""}, tags: map[[2]string]seenTag{}}
	f := c.File()
	for _, bucket := range []string{plainBucket, lockedBucket, churnedBucket} {
		for _, g := range f.Gateways {
			client := load.NewClient(g.URL, bucket, load.Credentials{AccessKey: f.AccessKey, SecretKey: f.SecretKey, Region: f.Region})
			client.DialWith(c.Sim.DialS3(g.Site))
			s.clients[bucket] = append(s.clients[bucket], client)
		}
		t.Cleanup(s.clients[bucket].Close)
		c.Must(s.clients[bucket][0].CreateBucket(t.Context()))
	}
	c.Run("bucket", "write-once", lockedBucket, "--yes")
	return s
}

func oneOf[T any](r *rand.Rand, all ...T) T { return all[r.IntN(len(all))] }

type storyAnswer struct {
	status int // 0 if there was none
	code   string
	header http.Header
	body   []byte
}

func (s *story) send(via *load.Client, r load.Request, body []byte) (a storyAnswer) {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	r.Body, r.Size = bytes.NewReader(body), int64(len(body))
	answer, err := via.Do(ctx, r)
	if refusal, is := err.(*load.Error); is {
		return storyAnswer{status: refusal.Status, code: refusal.Code}
	} else if err != nil {
		return a
	}
	defer answer.Body.Close()
	if a.body, err = io.ReadAll(answer.Body); err != nil || r.Method != http.MethodGet && bytes.Contains(a.body, []byte("<Error>")) {
		return storyAnswer{}
	}
	a.status, a.header = answer.StatusCode, answer.Header
	return a
}

func (a storyAnswer) outcome() outcome {
	switch {
	case a.status/100 == 2:
		return told
	case a.status == http.StatusPreconditionFailed:
		return unmet
	case a.status/100 == 4:
		return refused
	}
	return untold
}

func (s *story) note(bucket, key string, d deed, a storyAnswer) {
	d.end, d.outcome, d.what = time.Now(), a.outcome(), fmt.Sprint(d.what, " ", a.status, " ", a.code)
	if d.read {
		d.outcome = told
	} else if bucket == lockedBucket && !d.again {
		d.expects = 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deeds[[2]string{bucket, key}] = append(s.deeds[[2]string{bucket, key}], d)
}

// fresh numbers a version, and gives its bytes and the header that names it. A size below zero stands for a copy.
func (s *story) fresh(size int64) (version int, body []byte, h http.Header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	version, sum := len(s.sums), ""
	if size >= 0 {
		body, _ = io.ReadAll(load.Object{Seed: uint64(version)}.Reader(0, size))
		sum = fmt.Sprintf("%x", md5.Sum(body))
	}
	s.sums = append(s.sums, sum)
	return version, body, http.Header{"X-Amz-Meta-Version": {fmt.Sprint(version)}}
}

// get says whether it had an answer.
func (s *story) get(via *load.Client, bucket, key string) bool {
	d := deed{what: "GET", read: true, began: time.Now()}
	a := s.send(via, load.Request{Method: http.MethodGet, Key: key}, nil)
	if a.status != http.StatusOK && a.status != http.StatusNotFound {
		return false
	}
	if a.status == http.StatusOK {
		d.version, _ = strconv.Atoi(a.header.Get("X-Amz-Meta-Version"))
		s.mu.Lock()
		if sum := s.sums[d.version]; d.version == 0 || sum != "" && sum != fmt.Sprintf("%x", md5.Sum(a.body)) {
			s.t.Errorf("%s/%s gives version %d with other bytes", bucket, key, d.version)
		} else if len(a.body) > 0 && sum != "" {
			s.tags[[2]string{bucket, key}] = seenTag{d.version, a.header.Get("ETag")}
		}
		s.mu.Unlock()
	}
	s.note(bucket, key, d, a)
	return true
}

// condition may put one into the header, and gives the version that it asks for.
func (s *story) condition(r *rand.Rand, bucket, key string, h http.Header) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch seen, n := s.tags[[2]string{bucket, key}], r.IntN(4); {
	case s.blind:
	case n == 0:
		h.Set("If-None-Match", "*")
		return 0
	case n == 1 && seen.version > 0 && bucket != lockedBucket:
		h.Set("If-Match", seen.tag)
		return seen.version
	}
	return -1
}

func (s *story) put(r *rand.Rand, via *load.Client, bucket, key string) {
	version, body, h := s.fresh(oneOf[int64](r, 0, 3000, 3000, 3000, 150e3))
	d := deed{what: fmt.Sprint("PUT of ", len(body)), version: version, expects: s.condition(r, bucket, key, h), began: time.Now()}
	s.note(bucket, key, d, s.send(via, load.Request{Method: http.MethodPut, Key: key, Header: h}, body))
}

func (s *story) delete(via *load.Client, bucket, key string) {
	d := deed{what: "DELETE", expects: -1, began: time.Now()}
	s.note(bucket, key, d, s.send(via, load.Request{Method: http.MethodDelete, Key: key}, nil))
}

func (s *story) copy(via *load.Client, bucket, key, from string) {
	version, _, h := s.fresh(-1)
	h.Set("X-Amz-Copy-Source", from)
	h.Set("X-Amz-Metadata-Directive", "REPLACE")
	d := deed{what: "COPY of " + from, version: version, expects: -1, began: time.Now()}
	s.note(bucket, key, d, s.send(via, load.Request{Method: http.MethodPut, Key: key, Header: h}, nil))
}

// upload sends one part, perhaps after another in its place. Then it completes the upload, aborts it or parks it.
func (s *story) upload(r *rand.Rand, via *load.Client, bucket, key string) {
	version, body, h := s.fresh(oneOf[int64](r, 3000, 150e3))
	var started struct{ UploadId string }
	if xml.Unmarshal(s.send(via, load.Request{Method: http.MethodPost, Key: key, Header: h, Query: url.Values{"uploads": {""}}}, nil).body, &started) != nil {
		return
	}
	u := &parkedUpload{bucket: bucket, key: key, id: started.UploadId, version: version}
	for _, part := range oneOf(r, [][]byte{body}, [][]byte{body}, [][]byte{body[1:], body}) {
		q := url.Values{"uploadId": {u.id}, "partNumber": {"1"}}
		a := s.send(oneOf(r, s.clients[bucket]...), load.Request{Method: http.MethodPut, Key: key, Query: q}, part)
		if a.outcome() != told {
			return
		}
		u.tag, u.at = a.header.Get("ETag"), time.Now()
	}
	var list *[]*parkedUpload
	switch r.IntN(5) {
	case 0:
		list = &s.parked
	case 1:
		if s.send(via, load.Request{Method: http.MethodDelete, Key: key, Query: url.Values{"uploadId": {u.id}}}, nil).outcome() == told {
			list = &s.aborted
		}
	default:
		if u.tried = time.Now(); s.complete(r, via, u).outcome() == untold {
			list = &s.parked
		}
	}
	if s.mu.Lock(); list != nil {
		*list = append(*list, u)
	}
	s.mu.Unlock()
}

func (s *story) complete(r *rand.Rand, via *load.Client, u *parkedUpload) storyAnswer {
	h := http.Header{}
	d := deed{what: "COMPLETE " + u.id, version: u.version, expects: -1, began: time.Now()}
	if d.again = !u.tried.IsZero() && u.tried.Before(d.began); !d.again { // a repeated one succeeds whatever its condition
		d.expects = s.condition(r, u.bucket, u.key, h)
	}
	manifest := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", u.tag)
	a := s.send(via, load.Request{Method: http.MethodPost, Key: u.key, Header: h, Query: url.Values{"uploadId": {u.id}}}, []byte(manifest))
	s.note(u.bucket, u.key, d, a)
	return a
}

// changedSince says that a key may have been given another version.
func (s *story) changedSince(u *parkedUpload) bool {
	return !u.tried.IsZero() && slices.ContainsFunc(s.deeds[[2]string{u.bucket, u.key}], func(d deed) bool {
		return !d.read && d.version != u.version && (d.outcome == untold || d.outcome == told && d.end.After(u.tried))
	})
}

const storyKeys, churnedKeys = 30, 2

// race sends a few requests for one key at about the same time, and waits for their answers.
func (s *story) race(r *rand.Rand) {
	bucket, key := plainBucket, fmt.Sprint("key", r.IntN(storyKeys))
	switch r.IntN(10) {
	case 0:
		bucket, key = lockedBucket, fmt.Sprint("key", r.IntN(5*storyKeys))
	case 1:
		bucket, key = churnedBucket, fmt.Sprint("key", r.IntN(churnedKeys))
	case 2:
		key = fmt.Sprint("copy", r.IntN(storyKeys/3))
	}
	var all sync.WaitGroup
	for range 1 + r.IntN(3) {
		r, via := rand.New(rand.NewPCG(r.Uint64(), 0)), oneOf(r, s.clients[bucket]...)
		all.Go(func() {
			time.Sleep(time.Duration(r.IntN(60)) * time.Millisecond)
			switch n := r.IntN(10); {
			case n < 3 && bucket != lockedBucket:
				s.delete(via, bucket, key)
			case strings.HasPrefix(key, "copy"):
				s.copy(via, bucket, key, plainBucket+"/"+oneOf(r, key, fmt.Sprint("key", r.IntN(storyKeys))))
			case n < 5:
				s.upload(r, via, bucket, key)
			default:
				s.put(r, via, bucket, key)
			}
		})
	}
	if all.Wait(); r.IntN(2) == 0 {
		s.get(oneOf(r, s.clients[bucket]...), bucket, key)
	}
}

// churn empties a bucket, deletes it and makes it again.
func (s *story) churn(r *rand.Rand) {
	via := oneOf(r, s.clients[churnedBucket]...)
	for i := range churnedKeys {
		s.delete(via, churnedBucket, fmt.Sprint("key", i))
	}
	began := time.Now()
	if a := s.send(via, load.Request{Method: http.MethodDelete}, nil); a.outcome() == told {
		for i := range churnedKeys {
			s.note(churnedBucket, fmt.Sprint("key", i), deed{what: "DELETE BUCKET", read: true, began: began}, a)
		}
	}
	time.Sleep(time.Duration(r.IntN(1000)) * time.Millisecond)
	s.send(via, load.Request{Method: http.MethodPut}, nil)
}

// start runs races until stop, which waits for the last answer.
func (s *story) start(seed uint64) (stop func()) {
	r, done := rand.New(rand.NewPCG(seed, 1)), make(chan struct{})
	var all sync.WaitGroup
	all.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(time.Duration(r.IntN(300)) * time.Millisecond):
			}
			own, act := rand.New(rand.NewPCG(r.Uint64(), 0)), s.race
			if r.IntN(30) == 0 {
				act = s.churn
			}
			all.Go(func() { act(own) })
		}
	})
	return sync.OnceFunc(func() { close(done); all.Wait() })
}

func (s *story) keys() [][2]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.deeds), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
}

// readAll reads every key. Nothing else may be under way.
func (s *story) readAll(r *rand.Rand) {
	for some := range slices.Chunk(s.keys(), 16) {
		var all sync.WaitGroup
		for _, k := range some {
			via := oneOf(r, s.clients[k[0]]...)
			all.Go(func() {
				for deadline := time.Now().Add(time.Minute); !s.get(via, k[0], k[1]); time.Sleep(time.Second) {
					if time.Now().After(deadline) {
						s.t.Errorf("%s/%s cannot be read:\n%s", k[0], k[1], s.tell(k))
						return
					}
				}
			})
		}
		all.Wait()
	}
}

type keyState struct {
	version int
	firmAt  time.Time // when the last change that was acknowledged began
	lastAt  time.Time // the same for the last that took effect

	// A write with no answer that met the key absent and had no effect, and when it began. Any change forgets it.
	stray   int
	strayAt time.Time
	lost    bool // a restore came next, so that may have cost it its record
}

// A change with no answer may take effect for this long after its client has given up, or until the end of the next restore.
// But it may not do so over a change that was acknowledged later than this.
const unansweredFor = 15 * time.Second

func (k keyState) step(d deed) []any {
	holds := d.expects < 0 || d.expects == k.version
	if k.stray > 0 && !k.lost && d.what != restoring && d.what != searching {
		return nil // the orders in which it is no stray remain
	}
	switch {
	case d.what == searching && k.lost:
		return []any{k, keyState{version: k.stray, firmAt: k.firmAt, lastAt: k.strayAt}}
	case d.what == searching, d.what == restoring:
		k.lost = k.stray > 0
	case d.read && d.version != k.version, d.outcome == unmet && holds, !d.read && d.outcome == told && !holds:
		return nil
	case !d.read && d.outcome == told:
		return []any{keyState{version: d.version, firmAt: d.began, lastAt: d.began}}
	case d.outcome == untold && holds && k.firmAt.Before(d.end.Add(unansweredFor)):
		next := []any{k, keyState{version: d.version, firmAt: k.firmAt, lastAt: d.began}}
		if k.version == 0 && d.version > 0 && k.lastAt.Before(d.end) {
			k.stray, k.strayAt, k.lost = d.version, d.began, false
			next = append(next, k)
		}
		return next
	}
	return []any{k}
}

// These mark the restores. A search is a run of --lost-objects, which cannot tell a write with no answer from one that has lost its
// record, so it may give a stray write its key. No read is contradicted by that, no delete undone, and no write applied twice.
const restoring, searching = "RESTORE", "SEARCH"

// explains says whether some order of the deeds gives what the clients were told.
//
// Each change with no answer doubles the search, and most wrote a version that no client has read or asked for. Any of those
// may have had no effect, so an order without them will do. Otherwise they count as one version, since nobody tells them apart.
func (s *story) explains(deeds []deed) bool {
	seen := map[int]bool{0: true}
	for _, d := range deeds {
		if d.read {
			seen[d.version] = true
		} else {
			seen[d.expects] = true
		}
	}
	var needed, merged []deed
	var unseen int
	for _, d := range deeds {
		if d.outcome == untold && !seen[d.version] {
			unseen = cmp.Or(unseen, d.version)
			d.version = unseen
		} else {
			needed = append(needed, d)
		}
		merged = append(merged, d)
	}
	return s.search(needed) || s.search(merged)
}

func (s *story) search(deeds []deed) bool {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{keyState{}} },
		Step: func(state, input, _ any) []any { return state.(keyState).step(input.(deed)) },
	}
	var history []porcupine.Operation
	for _, d := range slices.Concat(deeds, s.restores) {
		end := d.end
		if d.outcome == untold {
			end = end.Add(unansweredFor)
			if i := slices.IndexFunc(s.restores, func(r deed) bool { return r.end.After(d.began) }); i >= 0 && s.restores[i].end.After(end) {
				end = s.restores[i].end
			}
		}
		if d.outcome != refused {
			history = append(history, porcupine.Operation{Input: d, Call: d.began.UnixNano(), Return: end.UnixNano()})
		}
	}
	return porcupine.CheckOperations(model.ToModel(), history)
}

// judge holds each key's deeds against each other. Nothing may be under way.
func (s *story) judge() {
	counts := map[outcome]int{}
	for _, k := range s.keys() {
		for _, d := range s.deeds[k] {
			counts[d.outcome]++
		}
		if !s.explains(s.deeds[k]) {
			s.t.Errorf("%s/%s is not as its clients were told:\n%s", k[0], k[1], s.tell(k))
		}
	}
	s.c.Note("judged %v", counts)
}

func (s *story) tell(k [2]string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var text strings.Builder
	all := slices.Concat(s.deeds[k], s.restores)
	slices.SortFunc(all, func(a, b deed) int { return cmp.Compare(a.began.UnixNano(), b.began.UnixNano()) })
	for _, d := range all {
		fmt.Fprintf(&text, "%s to %s  version %d", d.began.Format("15:04:05.000"), d.end.Format("04:05.000"), d.version)
		if !d.read && d.expects >= 0 {
			fmt.Fprint(&text, " if ", d.expects)
		}
		fmt.Fprintln(&text, ":", d.what)
	}
	return text.String()
}

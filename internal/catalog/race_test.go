package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// scene is one key, maybe an upload to it, and writes that are ready to be committed.
type scene struct {
	*world
	old      *Object
	up       *Upload
	parts    []Part
	fresh    [2][]stripe.Extent // by actor
	nickname map[stripe.ID]string
}

const key = "k"

func newScene(t *testing.T, etcd *clientv3.Client, existing bool) *scene {
	s := &scene{world: newWorld(t, etcd, 1), nickname: map[stripe.ID]string{}}
	s.old = s.object(key, "old", 1)
	if existing {
		s.must(s.Commit(ctx, bucket, s.old, Condition{}))
	}
	s.up = s.upload(key)
	s.parts = []Part{s.part(s.up, 1, 1)}
	s.fresh = [2][]stripe.Extent{s.written(key, 1), s.written(key, 1)}
	for name, e := range map[string][]stripe.Extent{
		"old": s.old.Extents, "part": s.parts[0].Extents, "first": s.fresh[0], "second": s.fresh[1],
	} {
		s.nickname[e[0].Stripe] = name
	}
	return s
}

// step is an operation by the scene's actor me. Its outcome is its error.
type step func(s *scene, c *Catalog, me int) error

var errDead = errors.New("dead")

func commit(cond func(*scene) Condition) step {
	return func(s *scene, c *Catalog, me int) error {
		return c.Commit(ctx, bucket, &Object{Key: key, Size: 100, Extents: s.fresh[me]}, cond(s))
	}
}

func settle(which func(s *scene, me int) []stripe.Extent) step {
	return func(s *scene, c *Catalog, me int) error {
		dead, err := c.Settle(ctx, ids(which(s, me)), time.Time{})
		if len(dead) > 0 {
			return errDead
		}
		return err
	}
}

var steps = map[string]step{
	"put":        commit(func(*scene) Condition { return Condition{} }),
	"create":     commit(func(*scene) Condition { return Condition{IfAbsent: true} }),
	"replace":    commit(func(s *scene) Condition { return Condition{IfMatch: s.old.ETag()} }),
	"settleNew":  settle(func(s *scene, me int) []stripe.Extent { return s.fresh[1-me] }),
	"settleOld":  settle(func(s *scene, _ int) []stripe.Extent { return s.old.Extents }),
	"settlePart": settle(func(s *scene, _ int) []stripe.Extent { return s.parts[0].Extents }),
	"putEmpty": func(_ *scene, c *Catalog, _ int) error {
		return c.Commit(ctx, bucket, &Object{Key: key}, Condition{})
	},
	"createEmpty": func(_ *scene, c *Catalog, _ int) error {
		return c.Commit(ctx, bucket, &Object{Key: key}, Condition{IfAbsent: true})
	},
	"delete": func(_ *scene, c *Catalog, _ int) error { return c.Delete(ctx, bucket, key, Condition{}) },
	"deleteOld": func(s *scene, c *Catalog, _ int) error {
		return c.Delete(ctx, bucket, key, Condition{IfMatch: s.old.ETag()})
	},
	"putPart": func(s *scene, c *Catalog, me int) error {
		return c.PutPart(ctx, s.up, &Part{Number: 1, Size: 100, Extents: s.fresh[me]})
	},
	"complete": func(s *scene, c *Catalog, me int) error {
		return c.Complete(ctx, s.up, s.parts, &Object{Trace: s.fresh[me]}, Condition{})
	},
	"abort":        func(s *scene, c *Catalog, _ int) error { return c.Abort(ctx, s.up) },
	"deleteBucket": func(_ *scene, c *Catalog, _ int) error { return c.DeleteBucket(ctx, bucket) },
}

// listed returns the stripes that a client can reach, and describes them.
func (s *scene) listed() (live []stripe.ID, state string) {
	var extents, parted []stripe.Extent
	o, errObject := s.Lookup(ctx, bucket, key)
	if o != nil {
		extents = slices.Concat(o.Extents, o.Trace)
	}
	parts, _, errParts := s.Parts(ctx, s.up, 0, 10)
	for _, p := range parts {
		parted = append(parted, p.Extents...)
	}
	for _, e := range slices.Concat(extents, []stripe.Extent{{}}, parted) {
		state += s.nickname[e.Stripe] + ","
	}
	return ids(extents, parted), fmt.Sprintf("%s object: %v, upload: %v", state, errObject, errParts)
}

// outcome checks that exactly the stripes out of reach are dead, and describes how things ended.
func (s *scene) outcome(errs [2]error) string {
	live, state := s.listed()
	if _, err := s.Bucket(ctx, bucket); err != nil {
		s.must(s.Prune(ctx))
		if n := s.count(objectSpace); n > 0 {
			s.t.Fatalf("%d objects outlived their bucket", n)
		}
	}
	all := slices.SortedFunc(maps.Keys(s.nickname), stripe.ID.Compare)
	s.wantDead(s.Catalog, all, slices.DeleteFunc(slices.Clone(all), func(id stripe.ID) bool {
		return slices.Contains(live, id)
	}))
	return fmt.Sprintf("first: %v; second: %v; %s", errs[0], errs[1], state)
}

// choices enumerates the paths of a tree of decisions, depth first.
type choices struct {
	made, of []int
	depth    int
}

func (c *choices) pick(n int) int {
	if c.depth == len(c.made) {
		c.made, c.of = append(c.made, 0), append(c.of, n)
	}
	c.depth++
	return c.made[c.depth-1]
}

func (c *choices) next() bool {
	for last := len(c.made) - 1; last >= 0; last-- {
		if c.made[last]+1 < c.of[last] {
			c.made[last]++
			c.made, c.of, c.depth = c.made[:last+1], c.of[:last+1], 0
			return true
		}
	}
	return false
}

// play runs two steps one etcd call at a time. The choices say who goes next, switching away from an
// unfinished step at most switches times. If lossy, they also pick one write that goes unanswered,
// and when it applies. play returns the writes of which a copy may still be on its way.
func (s *scene) play(pair [2]step, path *choices, switches int, lossy bool) (errs [2]error, echoes []*call) {
	var wake [2]chan struct{}
	var held *call
	finished := make(chan bool)
	deliver := func(c *call) (*pb.TxnResponse, error) {
		if lossy && c.writes() && path.pick(2) == 1 {
			lossy, held, echoes = false, c, append(echoes, c)
			return nil, errLost
		}
		r, err := c.send()
		if err == nil && c.writes() && succeeded(r) {
			echoes = append(echoes, c)
		}
		return r, err
	}
	for me := range pair {
		wake[me] = make(chan struct{})
		c := s.gateway(func(c *call) (*pb.TxnResponse, error) {
			finished <- false
			<-wake[me]
			return deliver(c)
		})
		go func() { errs[me] = pair[me](s, c, me); finished <- true }()
		<-finished
	}
	var done [2]bool
	for me := path.pick(2); !done[0] || !done[1]; {
		if held != nil && path.pick(2) == 1 {
			_, err := held.send()
			s.must(err)
			held = nil
		}
		wake[me] <- struct{}{}
		done[me] = <-finished
		if done[me] {
			me = 1 - me
		} else if !done[1-me] && switches > 0 && path.pick(2) == 1 {
			me, switches = 1-me, switches-1
		}
	}
	return errs, echoes
}

// race checks that however two steps interleave, they end as if one had run before the other, and
// that no copy of their writes has any effect afterwards.
func race(t *testing.T, etcd *clientv3.Client, a, b string, existing bool, switches int, lossy bool) {
	pair := [2]step{steps[a], steps[b]}
	var serial []string
	for first := range pair {
		s := newScene(t, etcd, existing)
		var errs [2]error
		errs[first] = pair[first](s, s.Catalog, first)
		errs[1-first] = pair[1-first](s, s.Catalog, 1-first)
		serial = append(serial, s.outcome(errs))
	}
	runs := 0
	for path, more := new(choices), true; more; more = path.next() {
		runs++
		s := newScene(t, etcd, existing)
		errs, echoes := s.play(pair, path, switches, lossy)
		if lossy {
			s.echo(echoes)
		}
		if got := s.outcome(errs); !slices.Contains(serial, got) {
			t.Fatalf("choices %v ended in\n%s\nwant one of\n%s\n%s", path.made, got, serial[0], serial[1])
		}
		if lossy {
			s.echoIntoTheFuture(echoes)
		}
	}
	t.Logf("%d schedules", runs)
}

func (s *scene) echo(echoes []*call) {
	_, before := s.listed()
	for _, c := range echoes {
		_, err := c.send()
		s.must(err)
	}
	if _, after := s.listed(); after != before {
		s.t.Fatalf("a late copy turned\n%s\ninto\n%s", before, after)
	}
}

// echoIntoTheFuture delivers the copies after a delete, a new write, and the pruning of all receipts.
func (s *scene) echoIntoTheFuture(echoes []*call) {
	if err := s.CreateBucket(ctx, bucket, false); err != nil {
		s.want(err, ErrBucketExists)
	}
	s.must(s.Delete(ctx, bucket, key, Condition{}))
	s.echo(echoes)
	s.outcome([2]error{})
	future := s.later(100 * time.Hour)
	s.must(future.Prune(ctx))
	s.echo(echoes)
	s.must(future.Commit(ctx, bucket, &Object{Key: key}, Condition{}))
	s.echo(echoes)
}

func TestEveryInterleavingOfTwoOperations(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	names := slices.Sorted(maps.Keys(steps))
	for i, a := range names {
		for _, b := range names[i:] {
			if a == "deleteBucket" || b == "deleteBucket" {
				continue // it can go on for ever, so it has a test of its own
			}
			t.Run(a+"-"+b, func(t *testing.T) {
				t.Parallel()
				race(t, etcd, a, b, a != "create", 100, false)
			})
		}
	}
}

func TestDeleteBucketRacesWrites(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for _, other := range []string{"put", "putEmpty", "complete", "deleteBucket"} {
		t.Run(other, func(t *testing.T) {
			t.Parallel()
			race(t, etcd, "deleteBucket", other, false, 2, false)
		})
	}
}

func TestAnUnansweredWriteAppliesOnceAtMost(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for _, pair := range [][2]string{
		{"put", "delete"}, {"create", "create"}, {"create", "createEmpty"},
		{"create", "delete"}, {"replace", "deleteOld"}, {"putEmpty", "delete"},
		{"put", "settleNew"}, {"putPart", "complete"}, {"complete", "delete"}, {"abort", "complete"},
	} {
		t.Run(pair[0]+"-"+pair[1], func(t *testing.T) {
			t.Parallel()
			race(t, etcd, pair[0], pair[1], pair[0] != "create", 1, true)
		})
	}
}

package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

func isRound(key []byte) bool { return bytes.Contains(key, []byte(roundSpace)) }

// asMember delivers the calls of changes that began before any round: they wait for none, and end none. A gateway of 0.2.0 is the same.
func asMember(c *call) (*pb.TxnResponse, error) {
	if change := c.Success[0].GetRequestTxn(); change != nil {
		change.Compare = slices.DeleteFunc(change.Compare, func(when *pb.Compare) bool { return isRound(when.Key) })
	}
	r, err := c.send()
	reads := r.GetResponses()
	if len(reads) > 0 && reads[0].GetResponseTxn() != nil {
		reads = reads[0].GetResponseTxn().Responses
	}
	for _, op := range reads {
		if read := op.GetResponseRange(); read != nil {
			read.Kvs = slices.DeleteFunc(read.Kvs, func(kv *keyValue) bool { return isRound(kv.Key) })
		}
	}
	return r, err
}

// ofMembers makes the world's own changes ones that a gateway's may overtake.
func (w *world) ofMembers() *world {
	w.Catalog = w.gateway(asMember)
	return w
}

var versionings = []Versioning{Unversioned, Enabled, Suspended}

func (w *world) with(v Versioning) *world {
	if v != Unversioned {
		w.must(w.SetVersioning(ctx, bucket, v))
	}
	return w
}

// hotChanges are those of one key, by name.
func (w *world) hotChanges() map[string]func(context.Context, *Catalog) error {
	return map[string]func(context.Context, *Catalog) error{
		"put": func(ctx context.Context, c *Catalog) error {
			return c.Commit(ctx, bucket, w.object(key, "", 1), Condition{})
		},
		"delete": func(ctx context.Context, c *Catalog) error { return c.Delete(ctx, bucket, key, Condition{}) },
		"replace": func(ctx context.Context, c *Catalog) error {
			return c.Commit(ctx, bucket, w.object(key, "", 1), Condition{IfMatch: "*"})
		},
		"tag": func(ctx context.Context, c *Catalog) error {
			return failure(c.SetTags(ctx, Name{Bucket: bucket, Key: key}, Tags{{Key: "state", Value: "keep"}}))
		},
		"erase": func(ctx context.Context, c *Catalog) error {
			_, err := c.DeleteVersion(ctx, bucket, key, w.Peek(ctx, bucket, key).id(), Condition{})
			return err
		},
	}
}

// A change loses some races. Its client gives up while the next try is on its way, and changes the key elsewhere in the same second.
func TestATryThatFollowsALostRaceUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for _, versioning := range versionings {
		for _, c := range []struct {
			late, later string
			lost        int
		}{{"put", "put", 1}, {"put", "put", 2}, {"put", "delete", 1}, {"put", "replace", 1}, {"put", "erase", 1}, {"delete", "put", 1}, {"replace", "put", 1},
			{"put", "tag", 1}, {"put", "tag", 2}, {"replace", "tag", 1}, {"delete", "tag", 1}} {
			t.Run(fmt.Sprint(versioning, c), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, etcd, 1).with(versioning)
				u := w.upload(key)
				w.put(key, "first")
				asked, giveUp := context.WithCancel(ctx)
				defer giveUp()
				var held *call
				rival := "put"
				slow := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
					switch {
					case !sent.writes():
					case c.lost > 0:
						c.lost--
						w.must(w.hotChanges()[rival](ctx, w.Catalog))
						rival = "replace" // a second blind PUT would absorb the change, and leave no try to hold back
					default:
						held = sent
						giveUp()
						return nil, errLost
					}
					return sent.send()
				})
				shareClock(w.Catalog, slow)
				w.want(w.hotChanges()[c.late](asked, slow), ErrUnknown)
				w.must(w.hotChanges()[c.later](ctx, w.Catalog))
				want := w.visible(u)
				if _, err := held.send(); err != nil || !reflect.DeepEqual(w.visible(u), want) {
					t.Errorf("it has landed on the later change: %v", err)
				}
			})
		}
	}
}

// againstLaterRivals makes a distant gateway's change, whose clock may be behind. Before each try a near gateway begins a change
// of its own, and goes on with it until it is done or waits.
func (w *world) againstLaterRivals(far, near func(context.Context, *Catalog) error, behind time.Duration, mostTries int) error {
	var rivals sync.WaitGroup
	landed, tries := make(chan struct{}), 0
	distant := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
		if sent.writes() {
			tries++
			idle := make(chan struct{})
			rest := sync.OnceFunc(func() { close(idle) })
			rival := w.gateway(func(own *call) (*pb.TxnResponse, error) {
				if isRound(own.Success[0].GetRequestRange().GetKey()) {
					rest()
					<-landed
				}
				return own.send()
			}).waiting(time.Minute)
			rival.now = w.now
			rivals.Go(func() {
				defer rest()
				if err := near(ctx, rival); err != nil {
					w.t.Error(err)
				}
			})
			<-idle
		}
		return sent.send()
	}).waiting(time.Minute)
	shareClock(w.Catalog)
	distant.now = func() time.Time { return w.now().Add(-behind) }
	defer rivals.Wait()
	defer close(landed)
	return far(WhileWanted(ctx, func() error {
		if tries >= mostTries {
			return fmt.Errorf("%d tries were not enough", tries)
		}
		return nil
	}), distant)
}

func TestChangesThatBeginLaterStarveNoWriter(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for _, versioning := range versionings {
		for _, c := range [][2]string{{"put", "put"}, {"put", "replace"}, {"put", "delete"}, {"delete", "put"}, {"replace", "put"}} {
			t.Run(fmt.Sprint(versioning, c), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, etcd, 1).with(versioning)
				w.put(key, "first")
				w.must(w.againstLaterRivals(w.hotChanges()[c[0]], w.hotChanges()[c[1]], 0, 2))
			})
		}
	}
}

func TestAmendmentsTakeTurnsWithEveryOtherChange(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for _, versioning := range versionings {
		for _, c := range [][2]string{{"tag", "tag"}, {"tag", "put"}, {"put", "tag"}, {"delete", "tag"}, {"erase", "tag"}} {
			t.Run(fmt.Sprint(versioning, c), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, etcd, 1).with(versioning)
				w.put(key, "first")
				w.put(key, "second")
				near := func(ctx context.Context, rival *Catalog) error {
					if err := w.hotChanges()[c[1]](ctx, rival); !errors.Is(err, ErrNoSuchKey) {
						return err
					}
					return nil
				}
				w.must(w.againstLaterRivals(w.hotChanges()[c[0]], near, 0, 3))
			})
		}
	}
}

func TestTagsStarveNoDeleteOfAnOldVersion(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	old := w.put(key, "old")
	w.put(key, "current")
	erase := func(ctx context.Context, c *Catalog) error {
		_, err := c.DeleteVersion(ctx, bucket, key, old.VersionID, Condition{})
		return err
	}
	tag := func(ctx context.Context, c *Catalog) error {
		if _, err := c.SetTags(ctx, named(old), nil); !errors.Is(err, ErrNoSuchVersion) {
			return err
		}
		return nil
	}
	w.must(w.againstLaterRivals(erase, tag, 0, 3))
}

func TestAnAmendmentThatLosesToNoRivalOpensNoRound(t *testing.T) {
	t.Parallel()
	w, tries := startVersioned(t, 1), 0
	old := w.put(key, "old")
	w.put(key, "current")
	w.must(w.home().writeAll(ctx, []clientv3.Op{clientv3.OpPut(roundOf(bucket, key), encode(roundRecord{}))}))
	slow := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
		if sent.writes() {
			if tries++; tries == 1 {
				w.put(key, "which ends the round")
			} else if w.count(roundSpace) > 0 {
				t.Error("it has opened one")
			}
		}
		return sent.send()
	})
	if w.must(failure(slow.SetTags(ctx, named(old), nil))); tries != 2 {
		t.Errorf("it took %d tries", tries)
	}
}

func TestChangesOfABucketsTagsTakeTurns(t *testing.T) {
	t.Parallel()
	tag := func(ctx context.Context, c *Catalog) error { return c.SetBucketTags(ctx, bucket, Tags{{Key: "a"}}) }
	w := start(t, 1)
	w.must(w.againstLaterRivals(tag, tag, 0, 2))
}

func TestLaterDeletesInItsCellStarveNoNewKey(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	create := func(ctx context.Context, c *Catalog) error {
		return c.Commit(ctx, bucket, w.object(key, "far", 1), Condition{IfAbsent: true})
	}
	other := neighbour()
	w.must(w.againstLaterRivals(create, func(ctx context.Context, c *Catalog) error { return c.Delete(ctx, bucket, other, Condition{}) }, 0, 3))
}

func TestChangesThatBeginLaterStarveNoWriterWhoseClockIsBehind(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for _, versioning := range versionings {
		for _, behind := range []time.Duration{250 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second} {
			w := newWorld(t, etcd, 1).with(versioning)
			put := w.hotChanges()["put"]
			if err := w.againstLaterRivals(put, put, behind, 8); err != nil {
				t.Errorf("with versioning %q and a clock %v behind: %v", versioning, behind, err)
			}
		}
	}
}

func TestAChangeThatNeedsAnObjectOvertakesNoDelete(t *testing.T) {
	t.Parallel()
	for _, versioning := range versionings {
		w := start(t, 1).with(versioning).ofMembers()
		w.put(key, "first")
		rivals := []string{"put", "delete"}
		slow := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
			if sent.writes() && len(rivals) > 0 {
				w.must(w.hotChanges()[rivals[0]](ctx, w.Catalog))
				rivals = rivals[1:]
			}
			return sent.send()
		})
		shareClock(w.Catalog, slow)
		w.want(w.hotChanges()["replace"](ctx, slow), ErrNoSuchKey)
	}
}

func TestAChangeWhoseConditionHoldsAndThatAlwaysLosesIsToldWhy(t *testing.T) {
	t.Parallel()
	w := start(t, 1).ofMembers()
	same := Condition{IfMatch: w.put(key, "same").ETag()}
	slow := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
		if sent.writes() {
			w.put(key, "same")
		}
		return sent.send()
	})
	w.want(slow.Commit(ctx, bucket, w.object(key, "same", 1), same), ErrContended)
}

// Each try takes a second, in which another key is written.
func TestASlowWriterThatHasLostOneRaceIsNotStarvedByOtherKeys(t *testing.T) {
	t.Parallel()
	for _, versioning := range versionings {
		w, tries := start(t, 1).with(versioning), 0
		var move func(time.Duration)
		slow := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
			if sent.writes() && tries < 10 {
				move(time.Second)
				if tries++; tries == 1 {
					w.put(key, "rival")
				}
				w.put("other", "")
			}
			return sent.send()
		})
		move = shareClock(w.Catalog, slow)
		if w.must(w.hotChanges()["put"](ctx, slow)); tries > 3 {
			t.Errorf("with versioning %q it took %d tries", versioning, tries)
		}
	}
}

func TestALoneLoserLeavesNoRound(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.must(w.overtaken(func() { w.put(key, "rival") }).Commit(ctx, bucket, w.object(key, "", 1), Condition{}))
	if n := w.count(roundSpace); n != 0 {
		t.Errorf("%d are left", n)
	}
}

func TestNoRoundIsWaitedForLong(t *testing.T) {
	now := time.Now()
	round := &keyValue{CreateRevision: 7, ModRevision: 9, Value: []byte(encode(roundRecord{Ends: now.Add(time.Hour).UnixMilli()}))}
	if got := new(entrant).patience(round, now); got != roundLasts {
		t.Errorf("one that was opened by a wrong clock is waited for %v", got)
	}
	for _, e := range []entrant{{waited: 7}, {began: 6}} {
		if got := e.patience(round, now); got != 0 {
			t.Errorf("%+v waits for %v", e, got)
		}
	}
}

func TestDeletesByIDStarveNoWriter(t *testing.T) {
	t.Parallel()
	for _, versioning := range versionings {
		w := start(t, 1).with(versioning)
		erase := func(ctx context.Context, c *Catalog) error {
			_, err := c.DeleteVersion(ctx, bucket, key, NullVersion, Condition{})
			return err
		}
		if err := w.againstLaterRivals(w.hotChanges()["put"], erase, 0, 3); err != nil {
			t.Errorf("with versioning %q: %v", versioning, err)
		}
	}
}

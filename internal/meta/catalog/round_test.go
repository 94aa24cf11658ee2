package catalog

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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
		}{{"put", "put", 1}, {"put", "put", 2}, {"put", "delete", 1}, {"put", "replace", 1}, {"put", "erase", 1}, {"delete", "put", 1}, {"replace", "put", 1}} {
			t.Run(fmt.Sprint(versioning, c), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, etcd, 1).with(versioning)
				u := w.upload(key)
				w.put(key, "first")
				asked, giveUp := context.WithCancel(ctx)
				defer giveUp()
				var held *call
				slow := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
					switch {
					case !sent.writes():
					case c.lost > 0:
						c.lost--
						w.must(w.hotChanges()["put"](ctx, w.Catalog))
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

// Before each try of a distant gateway, a near one begins another change of the key, and goes on with it until it is done or waits.
func TestChangesThatBeginLaterStarveNoWriter(t *testing.T) {
	t.Parallel()
	etcd := ledgertest.Start(t)
	for _, versioning := range versionings {
		for _, c := range []struct {
			far, near string
			tries     int
		}{{"put", "put", 2}, {"put", "replace", 2}, {"put", "delete", 2}, {"delete", "put", 2}, {"replace", "put", 2}} {
			t.Run(fmt.Sprint(versioning, c), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, etcd, 1).with(versioning)
				w.put(key, "first")
				var rivals sync.WaitGroup
				landed, tries := make(chan struct{}), 0
				distant := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
					if tries > c.tries {
						return nil, errLost
					} else if sent.writes() {
						tries++
						idle := make(chan struct{})
						rest := sync.OnceFunc(func() { close(idle) })
						near := w.gateway(func(own *call) (*pb.TxnResponse, error) {
							if isRound(own.Success[0].GetRequestRange().GetKey()) {
								rest()
								<-landed
							}
							return own.send()
						})
						near.now = w.now
						rivals.Go(func() {
							defer rest()
							if err := w.hotChanges()[c.near](ctx, near); err != nil {
								t.Error(err)
							}
						})
						<-idle
					}
					return sent.send()
				}).waiting(time.Minute)
				shareClock(w.Catalog, distant)
				err := w.hotChanges()[c.far](ctx, distant)
				close(landed)
				if rivals.Wait(); err != nil || tries > c.tries {
					t.Errorf("it took %d tries: %v", tries, err)
				}
			})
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

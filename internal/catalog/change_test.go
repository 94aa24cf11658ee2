package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Two clients write one key at about the same time, and the answer to the later commit is lost, as in an election.
// No gateway dies. The version that it replaced must reach the log, or the audit takes it for a lost object.
func TestAVersionIsReleasedThoughTheAnswerToItsOverwriteWasLost(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]bool{"answered at once": false, "answered on the retry": true} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1).ofMembers()
			w.put("contested", "first")
			var between *Object
			var writes atomic.Int32
			gateway := w.gateway(func(c *call) (*pb.TxnResponse, error) {
				if !c.writes() || writes.Add(1) > 2 {
					return c.send()
				} else if writes.Load() == 1 { // only a second try replaces what it has not seen
					w.put("contested", "earlier")
					return c.send()
				}
				between = w.object("contested", "second", 1)
				if err := w.Commit(ctx, bucket, between, Condition{}); err != nil {
					return nil, err
				}
				r, err := c.send()
				if lose {
					return nil, errLost
				}
				return r, err
			})
			shareClock(w.Catalog, gateway)
			w.must(gateway.Commit(ctx, bucket, w.object("contested", "third", 1), Condition{}))
			replaced := between.Extents[0].Stripe
			if !slices.Contains(w.released(), replaced) {
				t.Errorf("both writes were acknowledged, and the version that the later one replaced was never released")
			}
		})
	}
}

func TestWhatAChangeReplacedIsReleasedHoweverLateItIsKnown(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"put", "delete", "part"} {
		for _, outage := range []bool{false, true} {
			w := start(t, 1).ofMembers()
			u := w.upload(key)
			limited, timeUp := context.WithCancel(ctx)
			var first, between []stripe.Extent
			var sent, down atomic.Bool
			gateway := w.gateway(func(c *call) (*pb.TxnResponse, error) {
				if down.Load() {
					return nil, errLost
				} else if c.writes() && kind != "part" && first == nil { // only a second try replaces what it has not seen
					first = w.put(key, "first").Extents
					return c.send()
				} else if c.writes() && first == nil { // and no try of a part does
					first = w.part(u, 1, 1).Extents
					return c.send()
				} else if !c.writes() || sent.Swap(true) {
					return c.send()
				}
				if kind != "part" {
					between = w.put(key, "between").Extents
				}
				_, err := c.send()
				if outage {
					down.Store(true)
					timeUp()
				}
				return nil, errors.Join(err, errLost)
			})
			shareClock(w.Catalog, gateway)
			own := w.object(key, "own", 1)
			var err error
			switch kind {
			case "put":
				err = gateway.Commit(limited, bucket, own, Condition{})
			case "delete":
				err = gateway.Delete(limited, bucket, key, Condition{})
			case "part":
				err = gateway.PutPart(limited, u, &Part{Number: 1, Size: own.Size, Extents: own.Extents})
			}
			timeUp()
			if outage != errors.Is(err, ErrUnknown) || !outage && err != nil {
				t.Fatalf("%s, outage %t: %v", kind, outage, err)
			}
			down.Store(false)
			gateway.home().followUp(ctx)
			if got := w.released(); !slices.Equal(got, ids(first, between)) {
				t.Errorf("%s, outage %t: %v were released, want %v", kind, outage, got, ids(first, between))
			}
		}
	}
}

// A restore finds the first attempt of a write on the nodes, and records it. The writer has made another since.
func TestACommitDoesNotTakeARestoresRecordForItsOwn(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the commit", "after its first read", "while it is unanswered"} {
		for _, kind := range []string{"object", "part"} {
			t.Run(kind+" "+when, func(t *testing.T) {
				w := start(t, 1)
				u, attempts := w.upload(key), w.written(key, 2)
				found := Entry{Bucket: bucket, Object: &Object{Key: key, Size: 100, Extents: attempts[:1]}}
				if kind == "part" {
					found = Entry{Bucket: bucket, Upload: u, Parts: []Part{{Number: 1, Size: 100, Extents: attempts[:1]}}}
				}
				merge := sync.OnceFunc(func() {
					_, err := w.hold().put(ctx, w.home(), found.Rows(), anyRevision, nil)
					w.must(err)
				})
				if when == "before the commit" {
					merge()
				}
				var sent atomic.Bool
				gateway := w.gateway(func(c *call) (*pb.TxnResponse, error) {
					if c.writes() && !sent.Swap(true) {
						merge()
						if when == "while it is unanswered" {
							return nil, errLost
						}
					}
					return c.send()
				})
				if kind == "part" {
					w.want(gateway.PutPart(ctx, u, &Part{Number: 1, Size: 100, Extents: attempts[1:]}), ErrUnknown)
				} else {
					w.want(gateway.Commit(ctx, bucket, &Object{Key: key, Size: 100, Extents: attempts[1:]}, Condition{}), ErrUnknown)
				}
			})
		}
	}
}

func TestWhatFreesNothingAddsNothingToACrowdedGroup(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	setRules := func(c *Catalog, rules string) error {
		return c.Configure(ctx, bucket, func(s *Settings) { s.CORS = rules })
	}
	revision := func() int64 {
		seen, err := w.home().read(ctx, linearizable, one(stampKey))
		w.must(err)
		return seen.revision
	}
	w.must(setRules(w.Catalog, "old"))
	crowded := w.lagging()
	crowded.RequireRoom(func(stripe.Group) bool { return true })
	w.put("unseen", "")
	w.must(crowded.Delete(ctx, bucket, "unseen", Condition{}))
	_, err := w.Lookup(ctx, bucket, "unseen")
	w.want(err, ErrNoSuchKey)
	w.must(setRules(crowded, ""))
	w.must(crowded.Configure(ctx, bucket, func(s *Settings) { s.Quota = 1 }))

	receipts := w.count(markSpace) + w.count(logSpace)
	w.must(crowded.Delete(ctx, bucket, "absent", Condition{}))
	if w.count(markSpace)+w.count(logSpace) != receipts {
		t.Error("a delete has left more than the date in its cell, of which there is a fixed number")
	}
	rows := func() (n, bytes int) {
		w.must(w.home().walk(ctx, 0, span{from: "\x00", to: "\xff"}, func(kv *keyValue) error {
			n, bytes = n+1, bytes+len(kv.Key)+len(kv.Value)
			return nil
		}))
		return n, bytes
	}
	n, bytes := rows()
	for range 50 {
		w.must(setRules(crowded, "")) // which must write, or new rules that were given up could land on it
	}
	const writers = 2 * 8 // each of the bucket's two rows has a random number of up to 8 bytes
	if nAfter, bytesAfter := rows(); nAfter != n || bytesAfter > bytes+writers {
		t.Errorf("%d rows of %d bytes have become %d of %d", n, bytes, nAfter, bytesAfter)
	}
	before := revision()
	w.want(crowded.Delete(ctx, "none", "absent", Condition{}), ErrNoSuchBucket)
	w.want(setRules(crowded, "new"), ErrFull)
	if revision() != before {
		t.Error("the group was written to")
	}
}

// The client goes while its delete waits for a leader, or for an answer.
func TestNoCopyOfAChangeIsSentOnceItIsNotWanted(t *testing.T) {
	t.Parallel()
	errGone := errors.New("the client has gone")
	for _, c := range []struct {
		failure error
		applies bool
		want    error
	}{{rpctypes.ErrGRPCNoLeader, false, errGone}, {errLost, false, errGone}, {errLost, true, nil}} {
		w := start(t, 1)
		w.put(key, "old")
		var first atomic.Pointer[call]
		gateway := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
			if !sent.writes() || !first.CompareAndSwap(nil, sent) {
				return sent.send()
			} else if c.applies {
				sent.send()
			}
			return nil, c.failure
		})
		w.want(gateway.Delete(WhileWanted(ctx, func() error {
			if first.Load() != nil {
				return errGone
			}
			return nil
		}), bucket, key, Condition{}), c.want)
		if c.failure == errLost { // it turns up after all
			_, err := first.Load().send()
			w.must(err)
		}
		if gone := w.Peek(ctx, bucket, key) == nil; gone != c.applies {
			t.Errorf("%+v: the key is gone: %t", c, gone)
		}
	}
}

// A ledger that has just started has no earlier revisions.
func TestACommitWhoseAnswerWasLostIsRecognisedWithoutHistory(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var applied atomic.Bool
	asked, end := context.WithCancel(ctx)
	defer end()
	var looks atomic.Int32
	c := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.Success[0].GetRequestRange().GetRevision() != 0 {
			if looks.Add(1) > 1 { // it will not come back
				end()
			}
			return nil, rpctypes.ErrGRPCCompacted
		}
		r, err := c.send()
		if c.writes() && !applied.Swap(true) {
			return nil, errLost
		}
		return r, err
	})
	if err := c.Commit(asked, bucket, w.object(key, "", 1), Condition{}); err != nil || looks.Load() != 1 {
		t.Errorf("got %v after %d looks back", err, looks.Load())
	}
}

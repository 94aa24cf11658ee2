package catalog

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// polls says that a call is a local read of just this row.
func (w *world) polls(c *call, row string) bool {
	return c.local() && len(c.Success) == 1 && string(c.Success[0].GetRequestRange().Key) == w.prefix+"0/"+row
}

// The delete takes its last step as soon as the writer waits for it, or else when the writer is done.
func TestWritesThatLeaveABucketEmptyDoNotStarveItsDelete(t *testing.T) {
	t.Parallel()
	for _, write := range []string{"part", "delete"} {
		t.Run(write, func(t *testing.T) {
			w := start(t, 1)
			u := w.upload(key)
			b, err := w.readBucket(ctx, bucket)
			w.must(err)
			b, err = w.advance(ctx, bucket, b, func(b *bucketRecord) { b.State = closing })
			w.must(err)
			lastStep := sync.OnceValue(func() error {
				_, err := w.advance(ctx, bucket, b, func(b *bucketRecord) { b.State = absent })
				return err
			})
			writer := w.gateway(func(c *call) (*pb.TxnResponse, error) {
				if w.polls(c, bucketSpace+bucket) {
					_ = lastStep() // which is asked again below
				}
				return c.send()
			})
			if write == "part" {
				err = w.sendPart(writer, u, 1)
			} else {
				err = writer.Delete(ctx, bucket, key, Condition{})
			}
			w.must(lastStep())
			w.want(err, ErrNoSuchBucket)
		})
	}
}

// Another gateway begins to set something before each of a change's writes, and is stopped if it waits. The clock stands still.
func TestSettingsThatKeepArrivingStarveNoChange(t *testing.T) {
	t.Parallel()
	const most = 10
	for name, change := range map[string]func(*world, *Catalog) error{
		"put": func(w *world, c *Catalog) error { return c.Commit(ctx, bucket, w.object(key, "", 1), Condition{}) },
		"rules": func(_ *world, c *Catalog) error {
			return c.Configure(ctx, bucket, func(s *Settings) { s.CORS = "any" })
		},
		"public":        func(_ *world, c *Catalog) error { return c.Publish(ctx, bucket) },
		"delete bucket": func(_ *world, c *Catalog) error { return c.DeleteBucket(ctx, bucket) },
	} {
		t.Run(name, func(t *testing.T) {
			w, now, sent := start(t, 1), time.Now(), 0
			set := func() {
				asked, stop := context.WithCancel(ctx)
				defer stop()
				looks := 0
				rival := w.gateway(func(c *call) (*pb.TxnResponse, error) {
					if w.polls(c, roundOf(bucket, "")) {
						if looks++; looks > 1 {
							stop()
						}
					}
					return c.send()
				})
				rival.now = func() time.Time { return now }
				_ = rival.SetVersioning(asked, bucket, Enabled)
			}
			c := w.gateway(func(c *call) (*pb.TxnResponse, error) {
				if c.writes() && sent < most {
					sent++
					set()
				}
				return c.send()
			})
			c.now = func() time.Time { return now }
			if w.must(change(w, c)); sent == most {
				t.Errorf("it lost to all %d settings", most)
			}
		})
	}
}

// Settings that differ make each other lose, and so keep a round open. If new ones joined them, it would never end, and the bucket's
// other changes would get no turn. The clock moves only when the new setting looks at the round.
func TestANewSettingWaitsForThoseThatRaceEachOther(t *testing.T) {
	t.Parallel()
	const lasts, longRace = int(bucketRoundLasts / roundLookEvery), 25 // in looks
	settings := map[string]func(*Catalog) error{
		"versioning": func(c *Catalog) error { return c.SetVersioning(ctx, bucket, Suspended) },
		"rules":      func(c *Catalog) error { return c.Configure(ctx, bucket, func(s *Settings) { s.CORS = "any" }) },
	}
	for name, c := range map[string]struct {
		rivalLoses func(look int) bool
		want       int // looks before it writes
	}{
		"until a long race is over":      {func(look int) bool { return look <= longRace }, longRace + lasts},
		"but not for the next round too": {func(look int) bool { return look%lasts == 1 }, 1 + lasts},
		"and not for ever":               {func(int) bool { return true }, mostBucketRoundLooks},
	} {
		for setting, set := range settings {
			t.Run(setting+" "+name, func(t *testing.T) {
				t.Parallel()
				w, began, looks := start(t, 1), time.Now().Truncate(time.Second), 0
				w.now = func() time.Time { return began.Add(time.Duration(looks) * roundLookEvery) }
				newcomer := w.gateway(func(call *call) (*pb.TxnResponse, error) {
					if w.polls(call, bucketRound(bucket)) {
						if looks++; c.rivalLoses(looks) {
							if _, err := w.advance(ctx, bucket, bucketRecord{}, func(*bucketRecord) {}); !errors.Is(err, errReread) {
								t.Errorf("a rival that should lose got %v", err)
							}
						}
					}
					return call.send()
				})
				newcomer.now = w.now
				if w.must(set(newcomer)); looks != c.want {
					t.Errorf("it went ahead after %d looks, want %d", looks, c.want)
				}
			})
		}
	}
}

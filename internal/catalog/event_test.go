package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

var (
	hook        = Outbox{Target: "hook"}
	everyChange = Notification{ID: "all", Target: hook.Target, Types: []EventType{"ObjectCreated:*", "ObjectRemoved:*", "ObjectTagging:*", "LifecycleExpiration:*"}}
)

func (w *world) notifying(rules ...Notification) *world {
	w.must(w.SetNotifications(ctx, bucket, rules))
	return w
}

// wantEvents takes all out of the outbox, and compares them in the order of their commits.
func (w *world) wantEvents(want ...string) {
	w.t.Helper()
	notices, _, err := w.Notices(ctx, hook, "")
	w.must(err)
	w.must(w.Delivered(ctx, hook, notices))
	slices.SortFunc(notices, func(a, b Notice) int { return int(a.Revision - b.Revision) })
	var got []string
	for _, n := range notices {
		got = append(got, fmt.Sprint(n.Type, " ", n.Key, "@", n.Version))
	}
	if !slices.Equal(got, want) {
		w.t.Errorf("the events are %q, want %q", got, want)
	}
}

func TestEachChangeLeavesOneEventAndNothingElseDoes(t *testing.T) {
	t.Parallel()
	w := start(t, 1).notifying(everyChange)
	o := w.put("k", "")
	w.must(w.Relocate(ctx, bucket, o, Write{0, o.Extents}, w.written("k", 1)))
	w.want(w.Commit(ctx, bucket, w.object("k", "", 1), Condition{IfAbsent: true}), ErrPrecondition)
	w.must(w.Delete(ctx, bucket, "k", Condition{}))
	w.must(w.Delete(ctx, bucket, "k", Condition{}))
	w.wantEvents("ObjectCreated:Put k@", "ObjectRemoved:Delete k@")

	u := w.with(Enabled).upload("k")
	w.must(w.Complete(ctx, u, []Part{w.part(u, 1, 1)}, new(Object), Condition{}))
	w.must(failure(w.SetTags(ctx, Name{Bucket: bucket, Key: "k"}, Tags{{Key: "a"}})))
	marker, err := w.DeleteVersion(ctx, bucket, "k", "", Condition{})
	w.must(err)
	for range 2 {
		w.must(erase(w.Catalog, &Object{Key: "k", VersionID: u.ID}, false))
	}
	w.wantEvents("ObjectCreated:CompleteMultipartUpload k@"+u.ID, "ObjectTagging:Put k@"+u.ID,
		"ObjectRemoved:DeleteMarkerCreated k@"+marker.VersionID, "ObjectRemoved:Delete k@"+u.ID)
}

func TestAChangeThatIsSentTwiceOrOvertakenByARuleLeavesOneEvent(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	filtered := Notification{ID: "tif", Target: hook.Target, Types: []EventType{EventPut}, Prefix: "in/", Suffix: ".tif"}
	w.must(w.overtaken(func() { w.notifying(filtered) }).Commit(ctx, bucket, w.object("in/a.tif", "", 1), Condition{}))
	twice := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		answer, err := c.send()
		_, _ = c.send()
		return answer, err
	})
	for _, key := range []string{"in/b.tif", "in/b.xml", "out/b.tif"} {
		w.must(twice.Commit(ctx, bucket, w.object(key, "", 1), Condition{}))
	}
	w.must(w.Delete(ctx, bucket, "in/a.tif", Condition{}))
	w.wantEvents("ObjectCreated:Put in/a.tif@", "ObjectCreated:Put in/b.tif@")
}

func TestDroppedEventsLeaveAGapThatCoversThem(t *testing.T) {
	t.Parallel()
	w, began := start(t, 1).notifying(everyChange), time.Now()
	for i := range 6 {
		w.must(w.later(time.Duration(i)*time.Hour).Commit(ctx, bucket, w.object(fmt.Sprint(i), "", 1), Condition{}))
	}
	notices := func() []Notice {
		all, _, err := w.Notices(ctx, hook, "")
		w.must(err)
		return all
	}
	if w.must(w.TrimOutbox(ctx, hook, 6)); len(notices()) != 6 || notices()[0].Gap != nil {
		t.Fatalf("with room for all there are %+v", notices())
	}
	w.must(w.TrimOutbox(ctx, hook, 4))
	posted := notices()[:1]
	w.must(w.TrimOutbox(ctx, hook, 2))
	w.must(w.Delivered(ctx, hook, posted))
	left := notices()
	hours := func(ms int64) int { return int(fromMillis(ms).Sub(began).Round(time.Hour).Hours()) }
	if len(left) != 3 || left[0].Gap == nil || hours(left[0].Gap.From) != 0 || hours(left[0].Gap.Until) != 3 || left[1].Key != "4" {
		t.Errorf("there are %+v", left)
	}
}

func TestAnExpiryIsAnnouncedAsOne(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	o := w.put("k", "")
	w.notifying(everyChange).must(w.apply(ctx, w.expiry(bucket, Expiry{Kind: CurrentVersion, Object: o})))
	w.wantEvents("LifecycleExpiration:Delete k@")
}

package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// loadedBy020 sets a copy of an entry's object aside, and leaves the references as 0.2.0 did when it loaded a backup.
func (w *world) loadedBy020(live, copied Entry, asideLast bool) (asideKey string) {
	w.must(w.hold().SetAside(ctx, copied))
	page, err := w.List(ctx, AsideBucket, Query{Limit: 1})
	w.must(err)
	aside, err := w.Owners(ctx, Name{Bucket: AsideBucket, Key: page.Entries[0].Key}, nil)
	w.must(err)
	order := []Entry{aside[0], live}
	if asideLast {
		slices.Reverse(order)
	}
	w.must(w.home().writeAll(ctx, []clientv3.Op{clientv3.OpDelete(refSpace, clientv3.WithPrefix())}))
	for _, e := range order {
		w.must(w.home().writeAll(ctx, puts(references(e.Rows()))))
	}
	return aside[0].Key()
}

func TestObjectsThatWereLoadedWithOneReferenceEachKeepTheirStripes(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"object", "old version", "long key", "large object", "open upload"} {
		for _, c := range []struct{ asideLast, pruned, deleteLive bool }{{true, false, false}, {true, true, false}, {false, true, true}, {false, false, true}} {
			t.Run(fmt.Sprint(kind, c), func(t *testing.T) {
				w, key := start(t, 1), "scenes/a.20270101T000000Z.tif"
				var live, copied Entry
				switch kind {
				case "long key":
					key = strings.Repeat("é", 500)
					fallthrough
				case "object", "old version":
					live = Entry{Bucket: bucket, Object: w.put(key, "twice")}
					copied = live
				default:
					u := w.upload(key)
					parts := []Part{w.part(u, 1, maxInline), w.part(u, 2, 1)}
					var err error
					copied, err = Assemble(u, parts, new(Object))
					w.must(err)
					if live = (Entry{Bucket: bucket, Upload: u, Parts: parts}); kind == "large object" {
						live = Entry{Bucket: bucket, Object: new(Object), Parts: parts}
						w.must(w.Complete(ctx, u, parts, live.Object, Condition{}))
					}
				}
				asideKey := w.loadedBy020(live, copied, c.asideLast)
				if kind == "old version" {
					w.with(Enabled).put(key, "newer")
				}
				w.MayBeFrom020() // as when a gateway starts
				deleteLive := func() error {
					if live.Upload != nil {
						return w.Abort(ctx, live.Upload)
					}
					_, err := w.DeleteVersion(ctx, bucket, key, NullVersion, Condition{})
					return err
				}
				deletes := []func() error{func() error { return w.Delete(ctx, AsideBucket, asideKey, Condition{}) }, deleteLive}
				if c.deleteLive {
					slices.Reverse(deletes)
				}
				if c.pruned {
					w.must(w.Prune(ctx))
				}

				stripes := ids(live.Extents())
				w.must(deletes[0]())
				w.wantDead(w.Catalog, stripes, nil)
				w.must(deletes[1]())
				w.wantDead(w.Catalog, stripes, stripes)
			})
		}
	}
}

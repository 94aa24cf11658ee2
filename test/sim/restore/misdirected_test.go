package restore_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The record is changed to name an attempt at the same write that was never made.
func TestAWriteOnceObjectIsSavedThoughItsRecordNamesAnotherAttempt(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 10m", func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		key := fixture.PutEach(t, c, "changed/", 1)[0].Key
		e := catalog.Entry{Bucket: labtest.Bucket}
		fixture.EditCatalog(c, func(cat *catalog.Catalog) (err error) {
			e.Object, err = cat.Lookup(t.Context(), e.Bucket, key)
			return err
		})
		x := &e.Object.Extents[0]
		x.Stripe = x.Stripe.Blob().Stripe(99)
		etcd := fixture.DialAs(c, "admin", 1)
		defer etcd.Close()
		for _, row := range e.Rows() {
			_, err := etcd.Put(t.Context(), string(row.Key), string(row.Value))
			c.Must(err)
		}
		time.Sleep(10 * time.Second)
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.SetAside+r.Mended+r.FromFragments != 1 {
			t.Errorf("the only stripe of the object is left to be erased: %+v", r)
		}
	})
}

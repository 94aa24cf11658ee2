package s3

import (
	"context"
	"testing"
)

// A gateway keeps healers from burying a write's stripes for as long as its context lasts.
func TestACopysContextLastsUntilItIsCommitted(t *testing.T) {
	contexts := make(chan context.Context, 1)
	f := start(t, func(o *Options) { o.Archive = telling{o.Archive, contexts} })
	f.want(200, "PUT", "/k", make([]byte, 2<<20))
	<-contexts
	atItsEnd := make(chan error)
	go func() {
		<-(<-contexts).Done()
		_, err := f.catalog.LookupVersion(t.Context(), bucket, "copy", "")
		atItsEnd <- err
	}()
	f.want(200, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k", "User-Agent", "GDAL/3.10.0")
	if err := <-atItsEnd; err != nil {
		t.Errorf("when the context ended, the copy gave %v", err)
	}
}

package s3

import (
	"context"
	"testing"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// A gateway keeps healers from burying a write's stripes for as long as its context lasts.
func TestACopysContextLastsUntilItIsCommitted(t *testing.T) {
	contexts := make(chan context.Context, 1)
	var records *catalog.Catalog
	f := start(t, func(o *Options) { o.Archive, records = telling{o.Archive, contexts}, o.Catalog })
	f.want(200, "PUT", "/k", make([]byte, 2<<20))
	<-contexts
	atItsEnd := make(chan error)
	go func() {
		<-(<-contexts).Done()
		_, err := records.LookupVersion(t.Context(), bucket, "copy", "")
		atItsEnd <- err
	}()
	f.want(200, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k")
	if err := <-atItsEnd; err != nil {
		t.Errorf("when the context ended, the copy gave %v", err)
	}
}

package s3

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/metatest"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestABucketThatIsMadeAgainHasNoCORSRulesAtAnyGateway(t *testing.T) {
	bug.Known(t, "remade_bucket_keeps_cors")
	const rules = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
	const preflight = "OPTIONS /k Origin https://maps.example.org Access-Control-Request-Method GET"
	groups := []*clientv3.Client{metatest.Start(t)}
	elsewhere := catalog.New(groups)
	f := start(t, func(o *Options) { o.Catalog = catalog.New(groups).WithClock(stoppedClock{time.Now()}) })
	f.want(200, "PUT", "?cors", []byte(rules))
	f.answers(anyone, 200, preflight)
	f.must(elsewhere.DeleteBucket(t.Context(), bucket))
	f.must(elsewhere.CreateBucket(t.Context(), bucket, false))
	f.answers(anyone, 403, preflight)
}

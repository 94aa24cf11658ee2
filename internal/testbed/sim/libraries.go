package sim

import (
	_ "unsafe" // for go:linkname

	"github.com/valyala/fasthttp"
)

// neverDone is the Done channel of the context under each of etcd's watches. Nothing closes it, so nil does as well.
//
//go:linkname neverDone go.etcd.io/etcd/client/v3.valCtxCh
var neverDone chan struct{}

// Two libraries have global state that would hold a bubble up.
func init() {
	neverDone = nil                       // a wait for a channel from outside the bubble stops its clock
	new(fasthttp.ResponseHeader).Header() // starts a goroutine that never ends, so a bubble must not be the first to
}

package sim

import (
	"sync"
	_ "unsafe" // for go:linkname

	_ "github.com/valyala/fasthttp" // for the same
)

// neverDone is the Done channel of the context under each of etcd's watches. Nothing closes it, so nil does as well.
//
//go:linkname neverDone go.etcd.io/etcd/client/v3.valCtxCh
var neverDone chan struct{}

//go:linkname dateKeeper github.com/valyala/fasthttp.serverDateOnce
var dateKeeper sync.Once

//go:linkname setDate github.com/valyala/fasthttp.refreshServerDate
func setDate()

func init() { neverDone = nil } // a wait for a channel from outside the bubble stops its clock

// freezeDate has the gateways' answers all bear the present date. Otherwise fasthttp starts a goroutine to keep that up to date.
// In a bubble that would never end, and outside one it would put the real time into the messages.
func freezeDate() { dateKeeper.Do(setDate) }

package protocol

import (
	"context"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// MostBallast bounds a Trial. That many bytes take a starved port long enough, and cost a link little.
const MostBallast = 256 << 10

// trialMemory is apart from that for other questions, which a busy disk may hold.
const trialMemory = 16 * MostBallast

// Ballast is bytes that mean nothing.
type Ballast struct {
	wire.Payload `cbor:"-"`
}

var zeros [MostBallast]byte

// NewBallast gives up to MostBallast bytes.
func NewBallast(bytes int) *Ballast { return &Ballast{wire.Payload{Chunks: [][]byte{zeros[:bytes]}}} }

// AnswerTrials has a server give as many bytes as it gets. Before that it tells sending, unless that is nil.
func AnswerTrials(server *wire.Server, sending func(caller string, bytes int)) {
	Trial.HandleApart(server, trialMemory, func(ctx context.Context, q *Ballast) (*Ballast, error) {
		if q.Len() > MostBallast {
			return nil, fmt.Errorf("a trial of %d bytes is too large", q.Len())
		}
		if sending != nil {
			sending(wire.Caller(ctx), q.Len())
		}
		return NewBallast(q.Len()), nil
	})
}

// HeldSince gives an answer's Held: for how long the call waited for a disk, or for other processes. The rest of its time is that
// of the server's processor and network. It is never zero, which is what earlier releases say.
func HeldSince(began time.Time) time.Duration { return max(time.Since(began), 1) }

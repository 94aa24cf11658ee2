// Package wiretest fuzzes handlers with what another process could send them.
package wiretest

import (
	"bytes"
	"context"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// Handler is one endpoint's handler, with a question that it answers.
type Handler struct {
	head, payload []byte
	call          func(ctx context.Context, message []byte) error
}

// Handle pairs a handler with a valid question and its payload, from which the fuzzer starts.
func Handle[Q, A any](handler func(context.Context, *Q) (*A, error), valid *Q, payload ...byte) Handler {
	head, _ := cbor.Marshal(valid) // Fuzz tries it
	return Handler{head, payload, func(ctx context.Context, message []byte) error {
		q := new(Q)
		if err := wire.Decode(bytes.NewReader(message), int64(len(message)), q); err != nil {
			return err
		}
		defer release(q)
		a, err := handler(ctx, q)
		if err == nil {
			release(a)
		}
		return err
	}}
}

func release(message any) {
	if p, ok := message.(interface{ Release() }); ok {
		p.Release()
	}
}

func frame(head, payload []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(head))), head, payload)
}

// Fuzz fails if a message makes a handler panic, or allocate more than memory bytes.
func Fuzz(f *testing.F, memory uint64, handlers ...Handler) {
	for i, h := range handlers {
		if err := h.call(f.Context(), frame(h.head, h.payload)); err != nil {
			f.Fatalf("the valid question of handler %d: %v", i, err)
		}
		f.Add(uint8(i), h.head, h.payload)
	}
	f.Fuzz(func(t *testing.T, which uint8, head, payload []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_ = handlers[int(which)%len(handlers)].call(t.Context(), frame(head, payload))
		runtime.ReadMemStats(&after)
		if after.TotalAlloc-before.TotalAlloc > memory {
			t.Fatalf("the message cost %d bytes", after.TotalAlloc-before.TotalAlloc)
		}
	})
}

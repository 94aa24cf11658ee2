package traffic_test

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestASiteHasOneCacheAndNoReadDependsOnIt(t *testing.T) {
	c := labtest.Start(t, "--sites=3", "--nodes-per-site=12", "--cache=256MiB")
	ctx, clients, other := t.Context(), c.At("a"), c.Processes("gateway", "a")[1].Name
	reader, sizes := clients[:1], load.Sizes{Large: 1e6, SmallShare: 0.3}

	// On a starved machine a cache owner may be passed over as slow, so each try has fresh objects.
	shared := func() {
		t.Helper()
		c.Eventually("what one gateway has read, the other reads without the links", func() error {
			objects := c.Fresh(16e6, sizes)
			if err := errors.Join(reader.PutAll(ctx, objects, labtest.Batch).Err(),
				clients[1:].GetAll(ctx, objects, labtest.Batch).Err()); err != nil {
				return err
			}
			c.Stored = objects
			before := c.Meter().Total
			c.Verify(reader)
			if crossed := c.Meter().Total - before; crossed > load.TotalSize(objects)/10 {
				return fmt.Errorf("%d bytes crossed", crossed)
			}
			return nil
		})
	}
	shared()
	c.Lab("pause", other)
	c.Verify(reader)
	c.Lab("resume", other)
	shared()
	c.Lab("kill", other)
	c.Verify(reader)

	for name, lie := range map[string]func(right []byte) []byte{
		"a flipped bit":       func(right []byte) []byte { right[len(right)/2] ^= 1; return right },
		"nothing":             func([]byte) []byte { return nil },
		"its blocks reversed": reversedBlocks,
		"a forged block":      forgedBlock,
	} {
		lies, stop := impersonate(t, c, other, lie)
		c.Eventually("a cache owner answers with "+name, func() error {
			if c.Verify(reader); lies.Load() == 0 {
				return errors.New("it has not been asked")
			}
			return nil
		})
		stop()
	}
}

// forgedBlock adds CRC-32C's own polynomial, so that only the MAC can tell.
func forgedBlock(framed []byte) []byte {
	subtle.XORBytes(framed, framed, []byte{0xf1, 0x76, 0xec, 0x05, 0x01})
	return framed
}

// reversedBlocks leaves each block with its own checksum.
func reversedBlocks(framed []byte) []byte {
	blocks := slices.Collect(slices.Chunk(framed, stripe.Authenticated.Stride()))
	slices.Reverse(blocks)
	return slices.Concat(blocks...)
}

// impersonate takes a dead gateway's place. It gets the right blocks from its site's first gateway, and spoils them.
func impersonate(t *testing.T, c *labtest.Cluster, name string, spoil func([]byte) []byte) (lies *atomic.Int32, stop func()) {
	file := filepath.Join(c.Dir, "cluster.yaml")
	cluster, err := topology.Load(file)
	c.Must(err)
	id, err := pki.Load(pki.Beside(file), name)
	c.Must(err)
	self, current := cluster.Process(name), func() *topology.Cluster { return cluster }
	l, err := net.Listen("tcp", self.Addr)
	c.Must(err)
	server, client := wire.NewServer(current, self.Site), wire.NewClient(current, self.Site, id)
	lies = new(atomic.Int32)
	protocol.Probe.Handle(server, func(context.Context, *wire.Empty) (*placement.View, error) { return new(placement.View), nil })
	protocol.Blocks.Handle(server, func(ctx context.Context, q *protocol.BlocksRequest) (*protocol.Framed, error) {
		answer, err := protocol.Blocks.Call(ctx, client, wire.Bulk, cluster.Sites[self.Site].Gateways[0], q)
		if err != nil {
			return nil, err
		}
		if wrong := spoil(bytes.Clone(answer.Bytes())); !bytes.Equal(wrong, answer.Bytes()) {
			answer.Chunks = [][]byte{wrong}
			lies.Add(1)
		}
		return answer, nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() { server.Serve(ctx, l, id, slog.New(slog.DiscardHandler)) })
	return lies, func() {
		cancel()
		wg.Wait()
		client.Close()
	}
}

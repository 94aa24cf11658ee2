package gateway

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/logbook"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// newLogbook also has the gateway take operators' commands into it, and answer their searches.
func (g *Gateway) newLogbook() *logbook.Book {
	book := logbook.New(logbook.Config{
		Dir: filepath.Join(g.Dir, "logbook"), Gateway: g.Self.Name, Now: g.clock.Now, Log: g.Log,
		Space: func() int64 { return cmp.Or(g.Cluster().AccessLog, topology.DefaultAccessLog) },
	})
	protocol.LogCommand.Handle(g.server, func(_ context.Context, e *logbook.Entry) (*wire.Empty, error) {
		cut := func(text string) string { return fmt.Sprintf("%.400s", text) }
		book.Add(logbook.Commands, logbook.Entry{ID: cut(e.ID), Who: cut(e.Who), Op: "regrow " + cut(e.Op), Result: cut(e.Result), Millis: e.Millis})
		return new(wire.Empty), nil
	})
	protocol.SearchLog.Handle(g.server, book.Search)
	return book
}

// Unlogged counts the requests and commands that the logbook has lost.
func (g *Gateway) Unlogged() int64 { return g.logbook.Lost() }

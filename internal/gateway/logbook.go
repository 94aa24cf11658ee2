package gateway

import (
	"cmp"
	"context"
	"errors"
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
		Dir: filepath.Join(g.Dir, "logbook"), Gateway: g.Self.Name, Now: g.clock.Now, Log: g.Log, Witness: startsInMap{g},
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

// startsInMap is the logbook's witness.
type startsInMap struct{ *Gateway }

const startsPrefix = "logbook/starts/"

func (g startsInMap) LastStart(ctx context.Context) (number int, _ error) {
	if !g.Map.Snapshot().Founded() {
		return 0, errors.New("the cluster map is not founded yet")
	}
	all, err := g.Map.Records().List(ctx, startsPrefix+g.Self.Name) // from a quorum: this site's member may have been erased too
	if own, found := all[""]; found {
		err = own.Decode(&number)
	}
	return number, err
}

func (g startsInMap) NoteStart(ctx context.Context, number int) error {
	return g.Map.Records().Set(ctx, map[string]any{startsPrefix + g.Self.Name: number})
}

// Unlogged counts the requests and commands that the logbook has lost.
func (g *Gateway) Unlogged() int64 { return g.logbook.Lost() }

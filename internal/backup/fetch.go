package backup

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const listLimit, readLimit = 5 * time.Second, time.Minute

// Scheduled is a backup on a gateway's disk.
type Scheduled struct {
	Gateway *topology.Process
	Name    string
}

// Date is when it began, to the second.
func (b Scheduled) Date() time.Time { return dateOf(b.Name) }

func (b Scheduled) String() string { return b.Name + " of " + b.Gateway.Name }

// Via gives an operator's client for a site.
type Via func(topology.SiteID) *wire.Client

// List gives the backups of the gateways that answer, the latest first.
func List(ctx context.Context, c *topology.Cluster, via Via) (all []Scheduled) {
	ctx, cancel := context.WithTimeout(ctx, listLimit)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, site := range c.Sites {
		for _, g := range site.Gateways {
			calls.Go(func() {
				names, err := protocol.ListBackups.Call(ctx, via(g.Site), wire.Control, g, new(wire.Empty))
				if err != nil {
					return
				}
				mu.Lock()
				defer mu.Unlock()
				for _, name := range *names {
					all = append(all, Scheduled{g, name})
				}
			})
		}
	}
	calls.Wait()
	slices.SortFunc(all, func(a, b Scheduled) int {
		return cmp.Or(b.Date().Compare(a.Date()), cmp.Compare(a.Gateway.Name, b.Gateway.Name))
	})
	return all
}

// Fetch copies the file to w.
func (b Scheduled) Fetch(ctx context.Context, via Via, w io.Writer) error {
	for q := (protocol.ReadBackupRequest{Name: b.Name}); ; {
		limited, cancel := context.WithTimeout(ctx, readLimit)
		piece, err := protocol.ReadBackup.Call(limited, via(b.Gateway.Site), wire.Bulk, b.Gateway, &q)
		cancel()
		if err != nil || len(*piece) == 0 {
			return err
		}
		if _, err := w.Write(*piece); err != nil {
			return err
		}
		q.Offset += int64(len(*piece))
	}
}

// Verify reads every section, and so finds a file that has rotted.
func (b *File) Verify() error {
	for g := range stripe.Group(b.Header.Groups) {
		if err := b.section(b.Header.Sections[g], b.Header.Sections[g+1], func(func(any) error) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

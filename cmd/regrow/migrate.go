package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/migrate"
)

type migrateCmd struct {
	File string `arg:"" optional:"" help:"A backup to take, if the catalog's etcd groups were lost." type:"existingfile"`
	// AcceptLoss lets a migration take a catalog that is in doubt. It is off because acknowledged changes may be missing from that. Use
	// it only if the old release cannot restore the groups. See journal/ledger-archive.md.
	AcceptLoss bool `help:"Take groups that may have gone back in time, or a backup, which lacks all later changes."`
	clusterFlags
}

func (*migrateCmd) Help() string {
	return "Add `ledgers` to the cluster file first, and change nothing else. The nodes, the healers, a gateway and the etcd members must be running. " +
		"It applies the file, closes the catalog's groups, and stores their rows on the nodes, where the ledgers find them. " +
		"Clients get 503 from then until the ledgers serve. It may be broken off and run again. CHANGELOG.md has the steps.\n\n" +
		example("regrow migrate", "regrow migrate /backups/regrow-2027-01-04 --accept-loss")
}

// migrate stores a first checkpoint of the catalog, from a backup or else from the etcd groups.
func (f clusterFlags) migrate(ctx context.Context, backup string, acceptLoss bool) (*migrate.Report, error) {
	text, err := os.ReadFile(f.path())
	if err != nil {
		return nil, err
	}
	client, err := admin.Connect(ctx, f.keys())
	if err != nil {
		return nil, err
	}
	defer client.Close()
	client.LostKeys = f.lostKeys
	var b bars
	defer b.abandon()
	r, err := migrate.Run(ctx, client, migrate.Options{
		Change: admin.Change{File: f.path(), Text: text}, Backup: backup, AcceptLoss: acceptLoss,
		Dir: filepath.Join(filepath.Dir(f.path()), "migrating"), Progress: b.count,
	})
	if err != nil {
		return nil, fmt.Errorf("%w; it is safe to run this again", err)
	}
	b.end()
	return r, nil
}

func (c *migrateCmd) Run(ctx context.Context) error {
	r, err := c.migrate(ctx, c.File, c.AcceptLoss)
	if err != nil {
		return err
	}
	return c.print(r, func(w io.Writer) {
		if r.Done {
			fmt.Fprintln(w, "The catalog is on the ledgers already. Nothing was moved.")
			return
		}
		fmt.Fprintf(w, "Moved %s objects in %.1f s. A ledger holds them in %s.\n", units.Count(r.Objects), r.Seconds, units.Bytes(int64(r.Bytes)))
		for _, warning := range r.Warnings {
			fmt.Fprintf(w, "Warning: %s.\n", warning)
		}
		fmt.Fprintln(w, "Give each ledger's machine pki/trust, pki/archive-key and its folder of pki/identity, and start it. Then restart the gateways and healers.")
	})
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/migrate"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

type migrateCmd struct {
	File string `arg:"" optional:"" help:"A backup to take, if the catalog's etcd groups were lost." type:"existingfile"`
	// AcceptLoss lets a migration take a catalog that is in doubt. It is off because acknowledged changes may be missing from that. Use
	// it only if the old release cannot restore the groups. See journal/ledger-archive.md.
	AcceptLoss bool `help:"Take groups that may have gone back in time, or a backup, which lacks all later changes."`
	clusterFlags
}

func (*migrateCmd) Help() string {
	return "Run it where the authority's key is kept. It changes nothing unless it can finish, and may be broken off and run again. " +
		"There is no way back. CHANGELOG.md has the steps.\n\n" +
		"A cluster of 0.2, or of 0.3.0 with its upgrade unfinished, must be stopped. This raises the format in pki/trust, and puts a key for new data " +
		"in pki/keyring. Copy those to the machines, and start the processes.\n\n" +
		"For one of 0.1, stop it, and start its processes with this release. They serve no client yet. Add `ledgers` to the cluster file, and change " +
		"nothing else. This then applies the file, closes the catalog's groups, and stores their rows on the nodes, where the ledgers find them.\n\n" +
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

// whileStopped does all that there is to do if the cluster is stopped, or must be.
func (c *migrateCmd) whileStopped(ctx context.Context) (done bool, _ error) {
	client, err := admin.OpenOffline(c.keys())
	if err != nil {
		return true, err
	}
	defer client.Close()
	if _, err := client.Fetch(ctx); err != nil { // another operator may have raised the format
		return true, err
	}
	cluster := client.Cluster()
	was, now := cluster.Edition.ClusterFormat(), cluster.Edition.ClusterFormat()
	switch {
	case cluster.CheckFormat() != nil:
		if err := migrate.RaiseFormat(ctx, c.keys()); err != nil {
			return true, fmt.Errorf("%w; it is safe to run this again", err)
		}
		now = release.Supported.Newest
	case len(migrate.Running(ctx, cluster)) > 0:
		return false, nil
	case !cluster.OnLedgers():
		return true, errors.New("the catalog is still in etcd, and only running processes can move it. Start them with this release, " +
			"and run this again. They serve no client until then. For a lab, `regrow lab up` does it all")
	}
	return true, c.print(map[string]any{"done_before": was == now, "from_format": was, "format": now}, func(w io.Writer) {
		if was == now {
			fmt.Fprintf(w, "The cluster is stopped, and at format %d already. If its catalog was being moved from etcd, run this again once it runs.\n", now)
		} else {
			fmt.Fprintf(w, "The cluster has gone from format %d to %d. Releases that do not know it are now refused.\n", was, now)
		}
		fmt.Fprintln(w, "Give every machine pki/trust, and the gateways pki/keyring too. Then start the processes.")
		c.adviseOnKeyRing(w)
	})
}

func (c *migrateCmd) adviseOnKeyRing(w io.Writer) {
	fmt.Fprintf(w, "Keep a copy of %s outside the cluster: new data is encrypted, and cannot be read without it.\n"+
		"`regrow encrypt` says what it would cost to encrypt the older data.\n", pki.KeyRingFile(c.keys()))
}

func (c *migrateCmd) Run(ctx context.Context) error {
	if c.File == "" {
		if done, err := c.whileStopped(ctx); done {
			return err
		}
	}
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
		c.adviseOnKeyRing(w)
	})
}

package main

import (
	"context"
	"fmt"
	"io"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
)

type backupCmd struct {
	File string `arg:"" help:"Where to write it. An older backup there is replaced only by a complete one." type:"path"`
	clusterFlags
}

func (*backupCmd) Help() string {
	return "Saves the cluster map, buckets, S3 keys and every object's record, while the cluster serves. " +
		"`regrow restore` needs no backup, since the nodes hold the catalog's log. This is a copy for the case that they lose it. " +
		"It is a copy of the catalog's files on the nodes, so it needs a gateway, and is encrypted under pki/archive-key. " +
		"`regrow restore --backup` loads it. Keep it outside the cluster, and the cluster file and its pki folder too.\n\n" +
		example("regrow backup /backups/regrow-$(date +%F) --cluster cluster.yaml")
}

// withMetadata runs a long task on the cluster's etcd groups, and shows its progress.
func (f clusterFlags) withMetadata(ctx context.Context, run func(recovery.Cluster, recovery.Progress) error) error {
	cluster, err := admin.Connect(ctx, f.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	cluster.LostKeys = f.lostKeys
	var b bars
	defer b.abandon()
	return cluster.AwaitMetadata(ctx, b.count, func(c recovery.Cluster) error {
		err := run(c, b.count)
		if err == nil {
			b.end()
		}
		return err
	})
}

func (c *backupCmd) Run(ctx context.Context) error {
	var saved *backup.Saved
	err := c.withMetadata(ctx, func(cluster recovery.Cluster, progress recovery.Progress) (err error) {
		saved, err = recovery.Backup(ctx, cluster, c.File, progress)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; no backup was written", err)
	}
	return c.print(saved, func(w io.Writer) {
		fmt.Fprintf(w, "Saved to %s:\n", c.File)
		fmt.Fprintf(w, "  objects\t%s\n  open uploads\t%s\n  buckets\t%d\n  S3 keys\t%d\n  volumes\t%s\n",
			units.Count(saved.Objects), units.Count(saved.Uploads), saved.Buckets, saved.AccessKeys, units.Count(saved.Volumes))
	})
}

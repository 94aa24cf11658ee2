package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/units"
)

type restoreCmd struct {
	File       string `arg:"" optional:"" help:"The latest file from 'regrow backup'." type:"existingfile"`
	NoBackup   bool   `help:"There is no backup: read every stripe instead."`
	DryRun     bool   `help:"Report what would be restored, and change nothing."`
	AcceptLoss bool   `help:"Go on although some data may be on nodes that do not answer. If they return, it is freed."`
	clusterFlags
}

func (*restoreCmd) Help() string {
	return "Fills the etcd groups that are empty, and leaves the others alone. Start the nodes and the empty " +
		"members first. If the cluster map was lost, stop the gateways and healers until this is done. " +
		"Objects written since the backup are read from the fragments. See docs/recovery.md for the limits.\n\n" +
		example("regrow restore /backups/regrow-2027-01-04 --dry-run", "regrow restore /backups/regrow-2027-01-04")
}

func (c *restoreCmd) Run(ctx context.Context) error {
	if c.NoBackup == (c.File != "") {
		return errors.New("name a backup file, or say --no-backup")
	}
	var r *recovery.Report
	err := c.withMetadata(ctx, func(cluster recovery.Cluster, progress recovery.Progress) (err error) {
		r, err = recovery.Restore(ctx, cluster, recovery.Options{
			Backup: c.File, DryRun: c.DryRun, AcceptLoss: c.AcceptLoss, Progress: progress,
		})
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; it is safe to run the restore again", err)
	}
	return c.print(r, func(w io.Writer) { c.describe(w, r) })
}

func (c *restoreCmd) describe(w io.Writer, r *recovery.Report) {
	verb := "Restored"
	if c.DryRun {
		verb = "Would restore"
	}
	fmt.Fprintf(w, "%s %s:\n", verb, strings.Join(r.LostGroups, ", "))
	for _, row := range []struct {
		count int
		what  string
	}{
		{r.Volumes, "volumes found on the nodes"},
		{r.FromBackup, "objects from the backup"},
		{r.FromFragments, "objects from the fragments, for which " + units.Bytes(r.ReadBytes) + " was read"},
		{r.Uploads, "multipart uploads still open"},
		{r.SetAside, "other versions, in the bucket " + recovery.AsideBucket},
		{r.Gone, "objects of the backup that are on no node, as after a delete"},
		{r.Partial, "partial stripes, which will be freed"},
	} {
		fmt.Fprintf(w, "  %s\t%s\n", units.Count(row.count), row.what)
	}
	if r.Gone > 0 {
		fmt.Fprintf(w, "Among those on no node: %s\n", strings.Join(r.GoneExamples, ", "))
	}
	if len(r.SilentNodes) > 0 {
		fmt.Fprintf(w, "These nodes did not answer: %s\n", strings.Join(r.SilentNodes, ", "))
	}
	for _, doubt := range r.Doubts {
		fmt.Fprintf(w, "Data may be lost: %s.\n", doubt)
	}
	if r.AccessKeys > 0 {
		fmt.Fprintln(w, "S3 keys are as they were at the backup. Check `regrow key list` for any revoked since.")
	}
	if !c.DryRun {
		fmt.Fprintln(w, "Start any gateways and healers that are stopped, and then take a new backup.")
	}
}

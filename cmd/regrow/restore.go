package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
)

type restoreCmd struct {
	File string `arg:"" optional:"" help:"A backup. The default is the latest that the gateways have." type:"existingfile"`
	// NoBackup restores from the fragments alone: 5,000 objects of 20 kB took 2.7 s in a lab. It is off so that nobody forgets a
	// backup by mistake, and has every stripe of an empty group read. Use it if there is none, or a group is only behind. See
	// journal/out-of-trouble.md.
	NoBackup bool `help:"Read every stripe instead. A gateway's backup is used all the same if the nodes no longer know of every change."`
	// TrustBackup brings back records that the later backups lack, and lets a restore go on when those, or the old root key, are
	// gone. It is off because deleted objects may then return. There is no gain to measure. See journal/backups-cover-verdicts.md.
	TrustBackup bool `help:"Use just the file that is named, or none, even if it is too old or its S3 keys cannot be decrypted."`
	// Group brings back records that a group has lost unnoticed. It is off because the group is closed meanwhile. Use it after records
	// were deleted or forged, as when the status names unreferenced objects. There is no gain to measure. See
	// journal/out-of-trouble.md.
	Group  []string `help:"Also merge into these etcd groups, although they do not seem to be behind." placeholder:"NAME"`
	DryRun bool     `help:"Report what would be restored, and change nothing."`
	lossFlag
	clusterFlags
}

type lossFlag struct {
	// AcceptLoss lets a restore finish without some nodes. It is off because what is left out is then lost. Use it only if they are
	// gone for good. There is no gain to measure. See journal/out-of-trouble.md.
	AcceptLoss bool `help:"Go on although some data may be on nodes that do not answer. If they return, it is freed."`
}

func (*restoreCmd) Help() string {
	return "Fills the etcd groups that are empty, merges into those that have gone back in time, and leaves the others " +
		"alone. The nodes and the members must be running, and gateways and healers may be. Objects that neither " +
		"the group nor the backup has are read from the fragments.\n\nOn ledgers it needs no backup. It rebuilds the map if that is " +
		"lost, and waits while the ledgers load their checkpoint and log from the nodes, for which a gateway must run. See docs/recovery.md for the limits.\n\n" +
		example("regrow restore --dry-run", "regrow restore", "regrow restore /backups/regrow-2027-01-04")
}

func (c *restoreCmd) Run(ctx context.Context) error {
	if c.NoBackup && c.File != "" {
		return errors.New("name a backup file or say --no-backup, but not both")
	}
	scheduled := c.File == "" && !c.NoBackup
	return c.restore(ctx, recovery.Options{
		Backup: c.File, Scheduled: scheduled, TrustBackup: c.TrustBackup, Merge: c.Group, DryRun: c.DryRun, AcceptLoss: c.AcceptLoss,
	})
}

func (f clusterFlags) restore(ctx context.Context, o recovery.Options) error {
	var r *recovery.Report
	describe := describeRestore
	err := f.withMetadata(ctx, func(cluster recovery.Cluster, progress recovery.Progress) (err error) {
		o.Progress, o.Resume = progress, filepath.Join(filepath.Dir(f.path()), "restoring")
		if cluster.File.OnLedgers() {
			describe = describeOnLedgers
		}
		r, err = recovery.Restore(ctx, cluster, o)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; it is safe to run this again", err)
	}
	return f.print(r, func(w io.Writer) { describe(w, r, o.DryRun) })
}

func describeOnLedgers(w io.Writer, r *recovery.Report, dryRun bool) {
	switch {
	case len(r.LostGroups)+len(r.MergedGroups) == 0:
		fmt.Fprintln(w, "The map is sound, and was left alone.")
	case dryRun:
		fmt.Fprintf(w, "Would rebuild the map from the %s volumes that were found on the nodes.\n", units.Count(r.Volumes))
	default:
		fmt.Fprintf(w, "Rebuilt the map from the %s volumes that were found on the nodes.\n", units.Count(r.Volumes))
	}
	if r.LogEntries > 0 && dryRun {
		fmt.Fprintf(w, "The log on the nodes ends with entry %d.\n", r.LogEntries)
	} else if r.LogEntries > 0 {
		fmt.Fprintf(w, "The ledgers serve, and have all of the log on the nodes, up to entry %d.\n", r.LogEntries)
	}
	describeDoubts(w, r)
}

func describeDoubts(w io.Writer, r *recovery.Report) {
	if len(r.SilentNodes) > 0 {
		fmt.Fprintf(w, "These nodes did not answer: %s\n", strings.Join(r.SilentNodes, ", "))
	}
	for _, doubt := range r.Doubts {
		fmt.Fprintf(w, "Data may be lost: %s.\n", doubt)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(w, "Warning: %s.\n", warning)
	}
}

func describeRestore(w io.Writer, r *recovery.Report, dryRun bool) {
	if len(r.LostGroups)+len(r.MergedGroups) == 0 {
		fmt.Fprintln(w, "The map has every slot where the nodes do. Nothing was changed.")
		return
	}
	verb := "Restored"
	if dryRun {
		verb = "Would restore"
	}
	fmt.Fprintf(w, "%s %s:\n", verb, strings.Join(slices.Concat(r.LostGroups, r.MergedGroups), ", "))
	for _, row := range []struct {
		count int
		what  string
	}{
		{r.Volumes, "volumes found on the nodes"},
		{r.Kept, "objects that the groups still had"},
		{r.FromBackup, "objects from the backup"},
		{r.FromFragments, "objects from the fragments, for which " + units.Bytes(r.ReadBytes) + " was read"},
		{r.Uploads, "multipart uploads still open"},
		{r.SetAside, "other versions, in the bucket " + recovery.AsideBucket},
		{r.Gone, "objects that are on no node, as after a delete"},
		{r.Damaged, "objects that cannot be read, and keep their records"},
		{r.Partial, "partial stripes, which will be freed"},
		{r.Malformed, "malformed entries, which were left out"},
	} {
		fmt.Fprintf(w, "  %s\t%s\n", units.Count(row.count), row.what)
	}
	if r.Gone > 0 {
		fmt.Fprintf(w, "Among those on no node: %s\n", strings.Join(r.GoneExamples, ", "))
	}
	if r.Damaged > 0 {
		fmt.Fprintf(w, "Among those that cannot be read: %s\n", strings.Join(r.DamagedExamples, ", "))
	}
	if r.AccessKeys > 0 {
		fmt.Fprintf(w, "%d S3 keys open nothing for now, since any may have been revoked. "+
			"See `regrow key list`, and run `regrow key confirm` for those that are to work.\n", r.AccessKeys)
	}
	if len(r.UnconfirmedBuckets) > 0 {
		fmt.Fprintf(w, "These buckets refuse overwrites and deletes for now, since any may have been made write-once: %s. "+
			"Run `regrow bucket write-once` or `regrow bucket confirm` for each.\n", strings.Join(r.UnconfirmedBuckets, ", "))
	}
	if r.Backup != "" {
		fmt.Fprintf(w, "The backup was %s.\n", r.Backup)
	}
	describeDoubts(w, r)
}

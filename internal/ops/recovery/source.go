package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A restore is exact if its backup has each change whose verdict has been freed. Healers free a verdict only once the
// scheduled backups of two sites have it. So if the operator's file is too old for that, the gateways have one that is not.

// readBackup refuses a file that is not a backup of this cluster.
func (r *restore) readBackup(file *os.File) (*backup.File, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	b, err := backup.Open(file, info.Size())
	if err != nil {
		return nil, err
	}
	if h, groups := b.Header, len(r.File.Groups)-home; h.Cluster != r.File.Name || h.Groups != groups {
		return nil, fmt.Errorf("the backup is of cluster %q with %d catalog groups, not of %q with %d", h.Cluster, h.Groups, r.File.Name, groups)
	}
	return b, nil
}

func (r *restore) useBackup(b *backup.File, name string) {
	r.backup, r.header, r.report.Backup = b, b.Header, name
}

// chooseBackup turns to the gateways' latest backup if it must. lost are the catalog's groups that are empty.
func (r *restore) chooseBackup(ctx context.Context, lost []bool) error {
	leavesGap := func() bool {
		for g, empty := range lost {
			if empty && r.freedSinceBackup(stripe.Group(g)) {
				return true
			}
		}
		return false
	}
	// What 0.1.0 wrote after its last backup has no verdicts. It is in the backup that the upgrade took.
	beforeVerdicts := r.backup != nil && r.header.Positions == nil && slices.Contains(lost, true)
	var unfetched error
	noBackup, header := r.backup == nil && !r.Scheduled, r.header
	if r.Scheduled || !r.TrustBackup && (beforeVerdicts || leavesGap()) {
		unfetched = r.fetchLatest(ctx)
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case r.Scheduled && unfetched != nil:
		return fmt.Errorf("%w; start the gateways, name a backup file, or say --no-backup", unfetched)
	case noBackup && leavesGap(): // only a backup that makes the restore exact is used against the operator's word
		r.backup, r.header, r.report.Backup = nil, header, ""
	case !r.Scheduled && r.fetched != nil:
		r.warn("a gateway's backup was used, since the nodes no longer know of every change. To do without it, add --trust-backup")
	}
	if !leavesGap() {
		return nil
	}
	gap := "some changes are in no backup that is used and no longer on the nodes, so dates may move and what was deleted may come back"
	if unfetched != nil {
		gap += fmt.Sprintf(" (%v)", unfetched)
	}
	if noBackup { // which the operator has asked for
		r.warn(gap)
		return nil
	}
	return r.needTrust(gap, "Start the gateways, which have later backups, or name one of their files")
}

func (r *restore) warn(text string) { r.report.Warnings = append(r.report.Warnings, text) }

// needTrust stops for a flaw of the backup. That is no doubt, since AcceptLoss would also give up data on nodes that are only off.
func (r *restore) needTrust(flaw, advice string) error {
	if r.TrustBackup || r.DryRun {
		r.warn(flaw)
		return nil
	}
	return fmt.Errorf("nothing was changed, because %s. %s, or add --trust-backup to go on all the same", flaw, advice)
}

var errNoneLater = errors.New("no gateway that answers has a backup that would do")

// fetchLatest takes the latest scheduled backup that can be had whole, if that is later than the one in use.
func (r *restore) fetchLatest(ctx context.Context) error {
	failure := errNoneLater
	for _, offer := range backup.List(ctx, r.File, r.Via) {
		misdated := offer.Date().After(r.now().Add(clocksDiffer)) // by clocks that were ahead, so it may be of any age
		if misdated || !offer.Date().After(r.header.Began) {
			continue
		}
		r.Progress("fetching the latest backup", 0, 0)
		if err := r.fetch(ctx, offer); err == nil {
			return nil
		} else if failure == errNoneLater {
			failure = fmt.Errorf("fetching %v: %w", offer, err)
		}
	}
	return failure
}

func (r *restore) fetch(ctx context.Context, offer backup.Scheduled) (err error) {
	var dir string
	if r.Resume != "" { // the system's folder for temporary files is often in memory
		dir = filepath.Dir(r.Resume)
	}
	file, err := os.CreateTemp(dir, "regrow-backup-")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	// Without a name it goes when the restore ends, however that happens.
	if err := errors.Join(os.Remove(file.Name()), offer.Fetch(ctx, r.Via, file)); err != nil {
		return err
	}
	b, err := r.readBackup(file)
	if err == nil {
		err = b.Verify()
	}
	if err == nil {
		r.fetched = file
		r.useBackup(b, offer.String())
	}
	return err
}

// freedSinceBackup says that some changes of a group may be neither in the backup nor among the verdicts.
func (r *restore) freedSinceBackup(g stripe.Group) bool {
	began := r.header.Began
	if never := time.UnixMilli(0).Add(clocksDiffer); began.Before(never) { // the horizon of a site that has freed nothing
		began = never
	}
	return r.horizonsOf(g).mayHaveFreed(began)
}

// decryptKeys stops if S3 keys would be lost.
func (r *restore) decryptKeys() error {
	g := r.groups[home]
	if !g.restored() {
		return nil
	}
	if err := r.header.DecryptKeys(r.RootSecret); err != nil && !g.sound {
		return r.needTrust(err.Error()+", so they cannot be restored", "Put back the root key that was in use when the backup was taken")
	}
	return nil
}

// disownUnsaved is for a group that is filled from a backup which leaves no gap. Had a write from long before then still
// had its key, the backup would have it, and had it been acknowledged since, it would have a verdict. So any other was deleted or
// given up, even if it is whole on nodes that missed that.
func (p *pass) disownUnsaved(writes []*write) {
	if !p.empty || p.header.Positions == nil || p.freedSinceBackup(p.id) {
		return
	}
	givenUpBy := p.savedAt.Add(-p.File.Timing.AbandonAfter)
	for _, w := range writes {
		old := w.extents[0].Stripe.Blob().Time().Before(givenUpBy)
		if old && !w.committed && !p.writeOnce[w.label.Bucket] { // there only a forger deletes
			w.disowned = true
		}
	}
}

package recovery

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
)

const maxExamples = 20

// Options say what to restore from, and how.
type Options struct {
	Backup      string   // a file; without one, every stripe that a group does not know is read
	Scheduled   bool     // in the place of a file, the gateways' latest backup. Any restore takes that if it must: see source.go
	NoneEmpty   bool     // refuse if a group is empty, since the operator has not said that there is no backup
	Merge       []string // groups to merge into although they do not seem to be behind
	Resume      string   // optional: a folder that keeps what has been read until a restore finishes
	DryRun      bool
	AcceptLoss  bool // go on although some data may be out of reach. It will be freed if it returns
	TrustBackup bool // use Backup, or none, although it is too old or its S3 keys cannot be decrypted
	Progress    Progress
}

// Report says what a restore did, or would do.
type Report struct {
	Backup       string   `json:"backup,omitempty"` // that it started from
	LostGroups   []string `json:"lost_groups"`
	MergedGroups []string `json:"merged_groups"` // which were live but behind
	SilentNodes  []string `json:"silent_nodes"`
	Volumes      int      `json:"volumes"`
	LogEntries   uint64   `json:"log_entries,omitempty"` // how far the ledgers' log in the archive reaches

	FromBackup         int      `json:"objects_from_backup"`
	Kept               int      `json:"objects_kept"` // as the merged groups had them
	FromFragments      int      `json:"objects_from_fragments"`
	Uploads            int      `json:"open_uploads"`
	SetAside           int      `json:"versions_set_aside"`
	AccessKeys         int      `json:"access_keys"` // that await confirmation
	UnconfirmedBuckets []string `json:"unconfirmed_buckets"`

	// The backup's or the merged groups' objects that are on no node, and have no later version.
	Gone         int      `json:"objects_gone"`
	GoneExamples []string `json:"objects_gone_examples"`
	// Objects that cannot be read, and keep their records since nothing shows that they were deleted.
	Damaged         int      `json:"objects_damaged"`
	DamagedExamples []string `json:"objects_damaged_examples"`

	ReadBytes  int64    `json:"read_bytes"`        // by this run
	Partial    int      `json:"partial_stripes"`   // which cannot be decoded, and will be freed
	Malformed  int      `json:"malformed_entries"` // stripes, writes and volumes that no gateway can have written
	Unreadable int      `json:"unreadable_writes"`
	Doubts     []string `json:"doubts"`             // what needs AcceptLoss
	Warnings   []string `json:"warnings,omitempty"` // about the backup
}

type restore struct {
	Cluster
	Options
	now           func() time.Time // the cluster's
	backup        *backup.File     // nil if there is none
	fetched       *os.File         // behind it, if it is a gateway's
	header        backup.Header
	report        Report
	said          lineage.Testimonies
	clusterID     topology.ClusterID
	everWriteOnce stripe.Buckets
	groups        []group      // as in the cluster file
	epoch         volume.Epoch // the first of the new map, and the era of every group that is restored
	nodes         *roster
	stalls        stalls
	stock         inventory
	lives         map[string]catalog.Life // by bucket

	saved, missing int // the backup's objects in empty groups, and those of them that are on no node, with no verdict to say why
}

// Restore rebuilds whichever of the cluster map and the catalog's groups are empty or behind the nodes.
func Restore(ctx context.Context, c Cluster, o Options) (_ *Report, err error) {
	// Not even a map that seems sound is believed: what lies on nodes that are not asked would seem gone.
	if c.File, err = c.Latest(ctx); err != nil {
		return nil, err
	}
	if c.File.OnLedgers() {
		return restoreOnLedgers(ctx, c, o)
	}
	clock := c.clock(ctx)
	c.Catalog = c.Catalog.WithClock(clock)
	r := &restore{Cluster: c, Options: o, now: clock.Now}
	if o.Backup != "" {
		file, err := os.Open(o.Backup) // once, since its name may meanwhile go to a newer one
		if err != nil {
			return nil, err
		}
		defer file.Close()
		b, err := r.readBackup(file)
		if err != nil {
			return nil, err
		}
		r.useBackup(b, o.Backup)
	}
	defer func() { r.fetched.Close() }() // which does nothing if there is none
	if err := r.diagnose(ctx); err != nil {
		return nil, err
	} else if !slices.ContainsFunc(r.groups, group.restored) {
		return &r.report, nil
	} else if r.NoneEmpty && len(r.report.LostGroups) > 0 {
		return nil, fmt.Errorf("group %s is empty; run `regrow restore` with the latest backup", r.report.LostGroups[0])
	}
	if !r.DryRun {
		resume, err := r.freeze(ctx)
		defer resume()
		if err != nil {
			return nil, err
		}
	}
	if err := r.recallLives(ctx); err != nil {
		return nil, err
	} else if r.DryRun {
		return &r.report, r.rebuild(ctx, rehearsal{})
	}
	into, err := r.Catalog.BeginRestore(ctx, r.restoring())
	if err == nil && slices.ContainsFunc(r.catalog(), func(g group) bool { return g.restored() && !g.sound }) {
		err = pace.Sleep(ctx, catalog.PromptVerdict+time.Second/2) // for the verdicts on the last changes that were lost
	}
	if err == nil {
		err = r.rebuild(ctx, into)
	}
	if err == nil {
		err = r.open(ctx, into)
	}
	return &r.report, err
}

func (r *restore) doubt(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(r.report.Doubts, text) {
		r.report.Doubts = append(r.report.Doubts, text)
	}
}

// sure is nil if the restore may act on what it has found.
func (r *restore) sure() error {
	if len(r.report.Doubts) == 0 || r.AcceptLoss || r.DryRun {
		return nil
	}
	return errDoubt(r.report.Doubts[0])
}

// rebuild finds the volumes, and brings the catalog's groups up to date, one after another.
func (r *restore) rebuild(ctx context.Context, into target) error {
	if err := r.findVolumes(ctx); err != nil {
		return err
	}
	r.callRoll()
	if err := r.sure(); err != nil {
		return err
	}
	if r.groups[home].restored() {
		for _, b := range slices.DeleteFunc(slices.Clone(r.header.Buckets), r.deletedSince) {
			if !r.groups[home].sound {
				if err := into.EndEarlierBucket(ctx, b); err != nil {
					return err
				}
			}
			if err := into.AddBucket(ctx, b); err != nil {
				return err
			}
		}
	}
	for id, g := range r.catalog() {
		if !g.restored() {
			continue
		}
		if err := newPass(r, stripe.Group(id)).run(ctx, into); err != nil {
			return fmt.Errorf("group %s: %w", g.name, err)
		}
	}
	if 2*r.missing > r.saved {
		r.doubt("%d of the backup's %d objects are on no node, and no verdict says that they were deleted or replaced", r.missing, r.saved)
	}
	return r.sure()
}

// open writes the map, and then opens the catalog's groups, so that those never name a volume which it lacks.
func (r *restore) open(ctx context.Context, into *catalog.Restore) error {
	if r.groups[0].restored() {
		if err := clustermap.Restore(ctx, r.Map, newGeneration(r.header.Map, r.stock.volumes(), r.epoch)); err != nil {
			return err
		}
	}
	if r.groups[home].restored() {
		if err := r.restrict(ctx, into); err != nil {
			return err
		}
	}
	into.Era = lineage.Era(r.epoch)
	if err := into.Finish(ctx); err != nil {
		return err
	}
	forgetReadings(r.Resume)
	buckets, err := r.Catalog.Buckets(ctx)
	for _, b := range buckets {
		if b.Unconfirmed {
			r.report.UnconfirmedBuckets = append(r.report.UnconfirmedBuckets, b.Name)
		}
	}
	return err
}

// restrict restores the S3 keys, and holds back the keys and buckets that may have been restricted in the time that was
// lost. Which buckets are write-once is also known if a sound group has copies of them.
func (r *restore) restrict(ctx context.Context, into *catalog.Restore) (err error) {
	g := r.groups[home]
	unchanged := func(kind lineage.Restriction) (own, backup bool) {
		own, backup = r.said.Unchanged(r.File.Sites, g.name, g.history, r.header.Nonces, kind)
		own = own && g.behind
		if backup && g.empty {
			into.Nonces[kind] = r.header.Nonces[kind]
		} else if !own { // so that no earlier backup passes for current
			into.Nonces[kind] = lineage.NewNonce()
		}
		return own, backup
	}
	own, backup := unchanged(lineage.WriteOnce)
	into.Unconfirmed = !own && !backup && !slices.Contains(r.restoring(), false)
	own, backup = unchanged(lineage.Revocation)
	r.report.AccessKeys, err = into.AddAccessKeys(ctx, r.header.AccessKeys, own, backup && (own || g.empty))
	return err
}

// startFrom takes the map's records from the live one if it has any, and chooses the new era.
func (r *restore) startFrom(live *clustermap.Snapshot) error {
	if live.Founded() || r.backup == nil {
		r.header.Map, r.header.Disks = live.Saved(), backup.DisksOf(live)
	}
	for _, t := range r.said {
		r.everWriteOnce = r.everWriteOnce.With(t.WriteOnce...)
	}
	r.header.Map.Era = max(r.header.Map.Era, live.Era)
	if r.clusterID = r.said.Cluster(r.File.Sites); r.clusterID.Foreign(r.header.Map.Cluster) {
		r.clusterID = 0
	}
	r.header.Map, r.epoch = goOnFrom(r.File, r.header.Map, r.said)
	return r.header.Map.Stamp.Check(r.File)
}

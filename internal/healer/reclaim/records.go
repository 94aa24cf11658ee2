package reclaim

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

const (
	progressRecord   = "progress"
	resumeRecord     = "resume"
	quarantineRecord = "quarantine/"

	saveEvery = 10 * time.Second // and so the most work that a new leader repeats
)

// progress is what a leader hands on, besides the quarantine.
type progress struct {
	Served time.Duration  // for how long the site has had a leader. The other times are on this scale
	Log    catalog.Cursor // which package backlog reads too

	Passes    uint64
	PassBegan time.Duration
	Through   stripe.ID // zero between passes
	Audited   int64     // stripes up to there

	Warns    bool // something is quarantined that could be an object, or a write-once stripe waits for an operator
	Stopped  bool
	Accepted time.Duration // an operator has accepted all that was quarantined before
}

// saved is the progress as it would be saved now.
func (r *Reclaimer) saved() progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.progress
	p.Served += time.Since(r.loaded)
	return p
}

// load takes a record that cannot be read for absent.
func (r *Reclaimer) load(ctx context.Context) (*keeper, error) {
	records, err := r.Term.Records().List(ctx, "")
	if err != nil {
		return nil, err
	}
	var p progress
	if records[progressRecord].Decode(&p) != nil {
		p = progress{}
	}
	volumes := make(map[volume.ID]*record)
	for id, rec := range byVolume[record](records, quarantineRecord) {
		volumes[id] = &rec
	}
	k := &keeper{Reclaimer: r, quarantine: newQuarantine(volumes), last: p}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.progress, r.loaded, r.quarantined = p, time.Now(), k.tally(p.Accepted)
	r.missedSlots.byVolume = byVolume[[]missedSlot](records, missedRecord)
	return k, nil
}

// byVolume decodes the records whose names are a prefix and a volume's id.
func byVolume[T any](records map[string]clustermap.Record, prefix string) map[volume.ID]T {
	all := make(map[volume.ID]T)
	for name, saved := range records {
		var value T
		if id, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 32); err == nil && saved.Decode(&value) == nil {
			all[volume.ID(id)] = value
		}
	}
	return all
}

// save writes the progress before the quarantine, whose times must not be ahead of it.
func (k *keeper) save(ctx context.Context) error {
	p, records := k.saved(), make(map[string]any)
	if err := k.saveMissed(ctx); err != nil {
		return err
	}
	for id, rec := range k.changes() {
		records[fmt.Sprint(quarantineRecord, id)] = nil
		if rec != nil {
			records[fmt.Sprint(quarantineRecord, id)] = rec
		}
	}
	if len(records) == 0 && p.Stopped == k.last.Stopped && p.Warns == k.last.Warns && p.Served-k.last.Served < saveEvery {
		return nil
	}
	if err := k.Term.Records().Set(ctx, map[string]any{progressRecord: p}); err != nil {
		return err
	}
	if err := k.Term.Records().Set(ctx, records); err != nil {
		return err
	}
	k.last = p
	clear(k.changed)
	return nil
}

// Resume is an operator's word that nothing which a site now holds is wanted. Each part is then erased when its grace
// period ends. It says whether there was anything to accept.
func Resume(ctx context.Context, etcd *clientv3.Client, site topology.SiteID) (accepted bool, _ error) {
	records, err := clustermap.SiteRecords(etcd, site).List(ctx, progressRecord)
	if err != nil || records[""] == nil {
		return false, err
	}
	var p progress
	if err := records[""].Decode(&p); err != nil || !p.Warns {
		return false, err
	}
	return true, clustermap.Controls{Records: clustermap.SiteRecords(etcd, site)}.Set(ctx, map[string]any{resumeRecord: p.Served + 1})
}

// heed looks for that word.
func (k *keeper) heed(ctx context.Context) error {
	records, err := k.Term.Records().List(ctx, resumeRecord)
	var accepted time.Duration
	if err != nil || records[""].Decode(&accepted) != nil || accepted > k.last.Served+1 {
		return err
	}
	if accepted > k.saved().Accepted {
		k.Reprieves.accept()
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.progress.Accepted = max(k.progress.Accepted, accepted)
	return nil
}

package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/release"
)

// JobName is that of the background job whose steps a Schedule takes.
const JobName = "backup"

const (
	lookEvery = 10 * time.Second
	restRatio = 4 // so backups have the metadata for a fifth of the time at most

	backupsRecord = "backups"
)

// taken is what the map's group records of a site's backups, or under the empty name of the operators'.
type taken struct {
	Began    time.Time // of the last that succeeded
	By, File string
	Settings []byte    `cbor:",omitempty"` // as hashed just before
	Due      time.Time `cbor:",omitzero"`  // when the first was, until one has succeeded
}

func note(ctx context.Context, records clustermap.Records, site string, change func(*taken)) error {
	return clustermap.UpdateRecord(ctx, records, backupsRecord, func(old map[string]taken) map[string]taken {
		all, own := map[string]taken{}, old[site]
		maps.Copy(all, old)
		change(&own)
		all[site] = own
		return all
	})
}

// Note lets the status show an operator's backup.
func (s *Saved) Note(ctx context.Context, etcd clientv3.KV, path string) error {
	return note(ctx, clustermap.SharedRecords(etcd), "", func(t *taken) { *t = taken{Began: s.Began, By: string(topology.Admin), File: path} })
}

// Schedule takes a site's backups, so that each site has its own. It runs in the gateways, which may read the S3 keys.
type Schedule struct {
	Cluster func() Source
	Map     func() *clustermap.Snapshot
	Self    *topology.Process
	Dir     string // the gateway's own folder
	Now     func() time.Time
}

// Rate is that of Step.
func (s Schedule) Rate() jobs.Rate {
	every := s.Cluster().File.Backups.Every
	return jobs.Rate{Least: min(lookEvery, every/2), Most: every, RestRatio: restRatio}
}

// Step takes the site's backup if one is due.
func (s Schedule) Step(ctx context.Context, _ []byte) (jobs.Progress, error) {
	c := s.Cluster()
	records, site := clustermap.SharedRecords(c.Map), c.File.Sites[s.Self.Site].Name
	var all map[string]taken
	if err := records.Read(ctx, backupsRecord, &all); err != nil {
		return jobs.Progress{}, err
	}
	// For every site, since one whose gateways never get that far cannot say so itself.
	for _, other := range c.File.Sites {
		if t := all[other.Name]; t.Began.IsZero() && t.Due.IsZero() {
			_ = note(ctx, records, other.Name, func(t *taken) { t.Due = s.Now() }) // or else next time
		}
	}
	settings, err := s.hashSettings(ctx, c)
	if errors.Is(err, catalog.ErrUnavailable) { // which the status says already
		return jobs.Progress{}, nil
	} else if err != nil || !s.due(all[site], settings, c.File.Backups.Every) {
		return jobs.Progress{}, err
	}
	began := time.Now()
	done, err := s.take(ctx, c)
	if err == nil {
		done.Settings = settings
		err = note(ctx, records, site, func(t *taken) { *t = done })
	}
	return jobs.Progress{Finished: true, Busy: time.Since(began)}, err
}

// hashSettings covers what a restore can learn only from a backup, and what a backup depends on. The release is among that
// because an earlier one may have kept facts only in the catalog, as 0.1.0 did with dates and checksums.
func (s Schedule) hashSettings(ctx context.Context, c Source) ([]byte, error) {
	secret, err := c.RootSecret()
	if err != nil {
		return nil, err
	}
	h, m := sha256.New(), s.Map().Saved()
	fmt.Fprintln(h, release.Version, secret, c.File.Backups.Dir, m.Era, m.Draining, m.Budgets, m.Limits)
	err = c.Catalog.HashSettings(ctx, h)
	return h.Sum(nil), err
}

func (s Schedule) due(last taken, settings []byte, every time.Duration) bool {
	if s.Now().Sub(last.Began).Abs() >= every || !bytes.Equal(last.Settings, settings) {
		return true
	} else if last.By != s.Self.Name {
		return false
	}
	_, err := os.Stat(last.File) // the gateway may have a new disk
	return err != nil
}

func (s Schedule) take(ctx context.Context, c Source) (taken, error) {
	dir, name := s.folder(), s.Now().UTC().Format(backupName)
	if err := errors.Join(os.MkdirAll(dir, 0o700), prune(dir, c.File.Backups, "")); err != nil {
		return taken{}, err
	}
	saved, err := Take(ctx, c, filepath.Join(dir, name), func(int) {})
	if err != nil {
		return taken{}, err
	}
	return taken{Began: saved.Began, By: s.Self.Name, File: filepath.Join(dir, name)}, prune(dir, c.File.Backups, name)
}

// coveringSites must each have a backup of a change before its verdict may go, so that to lose a site leaves one.
const coveringSites = 2

// Covered gives the time before which every change is in the scheduled backups of enough sites, or zero. An operator's
// backups do not count, since a restore could not find them.
func Covered(ctx context.Context, records clustermap.Records, c *topology.Cluster) (time.Time, error) {
	var all map[string]taken
	err := records.Read(ctx, backupsRecord, &all)
	dates := make([]time.Time, coveringSites)
	for _, site := range c.Sites {
		dates = append(dates, all[site.Name].Began)
	}
	slices.SortFunc(dates, time.Time.Compare)
	return dates[len(dates)-coveringSites], err
}

// Report adds the latest backup, and the sites' failures, to a status that has its jobs.
func (s Schedule) Report(ctx context.Context, status *report.Status) error {
	c := s.Cluster()
	if c.File.OnLedgers() { // which need none
		return nil
	}
	var all map[string]taken
	if err := clustermap.SharedRecords(c.Map).Read(ctx, backupsRecord, &all); err != nil {
		return err
	}
	var latest taken
	for _, t := range all {
		if t.Began.After(latest.Began) {
			latest = t
			status.Backup = &report.Backup{AgeSeconds: max(s.Now().Sub(t.Began).Seconds(), 0), By: t.By, File: t.File}
		}
	}
	for _, site := range status.ShardsOf(JobName) {
		since := cmp.Or(all[site.Name].Began, all[site.Name].Due)
		if site.Failure != "" {
			status.Add(report.BackupFailed(site.Name, site.FailedAt, site.Failure))
		} else if !since.IsZero() { // an attempt that hangs, or ends its gateway, records no failure
			status.Add(report.BackupsMissed(site.Name, s.Now().Sub(since), c.File.Backups.Every)...)
		}
	}
	return nil
}

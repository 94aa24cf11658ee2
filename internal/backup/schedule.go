package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
)

// JobName is that of the background job whose steps a Schedule takes.
const JobName = "backup"

const (
	lookEvery = 10 * time.Second
	restRatio = 4 // so backups have the metadata for a fifth of the time at most

	backupsRecord = "backups"
	backupName    = "regrow-20060102T150405Z.backup"
)

// ownFile matches a scheduled backup, or with the dot in front one that was being written when its gateway died.
var ownFile = regexp.MustCompile(`^(regrow-\d{8}T\d{6}Z\.backup|\.regrow-\d{8}T\d{6}Z\.backup\.\d+)$`)

// taken is what the map's group records of a site's backups, or under the empty name of the operators'.
type taken struct {
	Began    time.Time // of the last that succeeded
	By, File string
	Due      time.Time `cbor:",omitzero"` // when the first was, until one has succeeded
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
	if last := all[site].Began; !last.IsZero() && s.Now().Sub(last).Abs() < c.File.Backups.Every {
		return jobs.Progress{}, nil
	}
	began := time.Now()
	done, err := s.take(ctx, c)
	if err == nil {
		err = note(ctx, records, site, func(t *taken) { *t = done })
	}
	return jobs.Progress{Finished: true, Busy: time.Since(began)}, err
}

func (s Schedule) take(ctx context.Context, c Source) (taken, error) {
	dir := filepath.Join(s.Dir, "backups")
	if c.File.Backups.Dir != "" {
		dir = filepath.Join(c.File.Backups.Dir, s.Self.Name)
	}
	if err := errors.Join(os.MkdirAll(dir, 0o700), prune(dir, c.File.Backups.Keep, "")); err != nil {
		return taken{}, err
	}
	name := s.Now().UTC().Format(backupName)
	saved, err := Take(ctx, c, filepath.Join(dir, name), func(int) {})
	if err != nil {
		return taken{}, err
	}
	return taken{Began: saved.Began, By: s.Self.Name, File: filepath.Join(dir, name)}, prune(dir, c.File.Backups.Keep, name)
}

// prune deletes unfinished backups, and all but so many of the others. newest stays whatever the clock once said.
func prune(dir string, keep int, newest string) error {
	entries, err := os.ReadDir(dir)
	if newest != "" {
		keep--
	}
	for _, e := range slices.Backward(entries) {
		switch name := e.Name(); {
		case name == newest || !ownFile.MatchString(name):
		case name[0] != '.' && keep > 0:
			keep--
		default:
			err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
		}
	}
	return err
}

// Report adds the latest backup, and the sites' failures, to a status that has its jobs.
func (s Schedule) Report(ctx context.Context, status *report.Status) error {
	c := s.Cluster()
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

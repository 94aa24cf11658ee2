package jobs

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

func pauseKey(job string) string { return clustermap.PausedJobs + job }

// SetPaused pauses or resumes a job in every gateway. A step that is under way is cancelled, and repeated later.
func SetPaused(ctx context.Context, records Records, job string, paused bool) error {
	return records.Set(ctx, map[string]any{pauseKey(job): paused})
}

func isPaused(ctx context.Context, records Records, job string) (paused bool, _ error) {
	err := records.Read(ctx, pauseKey(job), &paused)
	return paused, err
}

// Report adds every job to a status, with its shards as their owners last saved them.
func (r *Runner) Report(ctx context.Context, status *report.Status) error {
	for _, j := range r.Jobs {
		paused, err := isPaused(ctx, r.Records, j.Name)
		if err != nil {
			return err
		} else if paused {
			status.Add(report.JobIsPaused(j.Name))
		}
		shards, err := r.Shards(ctx, j.Name)
		if err != nil {
			return err
		}
		status.Jobs = append(status.Jobs, report.BackgroundJob{Name: j.Name, Paused: paused, Shards: shards})
	}
	return nil
}

// Shards gives one job's, as their owners last saved them.
func (r *Runner) Shards(ctx context.Context, job string) ([]report.Shard, error) {
	shards := []report.Shard{}
	for _, s := range r.Jobs[slices.IndexFunc(r.Jobs, func(j Job) bool { return j.Name == job })].Shards() {
		var saved state
		if err := r.Records.Read(ctx, stateKey(job, s.Name), &saved); err != nil {
			return nil, err
		}
		shards = append(shards, report.Shard{
			Name: s.Name, Owner: r.owner(s), Done: saved.Done, Finished: saved.Finished, Failure: saved.Failure, FailedAt: saved.FailedAt,
			Skipped: saved.skipped().Count, FirstSkipped: saved.skipped().First,
		})
	}
	return shards, nil
}

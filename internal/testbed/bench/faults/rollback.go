package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

const (
	lostTime   = 8 * time.Second
	writePause = 200 * time.Millisecond // of each client

	fencePatience = 30 * time.Second // as promised
)

// rollBackGroups starts every member of the map's group, of a catalog group or of both on an old copy, while clients write.
// It demands that the status says so, restores, and demands every acknowledged object. The clients write only new keys,
// and read nothing meanwhile: a restore may undo a delete, and until the fence a lost key is missing.
func (r *run) rollBackGroups(ctx context.Context) error {
	random := rand.New(rand.NewPCG(r.Seed, 4))
	members := in(r.processes, topology.Meta, "")
	catalog := groupOf(oneOf(random, matching(members, func(p lab.Process) bool { return groupOf(p) != "map" })...))
	groups := [][]string{{"map", catalog}, {"map"}, {catalog}}[r.Seed%3]
	r.step("starting every member of %v on an old copy", groups)
	old := fault{Harm: rollBack, At: lostTime, Targets: names(matching(members, func(p lab.Process) bool {
		return slices.Contains(groups, groupOf(p))
	}))}
	// A node that is lost meanwhile has the map move slots and open volumes.
	dead := fault{Harm: erase, Targets: []string{oneOf(random, in(r.processes, topology.Node, "")...).Name}}

	writing, stop := context.WithCancel(ctx)
	var writers sync.WaitGroup
	for _, c := range r.work.clients {
		writers.Go(func() {
			pace.Every(writing, writePause, func() { c.put(writing, put, newKey(r.work.fresh.Add(1)), 10<<10) })
		})
	}
	err := r.play(ctx, []fault{old, dead}, 0, func() {})
	groups = slices.DeleteFunc(groups, func(g string) bool { return g == catalog }) // ledgers go on by themselves
	if err == nil && len(groups) > 0 {
		err = r.awaitFence(ctx, groups)
	}
	if err == nil && len(groups) > 0 {
		err = r.restore(ctx, nil)
	}
	stop()
	writers.Wait()
	if err != nil {
		return err
	}
	if err := r.awaitHealing(ctx); err != nil {
		return err
	}
	r.readAll(ctx, r.work.clients, true)
	return nil
}

func (r *run) awaitFence(ctx context.Context, groups []string) error {
	for began := time.Now(); pace.Sleep(ctx, pollEvery) == nil; {
		s, err := r.admin.Status(ctx, false)
		took := time.Since(began)
		if took > fencePatience {
			r.breach(checkFence, fmt.Sprintf("%v were not fenced within %v; after %v the status has %v fenced", groups, fencePatience, took, fenced(s)))
			return errStuck
		}
		if err == nil && !s.Healthy && slices.Equal(fenced(s), groups) {
			r.report.FenceSeconds = took.Seconds()
			return nil
		}
	}
	return ctx.Err()
}

// fenced names the groups that the status says have gone back in time.
func fenced(s *report.Status) (groups []string) {
	for i := 0; s != nil && i < len(s.Metadata); i++ {
		if s.Metadata[i].Fenced {
			groups = append(groups, s.Metadata[i].Name)
		}
	}
	return groups
}

// restore tries again while nodes are starting, as an operator would. It also seeks lost objects in the groups that are named.
func (r *run) restore(ctx context.Context, merge []string) error {
	r.step("restoring")
	for began := time.Now(); ; pace.Sleep(ctx, pollEvery) {
		err := r.admin.WithMetadata(ctx, func(c recovery.Cluster) error {
			restored, err := recovery.Restore(ctx, c, recovery.Options{Groups: merge, Progress: func(string, int, int) {}})
			r.history.note("restore: %+v, error %v", restored, err)
			return err
		})
		if err == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		} else if time.Since(began) > servePatience {
			r.breach(checkFence, "the restore fails", err.Error())
			return errStuck
		}
	}
}

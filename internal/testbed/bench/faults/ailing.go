package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/disk"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

// Harms to a disk whose node goes on answering.
const (
	hang       harm = "hang disk"
	failDisk   harm = "fail disk"
	slowDisk   harm = "slow disk"
	badSectors harm = "bad sectors" // they stay until the node rewrites or frees them
	badIndex   harm = "bad index"   // bad sectors there, and a restart, so that the node has to read them

	sectorsPerDisk = 4
)

// planAiling draws rounds of such disks, and of faults that find the leaders of the etcd groups.
// They follow the rounds of plan, and inherit the rot of the last.
func planAiling(seed uint64, processes []lab.Process, after []round, rounds int) (all []round) {
	p := &planner{rand: rand.New(rand.NewPCG(seed, 4)), processes: processes, sites: sitesOf(processes)}
	for _, last := range after[max(len(after)-1, 0):] {
		for _, f := range last.Faults {
			if f.Harm == rot {
				p.rotten = append(p.rotten, in(named(processes, f.Targets), topology.Node, "")...)
			}
		}
	}
	for range rounds {
		p.round, p.lost, p.rotten = round{}, p.rotten, nil
		p.ail()
		all = append(all, p.round)
	}
	return all
}

func (p *planner) ail() {
	harms := []harm{hang, badSectors, badIndex, slowDisk, failDisk}
	for len(harms)+len(p.lost) < anyNodes {
		harms = append(harms, oneOf(p.rand, hang, slowDisk))
	}
	for _, q := range shuffled(p.rand, in(p.processes, topology.Node, "")) {
		if len(harms) == 0 || slices.Contains(p.lost, q) || len(in(p.lost, topology.Node, q.Site)) >= nodesPerSite {
			continue
		}
		if harms[0] == badSectors || harms[0] == badIndex {
			p.rotten = append(p.rotten, q)
		}
		p.add(harms[0], q.Name)
		p.lost, harms = append(p.lost, q), harms[1:]
	}
	// One disk hangs, and one fails, until it has been rebuilt.
	for i, f := range p.Faults {
		if i == 0 || f.Harm == failDisk {
			p.Faults[i].Lasts = 0
		}
	}

	var groups []string
	for _, member := range in(p.processes, topology.Meta, "") {
		groups = append(groups, groupOf(member))
	}
	for _, group := range slices.Compact(groups) {
		for i := range anyMembers { // the second is for the successor
			p.add(oneOf(p.rand, kill, pause, slow, erase, jam), group)
			f := &p.Faults[len(p.Faults)-1]
			f.Leader, f.At = true, f.At/2+time.Duration(i)*3*time.Second
		}
	}
	p.hitStateless()
}

// aim replaces the group in a fault that is for its leader with the member that leads it now.
func (r *run) aim(ctx context.Context, f fault) (fault, error) {
	if !f.Leader {
		return f, nil
	}
	for began := time.Now(); time.Since(began) < servePatience; {
		if s, err := r.admin.Status(ctx, false); err == nil {
			for _, g := range s.Metadata {
				if g.Name == f.Targets[0] && g.Leader != "" {
					f.Targets = []string{g.Leader}
					return f, nil
				}
			}
		}
		if err := pace.Sleep(ctx, pollEvery); err != nil {
			return f, err
		}
	}
	r.breach(checkService, fmt.Sprintf("for %v, the status named no leader of %s", servePatience, f.Targets[0]))
	return f, errStuck
}

func (j *injector) spoil(f fault, random *rand.Rand) error {
	_, err := j.lab.BadSectors(sectorsPerDisk, f.Harm == badIndex, random, f.Targets...)
	if errors.Is(err, lab.ErrNothingStored) { // an earlier round emptied it
		return nil
	} else if err == nil && f.Harm == badIndex {
		return j.restart(f.Targets)
	}
	return err
}

// spoilCopy turns the bad sectors among a node's fragments into wrong bytes in the copy of its folder.
func (j *injector) spoilCopy(node lab.Process) error {
	sectors, err := j.lab.Sectors(node.Name)
	for _, s := range sectors {
		if disk.InIndex(s.File) {
			continue
		}
		if f, missing := os.OpenFile(filepath.Join(j.copyOf(node), s.File), os.O_WRONLY, 0); missing == nil {
			_, failed := f.WriteAt(slices.Repeat([]byte{0xBD}, disk.BlockSize), s.Offset)
			err = errors.Join(err, failed, f.Close())
		}
	}
	return err
}

// demandRebuilding wants the disks that hang or fail throughout a round to be given up, and their fragments made anew.
func (r *run) demandRebuilding(ctx context.Context, round round) error {
	var hung []string
	for _, f := range round.Faults {
		if (f.Harm == hang || f.Harm == failDisk) && f.Lasts == 0 {
			hung = append(hung, f.Targets...)
		}
	}
	if len(hung) == 0 {
		return nil
	}
	r.history.note("waiting for the hung and failed disks to be rebuilt")
	_, err := r.await(ctx, func(*report.Status) error {
		s, err := r.admin.Status(ctx, true)
		if err != nil {
			return err
		}
		for _, site := range s.Sites {
			for _, n := range site.Nodes {
				if slices.Contains(hung, n.Name) && (n.State == "up" || n.State == "slow") {
					return fmt.Errorf("the disk of %s hangs or fails, and the status calls it %s", n.Name, n.State)
				}
			}
		}
		for missing, stripes := range s.StripesByMissing {
			if missing > 0 && stripes > 0 {
				return fmt.Errorf("%d stripes lack %d fragments while disks hang or fail", stripes, missing)
			}
		}
		return nil
	})
	return err
}

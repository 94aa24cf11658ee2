package bench

import (
	"runtime"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

// Usage is what one role's processes took of the machine.
type Usage struct {
	Processes  int     `json:"processes"`
	CPUSeconds float64 `json:"cpu_seconds"`     // all of them, over the measured phase, serving clients too
	PeakRSS    int64   `json:"peak_rss_bytes"`  // the largest that any one has ever been
	TotalRSS   int64   `json:"total_rss_bytes"` // at the end; the binary's shared pages count once for each
	Sockets    int     `json:"sockets"`         // open at the end; a connection has one at either side
}

// census holds each running process's usage, by pid.
type census map[int]roleUsage

type roleUsage struct {
	role string
	Usage
}

// add reads a process from /proc. One that is gone, or a system without /proc, adds nothing.
func (c census) add(role string, pid int) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	stat, statErr := proc.Stat()
	status, statusErr := proc.NewStatus()
	if statErr != nil || statusErr != nil || status.VmRSS == 0 {
		return
	}
	u := Usage{Processes: 1, CPUSeconds: stat.CPUTime(), PeakRSS: int64(status.VmHWM), TotalRSS: int64(status.VmRSS)}
	files, _ := proc.FileDescriptorTargets()
	for _, f := range files {
		if strings.HasPrefix(f, "socket:") {
			u.Sockets++
		}
	}
	c[pid] = roleUsage{role, u}
}

// since takes away the CPU time that had been used at an earlier census.
func (c census) since(earlier census) census {
	used := make(census, len(c))
	for pid, u := range c {
		u.CPUSeconds -= earlier[pid].CPUSeconds
		used[pid] = u
	}
	return used
}

func (c census) byRole() map[string]Usage {
	roles := map[string]Usage{}
	for _, u := range c {
		sum := roles[u.role]
		sum.Processes++
		sum.CPUSeconds += u.CPUSeconds
		sum.PeakRSS = max(sum.PeakRSS, u.PeakRSS)
		sum.TotalRSS += u.TotalRSS
		sum.Sockets += u.Sockets
		roles[u.role] = sum
	}
	return roles
}

// Processor is the nodes' processor seconds for each GB rebuilt.
type Processor struct {
	// Nodes is all that they took from the loss on, in every site: for clients, the scrub and their modelled disks too.
	Nodes float64 `json:"all_nodes"`
	// Repair is what the damaged site's nodes took beyond as many of the others, which have the same clients and scrub. It includes
	// the reads of lost fragments, and the model of the disks. It is absent if other sites helped, since they are then no yardstick.
	Repair *float64 `json:"repair,omitempty"`
}

// perGB gives the seconds of all nodes, and those of some beyond as many others.
func (c census) perGB(site []lab.Process, rebuilt int64) (nodes, beyond float64) {
	var all, here Usage
	for pid, u := range c {
		if u.role != string(topology.Node) {
			continue
		}
		all.Processes, all.CPUSeconds = all.Processes+1, all.CPUSeconds+u.CPUSeconds
		if slices.ContainsFunc(site, func(p lab.Process) bool { return p.PID == pid }) {
			here.Processes, here.CPUSeconds = here.Processes+1, here.CPUSeconds+u.CPUSeconds
		}
	}
	gb := float64(max(rebuilt, 1)) / 1e9
	other := (all.CPUSeconds - here.CPUSeconds) / float64(max(all.Processes-here.Processes, 1))
	return all.CPUSeconds / gb, (here.CPUSeconds - other*float64(here.Processes)) / gb
}

// machineLoad is the last minute's load average for each core, or 0 if the system does not say.
func machineLoad() float64 {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if load, err := fs.LoadAvg(); err == nil {
			return load.Load1 / float64(runtime.NumCPU())
		}
	}
	return 0
}

// Package lab runs a whole cluster on one Linux machine, one process for each node, and breaks it on demand.
//
// A lab is a folder:
//
//	cluster.yaml, pki/   as in production, and shared by all the lab's processes
//	lab.json             keys, S3 URLs and processes, for outside programs (see Info)
//	board                the links' counters, cuts and delays (see link.Board)
//	disks/NAME           each node's disk faults and counters (see disk.Panel)
//	data/NAME/           each process's own folder
//	logs/NAME.log        what it printed, over all its runs
//
// There is no supervisor. Processes outlive the command that started them, and one that dies stays dead.
// The process table, not a saved pid, says what is running. Changes take the folder's lock, so any number
// of commands and goroutines may work on one lab.
package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

// Link is the role, and the name, of the process that stands between the sites.
const Link = "link"

const infoVersion = 1

// Info is the content of lab.json.
type Info struct {
	Version   int           `json:"version"`
	AccessKey string        `json:"access_key"`
	SecretKey string        `json:"secret_key"`
	Region    string        `json:"region"`
	RTT       time.Duration `json:"rtt_ns"`
	Disk      DiskKind      `json:"disk"`
	Platter   int64         `json:"platter_bytes,omitempty"`
	Thin      bool          `json:"thin,omitempty"`
	Binary    string        `json:"binary"`
	Gateways  []Gateway     `json:"gateways"`
	Processes []Process     `json:"processes"`
}

// Gateway is one S3 endpoint: plain HTTP, path-style.
type Gateway struct {
	Name string `json:"name"`
	Site string `json:"site"`
	URL  string `json:"url"`
}

// Process is one of the lab's programs.
type Process struct {
	Name  string        `json:"name"`
	Role  topology.Role `json:"role"`
	Site  string        `json:"site"`
	Rack  string        `json:"rack"`
	PID   int           `json:"pid"` // of its last run, if it is stopped
	State State         `json:"state"`
	Addr  string        `json:"addr"`
	Dir   string        `json:"dir"`

	Metrics string `json:"metrics,omitempty"` // the address of /metrics and /healthz
}

// State says whether a process runs.
type State string

// The states of a process.
const (
	Running State = "running"
	Paused  State = "paused"
	Stopped State = "stopped"
)

// Lab is a handle on a lab's folder. It holds nothing open.
type Lab struct {
	Dir    string
	Binary string // the regrow program that Start runs
}

// Open finds the lab in a folder, whether it is up or not. It will start processes with the program that last did.
func Open(dir string) (*Lab, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	l := &Lab{Dir: dir}
	info, err := l.readInfo()
	l.Binary = info.Binary
	return l, err
}

// ClusterFile names the lab's cluster file.
func (l *Lab) ClusterFile() string { return filepath.Join(l.Dir, "cluster.yaml") }

// PKI is the folder that all the lab's processes start from.
func (l *Lab) PKI() pki.Folder { return pki.Beside(l.ClusterFile()) }

// Topology is the latest that was applied, whatever has been done to the cluster file since.
func (l *Lab) Topology() (*topology.Cluster, error) { return edition.Read(l.PKI()) }

// LogFile names the file that a process's output goes to.
func (l *Lab) LogFile(name string) string { return filepath.Join(l.Dir, "logs", name+".log") }

func (l *Lab) infoFile() string { return filepath.Join(l.Dir, "lab.json") }

// BoardFile is where the link.Board is.
func (l *Lab) BoardFile() string { return filepath.Join(l.Dir, "board") }

// Info describes the lab as it is now.
func (l *Lab) Info() (info Info, err error) {
	err = l.change(func(s *session) error {
		info = s.info
		return nil
	})
	return info, err
}

func (l *Lab) readInfo() (Info, error) {
	var info Info
	data, err := os.ReadFile(l.infoFile())
	if errors.Is(err, fs.ErrNotExist) {
		return info, fmt.Errorf("%s holds no lab; check --dir, or start one with `regrow lab up --dir %[1]s`", l.Dir)
	} else if err != nil {
		return info, err
	}
	if json.Unmarshal(data, &info) != nil || info.Version != infoVersion {
		return info, fmt.Errorf("%s is not a lab file of version %d; use another folder", l.infoFile(), infoVersion)
	}
	return info, nil
}

func (l *Lab) writeInfo(info Info) error {
	data, err := json.MarshalIndent(info, "", "  ")
	if err != nil {
		return err
	}
	data = append(data, '\n')
	if old, _ := os.ReadFile(l.infoFile()); slices.Equal(old, data) {
		return nil
	}
	return atomicfile.Write(l.infoFile(), data, 0o600)
}

// lock waits for the other commands on this folder. The kernel lets go if the caller dies.
func (l *Lab) lock() (unlock func(), err error) {
	dir, err := os.Open(l.Dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
		dir.Close()
		return nil, fmt.Errorf("lock %s: %w", l.Dir, err)
	}
	return func() { dir.Close() }, nil
}

// session is the lab as seen under its lock.
type session struct {
	*Lab
	cluster *topology.Cluster
	info    Info
}

// change runs f under the lock, and saves what became of the processes even if f fails.
func (l *Lab) change(f func(*session) error) error {
	unlock, err := l.lock()
	if err != nil {
		return err
	}
	defer unlock()
	s := &session{Lab: l}
	if s.info, err = l.readInfo(); err != nil {
		return err
	}
	if err := s.refresh(); err != nil {
		return err
	}
	return errors.Join(f(s), l.writeInfo(s.info))
}

// refresh brings info in line with the topology and the process table.
func (s *session) refresh() (err error) {
	if s.cluster, err = s.Topology(); err != nil {
		return err
	}
	if s.info.AccessKey, s.info.SecretKey, err = pki.RootKey(s.PKI()); err != nil {
		return err
	}
	lastPID := map[string]int{}
	for _, p := range s.info.Processes {
		lastPID[p.Name] = p.PID
	}
	s.info.Region, s.info.Gateways = s.cluster.Region, nil
	s.info.Processes = []Process{{Name: Link, Role: Link, Addr: s.cluster.Sites[0].Proxy}}
	for _, p := range s.cluster.Processes() {
		site := s.cluster.Sites[p.Site].Name
		s.info.Processes = append(s.info.Processes, Process{
			Name: p.Name, Role: p.Role, Site: site, Rack: p.Rack, Addr: route.Local(p.Addr), Metrics: p.MetricsAddr,
		})
		if p.Role == topology.Gateway {
			s.info.Gateways = append(s.info.Gateways, Gateway{Name: p.Name, Site: site, URL: "http://" + p.S3Addr})
		}
	}
	alive := s.scan()
	for i := range s.info.Processes {
		p := &s.info.Processes[i]
		p.Dir, p.PID, p.State = filepath.Join(s.Dir, "data", p.Name), lastPID[p.Name], Stopped
		if j := slices.IndexFunc(alive, func(a Process) bool { return a.Name == p.Name }); j >= 0 {
			p.PID, p.State = alive[j].PID, alive[j].State
		}
	}
	return nil
}

// pick resolves names of processes, racks and sites. It changes nothing if one is unknown.
func (s *session) pick(names []string) ([]*Process, error) {
	var picked []*Process
	for _, name := range names {
		found := false
		for i := range s.info.Processes {
			if p := &s.info.Processes[i]; name != "" && (name == p.Name || name == p.Rack || name == p.Site) {
				found = true
				if !slices.Contains(picked, p) {
					picked = append(picked, p)
				}
			}
		}
		if !found {
			return nil, fmt.Errorf("the lab has no process, rack or site named %q; `regrow lab ps --dir %s` lists them",
				name, s.Dir)
		}
	}
	return picked, nil
}

func (s *session) all() []*Process {
	all := make([]*Process, len(s.info.Processes))
	for i := range all {
		all[i] = &s.info.Processes[i]
	}
	return all
}

// each runs f under the lock on the named processes, and returns them as they are afterwards.
func (l *Lab) each(names []string, f func(*session, []*Process) error) (after []Process, err error) {
	err = l.change(func(s *session) error {
		picked, err := s.pick(names)
		if err != nil {
			return err
		}
		err = f(s, picked)
		for _, p := range picked {
			after = append(after, *p)
		}
		return err
	})
	return after, err
}

// Package meta runs the embedded etcd members. One group of them holds the cluster map, and another orders the ledgers' log.
// Their clients are in package etcdclient.
//
// A member owns both of its ports, and etcd runs behind them only when package guard allows it:
//
//   - The peer port is always open, to the group's other members. It carries the guard's questions,
//     and Raft for the peers that the member trusts. An operator may only ask there for a report, and to Reform the group.
//   - The client port is open only while the member is a voter that has caught up since it started, and
//     whose database has been compared with its peers'. It keeps healers from some of the keys.
//   - etcd neither sends to nor hears from a member that has left the topology.
//   - On both ports, a member whose disk hangs says nothing about itself, and so counts as absent.
//
// A process runs one member: etcd publishes its Raft status, and reads its proxy, once for each process.
package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/meta/disk"
	"github.com/regrow-archive/regrow/internal/meta/guard"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// Config says which member to run.
type Config struct {
	Cluster  *topology.Cluster
	Latest   func() *topology.Cluster // optional: the file as it is now, in which other members may have been replaced
	Self     *topology.Process
	Identity *pki.Identity
	Dir      string
	Listen   func(addr string) (net.Listener, error)
	Healers  HealerRules
	Log      *slog.Logger

	Fence     func(context.Context, clientv3.KV) error // closes the group when it is re-formed, by transactions
	SetHealth func(check func() error)                 // optional: is told how to check that the member serves

	electionTimeout time.Duration // for tests
}

// member lasts as long as its process, over any number of runs of etcd.
type member struct {
	Config
	group    *topology.Group
	folder   disk.Folder
	tls      *etcdport.Credentials
	pairFile *pairFile
	caller   *caller

	reformations chan reformation // taken while etcd is stopped

	timing     singleflight.Group  // see timePeers
	trialSyncs *semaphore.Weighted // see standTrial

	doubtful         atomic.Bool   // the database should be replaced, if the group can spare this member
	hung             atomic.Bool   // see watchProgress
	memberStateSteps atomic.Uint64 // rises when a write of the state file begins, and again when it ends
	defragged        usage
	listed           map[string]bool // the members that its topologies have had; see hasLeft
	recording        sync.Mutex      // held while the state file is written, so that a slow disk does not silence the member
	changing         sync.Mutex      // held by a leader while it changes the membership

	mu          sync.Mutex
	memberState disk.MemberState
	damaged     bool          // not in the state file: what looks like damage may pass, like an error in reading
	stopped     *guard.Report // what the folder holds; nil while that is unknown, or etcd may be changing it
	run         *run          // nil while etcd is stopped
	trusted     []string      // the peers that may hear from etcd until it has caught up
	trustsAll   bool
}

// Run runs one member until ctx ends, and then hands over its leadership and stops.
func Run(ctx context.Context, c Config) error {
	m, err := newMember(c)
	if err != nil {
		return err
	}
	listener, err := c.Listen(c.Self.PeerAddr)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := m.open(); err != nil {
		return err
	}
	if c.SetHealth != nil {
		c.SetHealth(m.health)
	}
	server := m.peerServer()
	defer server.Close()
	go server.Serve(listenToPeers(listener, m.tls))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go m.watchProgress(ctx)
	go m.pairFile.follow(ctx, m.Log)

	for ctx.Err() == nil {
		err := m.enter(ctx)
		if err == nil {
			err = m.runEtcd(ctx)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func newMember(c Config) (*member, error) {
	m := &member{Config: c, folder: disk.Folder(c.Dir), reformations: make(chan reformation), listed: map[string]bool{}}
	if c.Latest == nil {
		m.Latest = func() *topology.Cluster { return c.Cluster }
	}
	isSelf := func(p *topology.Process) bool { return p.Name == c.Self.Name }
	for _, g := range c.Cluster.Groups {
		if slices.ContainsFunc(g.Members, isSelf) {
			m.group = g
		}
	}
	if m.group == nil {
		return nil, fmt.Errorf("%s is in no etcd group of the cluster file", c.Self.Name)
	}
	m.trialSyncs = semaphore.NewWeighted(int64(len(m.group.Members)))
	for _, p := range m.group.Members {
		m.listed[p.Name] = true
	}
	var err error
	if m.tls, err = etcdport.LoadCredentials(c.Identity); err != nil {
		return nil, err
	}
	m.pairFile = &pairFile{pair: m.tls.Pair}
	if err := m.pairFile.refresh(); err != nil {
		return nil, err
	}
	m.caller = newCaller(m.Latest, c.Self.Site, m.peers, m.tls)
	return m, useProxy(c.Cluster, c.Self.Site, m.peers())
}

// peers are the group's other members, as the cluster file has them now.
func (m *member) peers() []*topology.Process {
	return slices.DeleteFunc(slices.Clone(m.members()), func(p *topology.Process) bool { return p.Name == m.Self.Name })
}

// members are those of the latest topology. The one that the process began with may be as old as its machine.
func (m *member) members() []*topology.Process {
	return m.Latest().Groups[slices.Index(m.Cluster.Groups, m.group)].Members
}

func namesOf(members []*topology.Process) (names []string) {
	for _, p := range members {
		names = append(names, p.Name)
	}
	return names
}

// seats is the number of the group's voters.
func (m *member) seats() int {
	memberState, _ := m.snapshot()
	return cmp.Or(memberState.Seats, len(m.group.Members))
}

// open reads the state file, and refuses a folder that is another member's.
func (m *member) open() (err error) {
	if err := os.MkdirAll(m.Dir, 0o700); err != nil {
		return err
	}
	m.memberState, err = m.folder.ReadMemberState()
	if errors.Is(err, disk.ErrDamaged) {
		m.Log.Warn("the folder is damaged", "err", err)
	} else if err != nil {
		return err
	}
	if l := m.memberState; l.Member != "" && (l.Stamp.Cluster != m.Cluster.Name || l.Group != m.group.Name || l.Member != m.Self.Name) {
		return fmt.Errorf("%s belongs to %s of group %s in cluster %s; give %s of group %s its own folder",
			m.Dir, l.Member, l.Group, l.Stamp.Cluster, m.Self.Name, m.group.Name)
	}
	if err := m.memberState.Stamp.Agrees(m.Cluster); err != nil {
		return fmt.Errorf("the folder %s: %w", m.Dir, err)
	}
	m.memberState.Stamp, m.memberState.Group, m.memberState.Member = m.Cluster.Stamp(), m.group.Name, m.Self.Name
	crashed, err := m.folder.RecordCrashes()
	m.doubtful.Store(crashed)
	return err
}

// record changes the state file durably, and returns what it now holds.
func (m *member) record(change func(*disk.MemberState)) (disk.MemberState, error) {
	m.recording.Lock()
	defer m.recording.Unlock()
	last, _ := m.snapshot()
	next := last
	next.Heard = map[string]uint64{}
	maps.Copy(next.Heard, last.Heard)
	change(&next)
	if next.History == 0 {
		return next, nil // a blank folder stays blank
	}
	m.memberStateSteps.Add(1)
	defer m.memberStateSteps.Add(1)
	if err := m.folder.WriteMemberState(next); err != nil {
		return next, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.memberState = next
	return next, nil
}

func (m *member) health() error {
	switch _, run := m.snapshot(); {
	case m.hung.Load():
		return errHung
	case run == nil || !run.serving.Load():
		return errors.New("not serving: it is starting, catching up, or doing upkeep")
	case run.Leader() == 0:
		return errors.New("its group has no leader")
	case run.ignored():
		return errors.New("its group's leader does not answer it; check the link to that site")
	case len(run.Alarms()) > 0:
		return errors.New("its group refuses writes, since a member has reached its quota or is corrupt")
	}
	return nil
}

func (m *member) snapshot() (disk.MemberState, *run) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.memberState, m.run
}

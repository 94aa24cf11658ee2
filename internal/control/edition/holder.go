// Package edition gets the latest topology to every process, and tells what each one runs.
//
// A process runs only a topology.Edition that the cluster's authority has signed, and only ever moves to a later one.
// So it can take one from anywhere, and nothing that is restored, rolled back or stolen can make it go back:
//
//   - It starts from the later of pki/trust/topology and the file topology in its own folder, and so needs no other
//     process. Each is a record of package versioned.
//   - It keeps a call open at the Desk of each of its site's healers, which answers with any later edition.
//   - Gateways and healers also follow the cluster map, in which `regrow apply` puts each edition first.
//   - A process that reaches none of those healers, and a healer that does not reach the map, asks the others that it knows.
package edition

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

const (
	ownFile  = "topology"
	mostText = 1 << 20 // etcd takes 1.5 MiB in a request
)

// Releases before 0.2.0 read only version 1, and would take a later edition for forged.
var format = versioned.Format{Version: 2, Earlier: versioned.Migrations{1: versioned.Unchanged}}

// ErrOutdated is the state of a process that cannot run the cluster's latest edition.
var ErrOutdated = errors.New("the topology needs a later release of regrow")

// Sign completes an edition that topology.Edition.Next gave.
func Sign(keys pki.Folder, e topology.Edition) (topology.Edition, error) {
	e.Made = time.Now().UnixNano()
	if len(e.Text) > mostText {
		return e, errors.New("the cluster file is over 1 MiB; shorten it with ranges, as in node{001..300}")
	}
	if !utf8.ValidString(e.Text) { // YAML may be UTF-16, which no call could carry to the nodes
		return e, errors.New("the cluster file is not UTF-8; save it as UTF-8")
	}
	err := pki.Sign(keys, &e)
	return e, err
}

// First is an authority's first edition, still to be signed. It keeps the format of one that an earlier authority has left
// in pki/trust, since only `regrow upgrade finish` and `regrow migrate` may shut a release out.
func First(keys pki.Folder, text string) topology.Edition {
	var earlier topology.Edition
	first := earlier.Next(text)
	if data, err := os.ReadFile(pki.EditionFile(keys)); err == nil && format.DecodeFile(data, &earlier) == nil {
		first.Format = earlier.ClusterFormat()
	}
	return first
}

// Save puts an edition in pki/trust.
func Save(keys pki.Folder, e topology.Edition) error { return write(pki.EditionFile(keys), e) }

func write(path string, e topology.Edition) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(path, format.EncodeFile(e), 0o644)
}

// Holder has the latest edition that a process has seen.
type Holder struct {
	keys   pki.Folder
	dir    string
	log    *slog.Logger
	verify func(topology.Edition) error

	taking  sync.Mutex
	current atomic.Pointer[state]
	refused atomic.Int64 // tells the edition that was last complained of

	keeping chan struct{} // taken for a write to dir, and for kept
	kept    topology.Edition
}

type state struct {
	cluster  *topology.Cluster
	replaced chan struct{}
}

// Open reads the editions that this machine has. Keep and Flush write later ones to dir, unless that is empty.
// One copy that is missing, damaged or of another authority is passed over. But a process never starts from
// an earlier edition than it has run, as it would under an older release that cannot read its own.
func Open(keys pki.Folder, dir string, log *slog.Logger) (*Holder, error) {
	verify, err := pki.Verifier(keys)
	if err != nil {
		return nil, err
	}
	h := &Holder{keys: keys, dir: dir, log: log, verify: verify, keeping: make(chan struct{}, 1)}
	h.current.Store(&state{new(topology.Cluster), make(chan struct{})})
	var ran topology.Edition
	var own error
	if dir != "" {
		ran, own = h.read(filepath.Join(dir, ownFile))
	}
	trusted := h.Reread()
	switch now := h.Cluster().Edition; {
	case ran.After(now.EditionID) && verify(ran) == nil:
		return nil, fmt.Errorf("%w; start the release that last ran here", own)
	case errors.Is(trusted, release.ErrIncompatible):
		return nil, trusted
	case now.Version == 0:
		return nil, fmt.Errorf("there is no topology to start from: %w; run `regrow init`, or copy pki/trust from where that was run", trusted)
	case errors.Is(trusted, topology.ErrStamp):
		return nil, trusted
	case now.Version == 1 || now.Same(ran):
		h.kept = now
	default: // an older pki/trust may be copied here one day
		_ = h.Flush(context.Background()) // Keep tries again, and tells of a failure
	}
	for _, err := range []error{own, trusted} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			log.Warn("passing over a copy of the topology", "error", err)
		}
	}
	return h, nil
}

// OpenToRun is Open for a process, which may not start at an old format. Its machine may only have missed the migration, as when a
// new disk comes with the pki/trust of the first install. So it asks other processes before it gives up.
func OpenToRun(ctx context.Context, keys pki.Folder, dir, name string, network topology.Network, seed random.Seed, log *slog.Logger) (*Holder, error) {
	h, err := Open(keys, dir, log)
	if err != nil {
		return nil, err
	}
	had := h.Cluster()
	had.Network = network
	if self := had.Process(name); self != nil && had.CheckFormat() != nil {
		id, err := pki.Load(keys, name)
		if err != nil {
			return nil, err
		}
		h.Refresh(ctx, self, id, seed)
	}
	now := h.Cluster()
	if err = now.CheckFormat(); err == nil {
		return h, nil
	} else if trusted, unread := Read(keys); unread == nil && trusted.CheckFormat() == nil && trusted.OnLedgers() {
		return nil, fmt.Errorf("%w: `regrow migrate` began from an earlier topology than version %d, which this process has run. "+
			"Copy %s over pki/trust/topology where pki/authority is kept, and migrate again",
			release.ErrOldFormat, now.Edition.Version, filepath.Join(dir, ownFile))
	}
	return nil, err
}

// Read gives the topology in pki/trust.
func Read(keys pki.Folder) (*topology.Cluster, error) {
	h, err := Open(keys, "", slog.Default())
	if err != nil {
		return nil, err
	}
	return h.Cluster(), nil
}

// Reread takes the edition in pki/trust, if that is later.
func (h *Holder) Reread() error {
	_, err := h.read(pki.EditionFile(h.keys))
	return err
}

func (h *Holder) read(path string) (e topology.Edition, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return e, err
	}
	h.taking.Lock()
	defer h.taking.Unlock()
	if err = format.DecodeFile(data, &e); err == nil {
		_, err = h.advance(e)
	}
	if err != nil {
		return e, fmt.Errorf("%s: %w", path, err)
	}
	return e, nil
}

// Cluster is the topology. The pointer changes only with the edition, and each inherits the last one's Network, Meter and Dialed.
func (h *Holder) Cluster() *topology.Cluster { return h.current.Load().cluster }

// Take moves to an edition if it is later. It fails for one that is later but cannot be run.
func (h *Holder) Take(e topology.Edition) error {
	h.taking.Lock()
	defer h.taking.Unlock()
	moved, err := h.advance(e)
	if !moved {
		return err
	}
	h.log.Info("running a new topology", "version", e.Version)
	return nil
}

// Consider is Take, but logs a failure once. It returns ErrOutdated if the edition is genuine, and otherwise nil.
func (h *Holder) Consider(e topology.Edition) error {
	err := h.Take(e)
	if err != nil && h.refused.Swap(e.Made) != e.Made {
		h.log.Error("keeping the old topology, since this process cannot run the new one", "version", e.Version, "error", err)
	}
	if err == nil || errors.Is(err, pki.ErrUnsigned) {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrOutdated, err)
}

// advance needs the mutex.
func (h *Holder) advance(e topology.Edition) (moved bool, _ error) {
	last := h.current.Load()
	if !e.After(last.cluster.Edition.EditionID) {
		return false, nil
	} else if err := h.verify(e); err != nil {
		return false, err
	} else if err := release.CheckCluster(e.ClusterFormat()); err != nil && !errors.Is(err, release.ErrOldFormat) {
		return false, err
	}
	next, err := e.Parse()
	if err != nil {
		return false, err
	} else if err := last.cluster.Stamp().Check(next); err != nil {
		return false, err
	} else if err := next.CheckFormat(); err != nil && last.cluster.Edition.Version > 0 && last.cluster.CheckFormat() == nil {
		return false, err // a process may be serving. Otherwise the edition is held, to be migrated or to ask for a later one
	}
	next.Network, next.Meter, next.Dialed = last.cluster.Network, last.cluster.Meter, last.cluster.Dialed
	h.current.Store(&state{next, make(chan struct{})})
	close(last.replaced)
	return true, nil
}

// Supersedes says that the holder's edition should take the place of e, which is earlier or not genuine.
func (h *Holder) Supersedes(e topology.Edition) bool {
	own := h.Cluster().Edition
	return !own.Same(e) && (own.After(e.EditionID) || h.verify(e) != nil)
}

package reclaim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	reprievesFile = "reprieves"
	reprieveBytes = len(stripe.ID{}) + 4 + 4 + 8

	// A restart loses this share of a grace period at most, or this much.
	savesPerGrace  = 32
	longestUnsaved = 10 * time.Minute
)

var reprievesFormat = versioned.Format{Version: 1}

// savedReprieves is the file in a healer's own folder. Losing it only begins the periods again.
type savedReprieves struct {
	Cluster   string
	Led       time.Duration
	Stripes   []byte // for each: its id, volume, fragment length, and since when, all big endian
	WriteOnce stripe.Buckets
	Findings  []protocol.Finding // for each of Stripes, or for none
	Shown     []bool             // likewise
	Silent    []bool             `cbor:",omitempty"` // likewise
}

// OpenReprieves gives those that were saved in a folder. With an error it gives none, which are saved there all the same.
func OpenReprieves(dir, cluster string) (*Reprieves, error) {
	r := &Reprieves{path: filepath.Join(dir, reprievesFile), cluster: cluster}
	data, err := os.ReadFile(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	var s savedReprieves
	if err == nil {
		err = reprievesFormat.DecodeFile(data, &s)
	}
	if err == nil && (len(s.Stripes)%reprieveBytes != 0 || s.Cluster != cluster) {
		err = errors.New("it is malformed, or of another cluster")
	}
	if err != nil {
		return r, fmt.Errorf("%s: %w", r.path, err)
	}
	r.led, r.savedAt, r.writeOnce = s.Led, s.Led, s.WriteOnce
	for i, rest := 0, s.Stripes; len(rest) > 0; i, rest = i+1, rest[reprieveBytes:] {
		var id stripe.ID
		b := rest[copy(id[:], rest):]
		ref := stripe.Ref{ID: id, Volume: volume.ID(binary.BigEndian.Uint32(b))}
		one := reprieve{since: time.Duration(binary.BigEndian.Uint64(b[8:])), length: binary.BigEndian.Uint32(b[4:])}
		if i < min(len(s.Findings), len(s.Shown)) {
			one.finding, one.shown = s.Findings[i], s.Shown[i]
		}
		one.silent = i < len(s.Silent) && s.Silent[i]
		r.set(ref, one)
	}
	return r, nil
}

// save writes the file if that is due. Only one goroutine calls it.
func (r *Reprieves) save(grace time.Duration) error {
	s, due := r.toSave(grace)
	if !due {
		return nil
	}
	err := os.MkdirAll(filepath.Dir(r.path), 0o700)
	if err == nil {
		err = atomicfile.Write(r.path, reprievesFormat.EncodeFile(s), 0o600)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outdated = r.outdated || err != nil
	return err
}

func (r *Reprieves) toSave(grace time.Duration) (s savedReprieves, due bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	aged := len(r.stripes) > 0 && r.led-r.savedAt >= min(grace/savesPerGrace, longestUnsaved)
	if r.path == "" || !aged && !r.outdated {
		return s, false
	}
	r.savedAt, r.outdated = r.led, false
	s = savedReprieves{Cluster: r.cluster, Led: r.led, Stripes: make([]byte, 0, len(r.stripes)*reprieveBytes), WriteOnce: r.writeOnce}
	for ref, one := range r.stripes {
		s.Stripes = binary.BigEndian.AppendUint32(append(s.Stripes, ref.ID[:]...), uint32(ref.Volume))
		s.Stripes = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(s.Stripes, one.length), uint64(one.since))
		s.Findings, s.Shown = append(s.Findings, one.finding), append(s.Shown, one.shown)
		s.Silent = append(s.Silent, one.silent)
	}
	return s, true
}

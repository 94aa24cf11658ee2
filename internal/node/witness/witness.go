// Package witness is a node's memory of the metadata's history: the last token that it was given for each
// etcd group, the newest volume that a gateway has written to, and the epoch at which a restore sealed all
// volumes. Package lineage says what they are for. It also keeps the buckets that were ever write-once, for package reclaim,
// and the last lineage.Roll.
//
// They are kept in the files witness.a and witness.b, in the node's folder, which are overwritten in turn. That
// takes one access and no new room, and a torn write leaves the other. A file holds one section:
// a CRC-32C (4 bytes) of the length (4) and the body that follow it. The body is a version byte
// and CBOR. Loading takes the later sound one. If there is none the node knows nothing, as on a new disk, and other nodes must speak.
package witness

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	headerLen = 8
	pageSize  = 4096
	maxGroups = 4096
	maxName   = 128
	maxFile   = 1 << 20
	maxRoll   = maxFile / 4
)

var format = versioned.Format{Version: 4, Earlier: versioned.Migrations{3: versioned.Positional}}

var (
	files      = [...]string{"witness.a", "witness.b"}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type record struct {
	Saves      uint64                          `cbor:"1,keyasint,omitzero"`
	Tokens     map[lineage.Group]lineage.Token `cbor:"2,keyasint,omitzero"`
	FirstEpoch volume.Epoch                    `cbor:"3,keyasint,omitzero"`
	Newest     lineage.Written                 `cbor:"4,keyasint,omitzero"`
	WriteOnce  stripe.Buckets                  `cbor:"5,keyasint,omitzero"`
	// Key 6 is retired.
	Cluster topology.ClusterID `cbor:"7,keyasint,omitzero"`
	Roll    *lineage.Roll      `cbor:"8,keyasint,omitzero"`
}

// Witness is safe for concurrent use. It tells only what is durable.
type Witness struct {
	fs     vfs.FS
	dir    string
	saved  atomic.Pointer[record]
	failed atomic.Bool // the last write
	turn   chan struct{}
	synced [len(files)]bool // its name is durable
}

// Open loads what a folder holds.
func Open(fs vfs.FS, dir string) *Witness {
	w := &Witness{fs: fs, dir: dir, turn: make(chan struct{}, 1)}
	w.saved.Store(&record{Tokens: map[lineage.Group]lineage.Token{}})
	for _, name := range files {
		var r record
		if format.Decode(firstSection(w.read(name)), &r) == nil && r.Saves > w.saved.Load().Saves {
			w.saved.Store(&r)
		}
	}
	return w
}

// read gives nil for a file that is missing or unreadable.
func (w *Witness) read(name string) []byte {
	file, err := w.fs.Open(w.fs.PathJoin(w.dir, name))
	if err != nil {
		return nil
	}
	defer file.Close()
	b, _ := io.ReadAll(io.LimitReader(file, maxFile))
	return b
}

// firstSection gives nil for one that is torn. 0.1.1 wrote a second.
func firstSection(b []byte) []byte {
	if len(b) < headerLen {
		return nil
	}
	end := headerLen + int(binary.BigEndian.Uint32(b[4:]))
	if end > len(b) || crc32.Checksum(b[4:end], castagnoli) != binary.BigEndian.Uint32(b) {
		return nil
	}
	return b[headerLen:end]
}

func appendSection(b, body []byte) []byte {
	checked := append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
	return append(binary.BigEndian.AppendUint32(b, crc32.Checksum(checked, castagnoli)), checked...)
}

// Tokens are the last of each group. The result is shared.
func (w *Witness) Tokens() map[lineage.Group]lineage.Token { return w.saved.Load().Tokens }

// Cluster is the one that gave the last token.
func (w *Witness) Cluster() topology.ClusterID { return w.saved.Load().Cluster }

// FirstEpoch is the earliest epoch that the node still accepts, in any volume.
func (w *Witness) FirstEpoch() volume.Epoch { return w.saved.Load().FirstEpoch }

// Replace keeps a later token in the place of old. It does nothing if the node has some other than old.
func (w *Witness) Replace(ctx context.Context, of topology.ClusterID, g lineage.Group, old, later lineage.Token) error {
	return w.change(ctx, func(r *record) bool {
		kept, known := r.Tokens[g]
		if kept != old || !later.After(old) || !known && (len(r.Tokens) >= maxGroups || len(g) > maxName) {
			return false
		}
		if of != 0 || later.Era != old.Era { // while the map is lost, the catalog's tokens come with no id
			r.Cluster = of
		}
		r.Tokens[g] = later
		return true
	})
}

// Newest is the last write that was noted, in their own order.
func (w *Witness) Newest() lineage.Written { return w.saved.Load().Newest }

// Note comes before a gateway's write to a volume. The slots would not do as evidence: any node can install one.
func (w *Witness) Note(ctx context.Context, write lineage.Written) error {
	return w.change(ctx, func(r *record) bool {
		later := write.After(r.Newest)
		r.Newest = write
		return later
	})
}

// WriteOnce are the buckets that were ever added. The result is shared.
func (w *Witness) WriteOnce() stripe.Buckets { return w.saved.Load().WriteOnce }

// AddWriteOnce cannot be undone.
func (w *Witness) AddWriteOnce(ctx context.Context, buckets stripe.Buckets) error {
	return w.change(ctx, func(r *record) bool {
		before := len(r.WriteOnce)
		r.WriteOnce = r.WriteOnce.With(buckets...)
		return len(r.WriteOnce) > before
	})
}

// Roll is the last that was kept, or nil. The result is shared.
func (w *Witness) Roll() *lineage.Roll { return w.saved.Load().Roll }

// KeepRoll replaces it, even by an earlier one, so that no forged roll can stay.
func (w *Witness) KeepRoll(ctx context.Context, roll *lineage.Roll) error {
	if len(format.Encode(roll)) > maxRoll {
		return errors.New("the roll is too long")
	}
	return w.change(ctx, func(r *record) bool {
		differs := r.Roll == nil || !r.Roll.Agrees(roll)
		r.Roll = roll
		return differs
	})
}

// SealAll raises FirstEpoch.
func (w *Witness) SealAll(ctx context.Context, e volume.Epoch) error {
	return w.change(ctx, func(r *record) bool {
		r.FirstEpoch = max(r.FirstEpoch, e)
		return true
	})
}

// Retry writes what is known once more if the last write failed. So it gives an error for as long as the cause lasts.
func (w *Witness) Retry(ctx context.Context) error {
	if !w.failed.Load() {
		return nil
	}
	return w.change(ctx, func(*record) bool { return true })
}

func (w *Witness) change(ctx context.Context, edit func(*record) bool) error {
	select {
	case w.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-w.turn }()
	next := *w.saved.Load()
	next.Saves, next.Tokens = next.Saves+1, maps.Clone(next.Tokens)
	if !edit(&next) {
		return nil
	}
	page := appendSection(nil, format.Encode(next))
	page = append(page, make([]byte, pageSize-len(page)%pageSize)...)
	err := w.write(int(next.Saves%uint64(len(files))), page)
	w.failed.Store(err != nil)
	if err != nil {
		return err
	}
	w.saved.Store(&next)
	return nil
}

func (w *Witness) write(which int, page []byte) error {
	file, err := w.fs.OpenReadWrite(w.fs.PathJoin(w.dir, files[which]), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(page, 0)
	if err = errors.Join(err, file.SyncData(), file.Close()); err != nil || w.synced[which] {
		return err
	}
	dir, err := w.fs.OpenDir(w.dir)
	if err == nil {
		err = errors.Join(dir.Sync(), dir.Close())
	}
	w.synced[which] = err == nil
	return err
}

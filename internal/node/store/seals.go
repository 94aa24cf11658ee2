package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// The seal table is rows of volume (4 bytes), epoch (8) and their CRC-32C (4), padded with zeros to
// whole pages. It is overwritten in place, which needs neither room nor a journal commit, and one
// copy after the other. A row keeps its place and never straddles a sector, so a torn write leaves
// it old or new. Loading takes each volume's highest sound row.
const (
	sealRow     = 16
	maxSealFile = 64 << 20
)

var sealFiles = [...]string{"seals.a", "seals.b"}

type seal struct {
	volume       volume.ID
	epoch, saved volume.Epoch
}

// seals is changed only by the holder of the turn.
type seals struct {
	folder folder

	mu   sync.Mutex
	rows []seal
	row  map[volume.ID]int
}

func loadSeals(f folder) (*seals, error) {
	s := &seals{folder: f, row: map[volume.ID]int{}}
	for _, name := range sealFiles {
		err := f.read(name, func(file vfs.File) error {
			table, err := io.ReadAll(io.LimitReader(file, maxSealFile))
			s.decode(table)
			return err
		})
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
	}
	return s, nil
}

func (s *seals) decode(table []byte) {
	for row := range slices.Chunk(table, sealRow) {
		if len(row) == sealRow && crc32.Checksum(row[:12], castagnoli) == binary.BigEndian.Uint32(row[12:]) {
			s.raise(volume.ID(binary.BigEndian.Uint32(row)), volume.Epoch(binary.BigEndian.Uint64(row[4:])))
		}
	}
}

func (s *seals) encode() []byte {
	table := make([]byte, (len(s.rows)*sealRow/pageSize+1)*pageSize)
	for i, seal := range s.rows {
		row := table[i*sealRow:]
		binary.BigEndian.PutUint32(row, uint32(seal.volume))
		binary.BigEndian.PutUint64(row[4:], uint64(seal.epoch))
		binary.BigEndian.PutUint32(row[12:], crc32.Checksum(row[:12], castagnoli))
	}
	return table
}

func (s *seals) get(v volume.ID) seal {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, ok := s.row[v]; ok {
		return s.rows[i]
	}
	return seal{volume: v}
}

func (s *seals) raise(v volume.ID, e volume.Epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i, ok := s.row[v]
	if !ok {
		i = len(s.rows)
		s.row[v], s.rows = i, append(s.rows, seal{volume: v})
	}
	s.rows[i].epoch = max(s.rows[i].epoch, e)
}

// save writes the whole table, so that it also makes up for an earlier save that failed.
func (s *seals) save() error {
	table := s.encode()
	for _, name := range sealFiles {
		if err := s.overwrite(name, table); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.rows {
		s.rows[i].saved = s.rows[i].epoch
	}
	return nil
}

func (s *seals) overwrite(name string, table []byte) error {
	file, err := s.folder.fs.OpenReadWrite(s.folder.path(name), anyWrite)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.Size() == 0 {
		// It is new. Nothing is written to it until its name is durable.
		if err := errors.Join(err, s.folder.sync()); err != nil {
			return err
		}
	}
	if _, err := file.WriteAt(table, 0); err != nil {
		return err
	}
	return file.SyncData()
}

// Sealed is the epoch at which a volume was last sealed, or zero.
func (s *Store) Sealed(v volume.ID) volume.Epoch { return s.seals.get(v).epoch }

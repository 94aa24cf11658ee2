// Package store is one node's disk. This commit fixes the API only.
package store

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/stripe"
	"github.com/regrow-archive/regrow/internal/volume"
)

var (
	ErrSealed   = errors.New("the volume was sealed at a later epoch")
	ErrFull     = errors.New("the disk is full")
	ErrNotFound = errors.New("no such fragment")
	ErrCorrupt  = errors.New("the fragment is corrupt")
)

type Options struct {
	Cluster, Node string
	Capacity      int64
	FS            vfs.FS
	Log           *slog.Logger
}

type Fragment struct {
	Slot     volume.Slot
	Stripe   stripe.ID
	PartSize int
	Manifest []byte
	Data     []byte
}

type Span struct{ Offset, Length int }

type SlotUsage struct {
	Slot             volume.Slot
	Fragments, Bytes int64
}

type Usage struct {
	Used, Capacity int64
	Full           bool
	Room           int64
	Failed         error
}

type Store struct{}

var no = errors.ErrUnsupported

func Open(dir string, o Options) (*Store, error)                   { return nil, no }
func (s *Store) Write(epoch volume.Epoch, frags ...Fragment) error { return no }
func (s *Store) Install(frags ...Fragment) error                   { return no }
func (s *Store) Seal(v volume.ID, e volume.Epoch) error            { return no }
func (s *Store) Manifest(volume.Slot, stripe.ID) ([]byte, error)   { return nil, no }
func (s *Store) Delete(slot volume.Slot, ids ...stripe.ID) error   { return no }
func (s *Store) DropSlot(slot volume.Slot, e volume.Epoch) error   { return no }
func (s *Store) Slots() []SlotUsage                                { return nil }
func (s *Store) Usage() Usage                                      { return Usage{} }
func (s *Store) Damaged() []volume.ID                              { return nil }
func (s *Store) Close() error                                      { return no }
func (s *Store) List(slot volume.Slot, after stripe.ID, limit int) ([]stripe.Entry, error) {
	return nil, no
}
func (s *Store) Read(dst []byte, slot volume.Slot, id stripe.ID, length int, spans []Span) error {
	return no
}

package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	backupName  = "regrow-20060102T150405Z.backup"
	bytesAtOnce = 4 << 20 // in an answer to a restore
)

// ownFile matches a scheduled backup, or with the dot in front one that was being written when its gateway died.
var ownFile = regexp.MustCompile(`^(regrow-\d{8}T\d{6}Z\.backup|\.regrow-\d{8}T\d{6}Z\.backup\.\d+)$`)

// dateOf is zero for a name that is not a finished backup's.
func dateOf(name string) time.Time {
	if !ownFile.MatchString(name) {
		return time.Time{}
	}
	date, _ := time.Parse(backupName, name)
	return date
}

// folder is where this gateway keeps its backups.
func (s Schedule) folder() string {
	if dir := s.Cluster().File.Backups.Dir; dir != "" {
		return filepath.Join(dir, s.Self.Name)
	}
	return filepath.Join(s.Dir, "backups")
}

// prune leaves the last backup of each of so many periods, so that a few changes of settings do not push out the earlier days'.
// It deletes unfinished ones too. newest stays whatever the clock once said.
func prune(dir string, b topology.Backups, newest string) error {
	entries, err := os.ReadDir(dir)
	periodOf := func(name string) time.Time { return dateOf(name).Truncate(b.Every) }
	kept := make(map[time.Time]bool)
	if newest != "" {
		kept[periodOf(newest)] = true
	}
	for _, e := range slices.Backward(entries) {
		switch name := e.Name(); {
		case name == newest || !ownFile.MatchString(name):
		case !dateOf(name).IsZero() && !kept[periodOf(name)] && len(kept) < b.Keep:
			kept[periodOf(name)] = true
		default:
			err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
		}
	}
	return err
}

// Serve lets a restore fetch this gateway's backups.
func (s Schedule) Serve(server *wire.Server) {
	protocol.ListBackups.Handle(server, s.list)
	protocol.ReadBackup.Handle(server, s.read)
}

func (s Schedule) list(context.Context, *wire.Empty) (*[]string, error) {
	entries, err := os.ReadDir(s.folder())
	var names []string
	for _, e := range entries {
		if !dateOf(e.Name()).IsZero() {
			names = append(names, e.Name())
		}
	}
	return &names, err
}

func (s Schedule) read(_ context.Context, q *protocol.ReadBackupRequest) (*[]byte, error) {
	if dateOf(q.Name).IsZero() {
		return nil, fmt.Errorf("%q is not the name of a backup", q.Name)
	}
	file, err := os.Open(filepath.Join(s.folder(), q.Name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	piece, err := io.ReadAll(io.NewSectionReader(file, q.Offset, bytesAtOnce))
	return &piece, err
}

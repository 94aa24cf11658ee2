package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/migrate"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/release"
)

// migrationFile is there from before a lab's topology gets its ledgers until they serve.
func (l *Lab) migrationFile() string { return filepath.Join(l.Dir, "migration") }

// AddLedgers gives a cluster whose catalog is in etcd the ledgers of a new lab. Its groups keep their members, which have the rows.
func (o Options) AddLedgers(c *topology.Cluster) error {
	ports := portsAfter(c)
	c.Ledgers = o.ledgers(len(c.Sites), ports)
	return ports.err
}

// beginMigration stops a lab of an earlier release or format, and raises the format. If the catalog is in etcd, it first adds the ledgers.
func (s *session) beginMigration(ctx context.Context, o Options) error {
	if s.cluster.OnLedgers() && s.cluster.CheckFormat() == nil {
		return nil
	}
	fmt.Fprintf(o.Progress, "Migrating the lab to format %d\n", release.Supported.Newest)
	if err := s.stopAll(downGrace); err != nil {
		return err
	}
	if !s.cluster.OnLedgers() {
		if err := o.AddLedgers(s.cluster); err != nil {
			return err
		} else if err := atomicfile.Write(s.migrationFile(), nil, 0o600); err != nil {
			return err
		} else if err := WriteCluster(s.ClusterFile(), s.cluster); err != nil {
			return err
		}
	}
	if err := migrate.RaiseFormat(ctx, s.PKI()); err != nil {
		return err
	}
	return s.refresh()
}

// finishMigration does what is left of one. The processes have been started.
func (l *Lab) finishMigration(ctx context.Context, info Info, o Options) error {
	if _, err := os.Stat(l.migrationFile()); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	client, err := admin.OpenOffline(l.PKI())
	if err != nil {
		return err
	}
	defer client.Close()
	if !client.Cluster().OnLedgers() { // it was broken off before that
		return os.Remove(l.migrationFile())
	}
	fmt.Fprintln(o.Progress, "Moving the catalog from etcd to the ledgers")
	// A member checks all of its database before it listens. One that takes too long is left for the migration to name.
	if _, err := l.awaitReady(ctx, info.Processes, upTimeout, func(p Process) bool { return p.Role != topology.Meta || listening(p.Addr) }); err != nil {
		return err
	}
	quiet := func(string, int, int) {}
	r, err := migrate.Run(ctx, client, migrate.Options{Dir: filepath.Join(l.Dir, "migrating"), Progress: quiet})
	if err == nil {
		err = client.WithMetadata(ctx, func(c recovery.Cluster) error { return c.AwaitLedgers(ctx, r.Bytes, quiet) })
	}
	if err != nil {
		return fmt.Errorf("%w; the lab is running, and `regrow migrate --dir %s` tries again", err, l.Dir)
	} else if !r.Done {
		fmt.Fprintf(o.Progress, "Moved %s objects in %.1f s\n", units.Count(r.Objects), r.Seconds)
	}
	return os.Remove(l.migrationFile())
}

package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	// The gateways get so long to follow the new map, and to hear from each other.
	surveyPatience = 20 * time.Second
	// The ledgers get so long, and a second more for each leastLoadRate bytes in the archive.
	ledgersPatience = time.Minute
	leastLoadRate   = 10 << 20
	consentLimit    = 3 * time.Second
	askEvery        = 250 * time.Millisecond
)

// awaitCatalog follows the map's restore. The ledgers load the checkpoint and replay the log by themselves, as after any
// start. So all that is left is to consent to that, and to wait for them or say why they cannot.
func (c Cluster) awaitCatalog(ctx context.Context, o Options, report *Report) error {
	o.Progress("finding the end of the log", 0, 0)
	survey, err := c.Survey(ctx)
	if err != nil && !wire.Refused(err) && !errors.Is(err, archive.ErrGap) && !errors.Is(err, errNoKey) && ctx.Err() == nil {
		report.Warnings = append(report.Warnings, "no gateway answers, so the ledgers will load the catalog once one does")
		return nil
	} else if err != nil {
		return fmt.Errorf("the ledgers cannot start: %w", err)
	}
	if unproven := survey.Unproven(); unproven != nil {
		report.DoubtfulNodes = unproven.Names()
	}
	loss := survey.Loss(ctx)
	if report.LogEntries = survey.End().Index; loss == nil && !survey.Begun() {
		return errors.New("the nodes hold no log of the catalog where the cluster map says. If the catalog was in etcd until now, run `regrow migrate`. " +
			"If not, the map may be forged: add --group map")
	} else if o.DryRun {
		if loss != nil && c.LedgersStuck(ctx) == nil {
			report.Doubts = append(report.Doubts, loss.Error())
		}
		return nil
	}
	// Whatever the archive lacks, they may have on their own disks.
	switch err := c.AwaitLedgers(ctx, survey.Bytes(), o.Progress); {
	case err == nil:
	case ctx.Err() != nil || loss == nil && c.LedgersStuck(ctx) != nil:
		return err
	case !o.AcceptLoss:
		return fmt.Errorf("the ledgers cannot start: %w; %s", cmp.Or(loss, archive.ErrGap), archive.Remedy)
	default:
		if err := c.giveUpLostLog(ctx, o, report); err != nil {
			return err
		} else if err := c.AwaitLedgers(ctx, survey.Bytes(), o.Progress); err != nil {
			return err
		}
	}
	_ = c.MirrorSettings(access.Unarchived(ctx)) // which puts them back. Or else a gateway does
	return nil
}

// MirrorSettings is clustermap.MirrorSettings.
func (c Cluster) MirrorSettings(ctx context.Context) error {
	m, err := clustermap.Load(ctx, c.Map)
	if err != nil {
		return err
	}
	return clustermap.MirrorSettings(ctx, c.Map, m, c.Catalog)
}

var errNoKey = errors.New("the archive cannot be opened")

// Survey finds what is left of the ledgers' log.
func (c Cluster) Survey(ctx context.Context) (*archive.Survey, error) {
	a, err := c.Archive()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoKey, err)
	}
	for began := time.Now(); ; {
		survey, err := a.Remains(ctx)
		settled := err == nil && (survey.Gone() || !errors.Is(survey.Doubt, archive.ErrGap)) // or else a read may only have failed
		patience := surveyPatience
		if wire.Refused(err) { // so a gateway runs, and may yet hear from the map or the nodes
			patience = startPatience
		}
		if settled || time.Since(began) > patience || pace.Sleep(ctx, 4*askEvery) != nil {
			return survey, err
		}
	}
}

// AwaitLedgers returns once they answer, which is after they have loaded an archive of so many bytes. Meanwhile it lets
// those that are empty do without doubtful holders of the log. Each still needs two clean witnesses in every volume.
func (c Cluster) AwaitLedgers(ctx context.Context, bytes uint64, progress Progress) error {
	progress("waiting for the ledgers to load the catalog", 0, 0)
	for began, limit := time.Now(), ledgersPatience+time.Duration(bytes/leastLoadRate)*time.Second; ; {
		c.Consent(ctx)
		err := c.Catalog.Format(access.Unarchived(ctx)) // which changes nothing, unless a thief has deleted a stamp
		if err == nil {
			return nil
		} else if time.Since(began) > limit || pace.Sleep(ctx, askEvery) != nil {
			return fmt.Errorf("the ledgers do not answer yet (%w). Start those that are down, and the members of group %s; their logs say what they wait for",
				err, c.File.LogGroup().Name)
		}
	}
}

// Consent lets each ledger that is waiting to start do without doubtful holders of the log, in its next try.
func (c Cluster) Consent(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, consentLimit)
	defer cancel()
	var calls sync.WaitGroup
	for _, p := range c.File.Ledgers.Members {
		calls.Go(func() { _, _ = protocol.Consent.Call(ctx, c.Via(p.Site), wire.Control, p, new(wire.Empty)) })
	}
	calls.Wait()
}

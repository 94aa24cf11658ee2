package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/logbook"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	logLimit = 2 * time.Second
	// enoughSites is how many must have logged a command for it to outlive the loss of one.
	enoughSites = 2
	searchLimit = 2 * time.Minute
)

// LogCommand sends an entry to every gateway's logbook. It needs no metadata, so it works in a recovery too.
// It waits until enough sites have it, and fails only if none has.
func (c *Client) LogCommand(ctx context.Context, e logbook.Entry) error {
	for _, text := range []*string{&e.Who, &e.Op, &e.Result} {
		*text = strings.ToValidUTF8(*text, "\uFFFD") // or gateways would refuse the call
	}
	sites := c.Cluster().LiveSites()
	answers := make(chan error, len(sites))
	for _, site := range sites {
		go func() {
			_, err := failover.Hedged(ctx, site.Gateways, 0, func(ctx context.Context, g *topology.Process) (*wire.Empty, error) {
				ctx, cancel := context.WithTimeout(ctx, logLimit)
				defer cancel()
				return protocol.LogCommand.Call(ctx, c.clients[site.ID], wire.Control, g, &e)
			})
			answers <- err
		}()
	}
	return awaitSome(answers, enoughSites)
}

// awaitSome takes results until so many are nil, or all have come. It gives an error only if all are.
func awaitSome(results chan error, enough int) (err error) {
	good := 0
	for i := 0; i < cap(results) && good < enough; i++ {
		if err = <-results; err == nil {
			good++
		}
	}
	if good > 0 {
		return nil
	}
	return err
}

// Logged is what a search of the logbooks found. The JSON names are a public interface.
type Logged struct {
	logbook.Found
	Silent []string `json:"silent_gateways"`
}

// SearchLogs asks every gateway. A command comes once, with the time of its start and its result.
func (c *Client) SearchLogs(ctx context.Context, q logbook.Query) (*Logged, error) {
	_, _ = c.askAround(ctx) // or a gateway that was added would not even count as silent
	ctx, cancel := context.WithTimeout(ctx, searchLimit)
	defer cancel()
	asked, commands := q, slices.Contains(q.Kinds, logbook.Commands)
	if commands {
		asked.Limit *= 2
	}
	all := &Logged{Silent: []string{}}
	var failures []error
	var mu sync.Mutex
	var wg sync.WaitGroup
	gateways := c.gateways()
	for _, g := range gateways {
		wg.Go(func() {
			found, err := protocol.SearchLog.Call(ctx, c.clients[g.Site], wire.Bulk, g, &asked)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				all.Silent, failures = append(all.Silent, g.Name), append(failures, err)
			} else {
				all.Add(*found)
			}
		})
	}
	wg.Wait()
	if len(failures) == len(gateways) {
		return nil, fmt.Errorf("no gateway answers (%w); read the files in `logbook` in their folders", failures[0])
	}
	if commands {
		all.Entries = mergeCommands(all.Entries)
	} else { // each command is in several sites
		all.Gaps = append(all.Gaps, c.removedLogs(q.Since)...)
	}
	all.Trim(q.Limit)
	slices.Sort(all.Silent)
	return all, nil
}

// removedLogs gives a gap for each gateway that has left with its log. That was no later than the topology's last change.
// Only its certificate says what a removed process was, so one without is taken for a gateway.
func (c *Client) removedLogs(since string) (gaps []logbook.Entry) {
	e := c.Cluster().Edition
	until := time.Unix(0, e.Made).UTC().Format(logbook.TimeLayout)
	for _, name := range e.RemovedNames() {
		if role, known := pki.RoleOf(c.keys, name); since <= until && (role == topology.Gateway || !known) {
			gaps = append(gaps, logbook.Entry{Time: until, Gateway: name, Op: logbook.Gap, Result: "it has been removed, so any log in its folder is not searched"})
		}
	}
	return gaps
}

// Started is the result of a command that has not ended, or whose end was not logged.
const Started = "started"

func mergeCommands(entries []logbook.Entry) []logbook.Entry {
	merged, at := entries[:0], make(map[string]int)
	for _, e := range entries {
		i, known := at[e.ID]
		if !known {
			at[e.ID], merged = len(merged), append(merged, e)
			continue
		}
		if e.Result != Started {
			merged[i].Result, merged[i].Millis = e.Result, e.Millis
		}
		merged[i].Time = min(merged[i].Time, e.Time)
	}
	return merged
}

// Package notify posts the catalog's events to the webhooks that the cluster file names.
//
// An event leaves its outbox only once its receiver has taken it, or a gap has taken its place. So a gateway that dies, or two that
// both own an outbox, can only repeat events. No write waits for any of this.
package notify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/jobs"
)

const (
	postsAtOnce   = 64
	postLimit     = 10 * time.Second
	longestAnswer = 64 << 10 // that is read, so that its connection can be used again

	// An outbox holds at most mostEvents, and all together take at most a tenth of the catalog.
	mostEvents   = 1_000_000
	eventBytes   = 1 << 10
	catalogShare = 10

	trimEvery, trimRestRatio = 10 * time.Second, 20
)

// Rate looks for new events often, since an empty outbox costs one read inside the site.
var Rate = jobs.Rate{BetweenPasses: 100 * time.Millisecond, Most: time.Second}

// Notifier is one gateway's part of the job.
type Notifier struct {
	cluster func() *topology.Cluster
	catalog *catalog.Catalog
	client  *http.Client

	// Only the job's worker uses these. They are not the job's own cursors, since they must move on after a failure too.
	// Otherwise events that a receiver always refuses would hold up all the others.
	places  map[catalog.Outbox]string
	tried   map[catalog.Outbox]string // the place after the newest event that was posted, while any has failed
	trimDue map[catalog.Outbox]time.Time
}

// New takes the function that connects to a webhook's host and port.
func New(cluster func() *topology.Cluster, c *catalog.Catalog, dial func(ctx context.Context, addr string) (net.Conn, error)) *Notifier {
	transport := &http.Transport{
		DialContext:         func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) },
		MaxIdleConnsPerHost: postsAtOnce, IdleConnTimeout: time.Minute, TLSHandshakeTimeout: postLimit,
	}
	// A redirect would let a receiver choose where a gateway connects.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Notifier{
		cluster: cluster, catalog: c, client: &http.Client{Transport: transport, CheckRedirect: stay, Timeout: postLimit},
		places: make(map[catalog.Outbox]string), tried: make(map[catalog.Outbox]string), trimDue: make(map[catalog.Outbox]time.Time),
	}
}

// Close ends the idle connections.
func (n *Notifier) Close() { n.client.CloseIdleConnections() }

// Shards deals the webhooks out to the gateways, so that one which hangs holds up no other while there are gateways enough.
func (n *Notifier) Shards() (shards []jobs.Shard) {
	c := n.cluster()
	for i, hook := range c.Webhooks {
		step := func(ctx context.Context, _ []byte) (jobs.Progress, error) { return n.step(ctx, hook) }
		shards = append(shards, jobs.Shard{Name: hook.Name, Candidates: jobs.Rotate(jobs.Gateways(c.LiveSites()...), i), Step: step})
	}
	return shards
}

// step delivers a page of each group's outbox.
func (n *Notifier) step(ctx context.Context, hook topology.Webhook) (p jobs.Progress, failure error) {
	p.Finished = true
	for g := range stripe.Group(len(n.cluster().Groups) - 1) {
		o := catalog.Outbox{Group: g, Target: hook.Name}
		delivered, err := n.deliver(ctx, o, hook.URL)
		if n.places[o] != "" || err != nil {
			err = cmp.Or(n.trimNowAndThen(ctx, o), err)
		}
		p.Done, p.Finished, failure = p.Done+delivered, p.Finished && n.places[o] == "", cmp.Or(failure, err)
	}
	return p, failure
}

// deliver posts the events that were never tried before it goes on round those that have failed.
func (n *Notifier) deliver(ctx context.Context, o catalog.Outbox, to string) (fresh int64, failure error) {
	if place := n.tried[o]; place != "" {
		fresh, _, failure = n.deliverPage(ctx, o, to, place)
	}
	from := n.places[o]
	others, next, err := n.deliverPage(ctx, o, to, from)
	if n.places[o] = next; from == "" && next == "" && err == nil {
		delete(n.tried, o)
	}
	return fresh + others, cmp.Or(failure, err)
}

// deliverPage gives up the rest of a page once a whole round of posts has failed, and gives the place to go on from. An event that
// is rejected at its first try does not count: its receiver is up, and may take the next.
func (n *Notifier) deliverPage(ctx context.Context, o catalog.Outbox, to, from string) (_ int64, next string, _ error) {
	notices, next, err := n.catalog.Notices(ctx, o, from)
	if err != nil {
		return 0, from, err
	}
	tried := n.tried[o]
	reached := tried
	var mu sync.Mutex
	var taken []catalog.Notice
	failed := 0
	givenUp := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return failed >= postsAtOnce
	}
	var posts errgroup.Group
	posts.SetLimit(postsAtOnce)
	for i, notice := range notices {
		posts.Go(func() error {
			err := n.post(ctx, to, message(notice, n.cluster().Region))
			mu.Lock()
			defer mu.Unlock()
			if answer, _ := errors.AsType[refusal](err); err == nil {
				taken = append(taken, notice)
			} else if !answer.rejects() || notice.Place() <= tried {
				failed++
			}
			return err
		})
		reached = max(reached, notice.Place())
		if givenUp() && i+1 < len(notices) {
			next = notice.Place()
			break
		}
	}
	refused := posts.Wait()
	if refused != nil || tried != "" {
		n.tried[o] = reached
	}
	return int64(len(taken)), next, cmp.Or(n.catalog.Delivered(ctx, o, taken), refused)
}

// refusal is the status of a receiver's answer.
type refusal int

func (r refusal) Error() string {
	return fmt.Sprintf("the webhook answers %d %s", int(r), http.StatusText(int(r)))
}

// rejects says that the receiver blames the post, and does not ask for a rest.
func (r refusal) rejects() bool {
	return r/100 == 4 && r != http.StatusRequestTimeout && r != http.StatusTooManyRequests
}

func (n *Notifier) post(ctx context.Context, to string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to, bytes.NewReader(body))
	var answer *http.Response
	if err == nil {
		request.Header.Set("Content-Type", "application/json")
		answer, err = n.client.Do(request)
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok { // which may hold a secret
		err = withURL.Err
	}
	if err != nil {
		return fmt.Errorf("the webhook cannot be reached: %w", err)
	}
	defer answer.Body.Close()
	_, _ = io.CopyN(io.Discard, answer.Body, longestAnswer) // the status has said it all
	if answer.StatusCode/100 != 2 {
		return refusal(answer.StatusCode)
	}
	return nil
}

func (n *Notifier) trimNowAndThen(ctx context.Context, o catalog.Outbox) error {
	began := time.Now()
	if began.Before(n.trimDue[o]) {
		return nil
	}
	err := n.catalog.TrimOutbox(ctx, o, Room(n.cluster()))
	n.trimDue[o] = time.Now().Add(max(trimEvery, trimRestRatio*time.Since(began)))
	return err
}

// Trim bounds every outbox, also while the job is paused, and if its webhook has left the cluster file.
func (n *Notifier) Trim(ctx context.Context) error {
	all, _, err := n.catalog.Outboxes(ctx)
	for _, o := range all {
		err = cmp.Or(err, n.catalog.TrimOutbox(ctx, o, Room(n.cluster())))
	}
	return err
}

// Room is how many events an outbox keeps.
func Room(c *topology.Cluster) int64 {
	groups := int64(len(c.Groups) - 1)
	if c.Ledgers.Capacity == 0 {
		return mostEvents / groups
	}
	return min(mostEvents, c.Ledgers.Capacity/catalogShare/eventBytes/int64(max(len(c.Webhooks), 1))) / groups
}

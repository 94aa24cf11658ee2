package meta

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

// Members put questions to each other as POST /v1/FORMATS/VERB on the peer port, with CBOR both ways.
const (
	verbPrefix    = "/v1/"
	maxMessage    = 4 << 10
	askTimeout    = 1500 * time.Millisecond // enough for a new connection between sites
	changeTimeout = 10 * time.Second
	dialTimeout   = 3 * time.Second
)

// caller puts questions to a member's peers.
type caller struct {
	file   func() *topology.Cluster
	peers  func() []*topology.Process
	client *http.Client
}

func newCaller(file func() *topology.Cluster, from topology.SiteID, peers func() []*topology.Process, creds *etcdport.Credentials) *caller {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		name, _, _ := net.SplitHostPort(addr)
		c := file()
		peer := c.Process(name)
		if peer == nil {
			return nil, fmt.Errorf("the cluster file has no member %q", name)
		}
		conn, err := route.Dial(ctx, c, from, &topology.Process{Site: peer.Site, Addr: peer.PeerAddr})
		if err != nil {
			return nil, err
		}
		secure := tls.Client(conn, creds.Client(name))
		if err := secure.HandshakeContext(ctx); err != nil {
			conn.Close()
			return nil, err
		}
		return secure, nil
	}
	return &caller{file, peers, &http.Client{Transport: &http.Transport{DialTLSContext: dial, DisableCompression: true}}}
}

// refusal is the error of a member that runs, and answers.
type refusal string

func (r refusal) Error() string { return string(r) }

func call[A any](ctx context.Context, c *caller, peer, verb string, timeout time.Duration, question any) (A, error) {
	var answer A
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := cbor.Marshal(question)
	if err != nil {
		return answer, err
	}
	formats := c.file().Edition.Formats()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+peer+verbPrefix+formats.String()+"/"+verb, bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	req.Header["User-Agent"] = nil
	resp, err := c.client.Do(req)
	if err != nil {
		return answer, err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(resp.Body, maxMessage)); err != nil {
		return answer, err
	}
	switch resp.StatusCode {
	case http.StatusOK:
		err = cbor.Unmarshal(body, &answer)
	case http.StatusNotFound, http.StatusUpgradeRequired: // a release before 0.2.0 knows no path with formats, and states none
		err = &incompatible{peer, formats, release.ParseFormats(resp.Header.Get(release.Header))}
	default:
		err = refusal(bytes.TrimSpace(body))
	}
	return answer, err
}

// callAll asks every peer at once, and returns the answers of those that gave one.
func callAll[A any](ctx context.Context, c *caller, verb string, timeout time.Duration, question any) []A {
	answers, _ := callEach[A](ctx, c, verb, timeout, question)
	return answers
}

// callEach is callAll, with the errors of the others.
func callEach[A any](ctx context.Context, c *caller, verb string, timeout time.Duration, question any) (_ []A, failures []error) {
	var (
		wg      sync.WaitGroup
		mu      sync.Mutex
		answers []A
	)
	for _, p := range c.peers() {
		wg.Go(func() {
			answer, err := call[A](ctx, c, p.Name, verb, timeout, question)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, err)
			} else {
				answers = append(answers, answer)
			}
		})
	}
	wg.Wait()
	return answers, failures
}

// answer makes the handler for one verb. The asker has been authenticated.
func answer[Q, A any](do func(ctx context.Context, asker string, question Q) (A, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var question Q
		var reply A
		body, err := io.ReadAll(io.LimitReader(r.Body, maxMessage))
		if err == nil {
			err = cbor.Unmarshal(body, &question)
		}
		if err == nil {
			reply, err = do(r.Context(), askerOf(r), question)
		}
		if err == nil {
			body, err = cbor.Marshal(reply)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header()["Date"], w.Header()["Content-Type"] = nil, nil // these bytes are billed
		w.Write(body)
	}
}

// among gives a caller for some of the peers.
func (c *caller) among(wanted func(*topology.Process) bool) *caller {
	some := func() []*topology.Process {
		return slices.DeleteFunc(c.peers(), func(p *topology.Process) bool { return !wanted(p) })
	}
	return &caller{c.file, some, c.client}
}

// poll puts a question to every peer and to the member's own handler, and returns as soon as the answers are enough.
// The other calls run on until their timeout, since to break one off would close its connection.
func poll[Q, A any](ctx context.Context, c *caller, verb string, timeout time.Duration, question Q,
	own func(context.Context, string, Q) (A, error), enough func([]A) bool,
) (answers []A) {
	peers := c.peers()
	replies := make(chan []A, 1+len(peers))
	reply := func(answer A, err error) {
		if err != nil {
			replies <- nil
		} else {
			replies <- []A{answer}
		}
	}
	go func() { reply(own(ctx, "", question)) }()
	for _, p := range peers {
		go func() { reply(call[A](ctx, c, p.Name, verb, timeout, question)) }()
	}
	for range cap(replies) {
		if answers = append(answers, <-replies...); enough(answers) {
			break
		}
	}
	return answers
}

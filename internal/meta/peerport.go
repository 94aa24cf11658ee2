package meta

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/disk"
	"github.com/regrow-archive/regrow/internal/meta/guard"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

const (
	// A refused stream is redialled ten times a second, each with a handshake. So it is kept waiting,
	// for a little less than the 5 s after which the peer gives up.
	streamWait  = 4 * time.Second
	maxRaftPost = 8 << 20
	probeStall  = 10 * time.Minute
)

// messageStream carries all but the leader's appends.
var messageStream = rafthttp.RaftStreamPrefix + "/message/"

var errStopped = errors.New("etcd is not running there")

func (m *member) peerServer() *http.Server {
	mux := http.NewServeMux()
	for verb, handler := range map[string]http.HandlerFunc{
		"report":    answer(m.report),
		"count":     answer(m.hear),
		"trusts":    answer(m.trusts),
		"vouch":     answer(m.vouch),
		"readmit":   answer(m.readmit),
		"promote":   answer(m.promote),
		"digest":    answer(m.testify),
		"hush":      answer(m.hush),
		"complains": answer(m.complains),
		"time":      answer(m.timePeers),
		"trial":     answer(m.standTrial),
		"depose":    answer(m.depose),
	} {
		m.handle(mux, verb, handler)
	}
	mux.HandleFunc(rafthttp.RaftStreamPrefix+"/", m.raftStream)
	mux.HandleFunc(rafthttp.RaftPrefix, m.raftPost)
	mux.HandleFunc(rafthttp.RaftSnapshotPrefix, m.raftSnapshot)
	mux.HandleFunc(rafthttp.ProbingPrefix, stallProbe)
	mux.HandleFunc("/", m.toEtcd)
	operator := http.NewServeMux()
	m.handle(operator, "report", answer(m.report))
	m.handle(operator, "reform", answer(m.askedToReform))
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, role := pki.PeerOf(r.TLS); role == topology.Admin {
				operator.ServeHTTP(w, r)
				return
			} else if m.peer(askerOf(r)) == nil {
				http.Error(w, "this port is for the members of "+m.group.Name, http.StatusForbidden)
				return
			}
			m.meter(r)
			mux.ServeHTTP(w, r)
		}),
		ConnContext:       withMetered,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(m.Log.Handler(), slog.LevelDebug),
	}
}

// handle serves a verb to those with whom this member has a format in common. No other can join the group.
func (m *member) handle(mux *http.ServeMux, verb string, serve http.HandlerFunc) {
	mux.HandleFunc("POST "+verbPrefix+"{formats}/"+verb, func(w http.ResponseWriter, r *http.Request) {
		own := m.Latest().Edition.Formats()
		if err := release.Check(release.ParseFormats(r.PathValue("formats")), own); err != nil {
			w.Header().Set(release.Header, own.String())
			http.Error(w, err.Error(), http.StatusUpgradeRequired)
			return
		}
		serve(w, r)
	})
}

func askerOf(r *http.Request) string {
	if name, role := pki.PeerOf(r.TLS); role == topology.Meta {
		return name
	}
	return ""
}

func (m *member) peer(name string) *topology.Process {
	for _, p := range m.peers() {
		if p.Name == name {
			return p
		}
	}
	return nil
}

func (m *member) toEtcd(w http.ResponseWriter, r *http.Request) {
	if _, run := m.snapshot(); run != nil {
		run.peerHandler.ServeHTTP(w, r)
		return
	}
	http.Error(w, errStopped.Error(), http.StatusServiceUnavailable)
}

// raftStream serves the stream on which a peer reads this member's messages, its votes among them.
func (m *member) raftStream(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), streamWait)
	defer cancel()
	for {
		if ok, _ := m.trusts(ctx, askerOf(r), struct{}{}); ok {
			if _, run := m.snapshot(); run != nil && strings.HasPrefix(r.URL.Path, messageStream) {
				run.readers.Store(askerOf(r), true)
			}
			m.toEtcd(w, r)
			return
		}
		if pace.Sleep(ctx, 20*time.Millisecond) != nil {
			http.Error(w, "not yet", http.StatusServiceUnavailable)
			return
		}
	}
}

// raftPost takes a single message from a peer that has no stream to send it on. If the peer is
// withholding that stream, its votes must not arrive this way instead.
func (m *member) raftPost(w http.ResponseWriter, r *http.Request) {
	var message raftpb.Message
	body, err := io.ReadAll(io.LimitReader(r.Body, maxRaftPost))
	if err != nil || proto.Unmarshal(body, &message) != nil {
		http.Error(w, "not a Raft message", http.StatusBadRequest)
		return
	}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		if ok, _ := call[bool](r.Context(), m.caller, askerOf(r), "trusts", askTimeout, struct{}{}); !ok {
			w.WriteHeader(http.StatusNoContent)
			return
		}
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	m.toEtcd(w, r)
}

// raftSnapshot takes the leader's database. That can take minutes, in which the member would name a leader, and so keep
// clients that it cannot serve.
func (m *member) raftSnapshot(w http.ResponseWriter, r *http.Request) {
	if _, run := m.snapshot(); run != nil {
		select {
		case run.fetching <- struct{}{}:
		default:
		}
	}
	m.toEtcd(w, r)
}

// stallProbe answers etcd's prober very slowly. The prober feeds only a warning and a metric, cannot be
// turned off, and would make a new TLS connection to every peer every 4 s: most of an idle group's traffic.
func stallProbe(w http.ResponseWriter, r *http.Request) {
	for began := time.Now(); time.Since(began) < probeStall; {
		io.WriteString(w, " ")
		if http.NewResponseController(w).Flush() != nil || pace.Sleep(r.Context(), rafthttp.ConnReadTimeout*2/3) != nil {
			return
		}
	}
}

func (m *member) trusts(_ context.Context, asker string, _ struct{}) (bool, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.run != nil && (m.trustsAll || slices.Contains(m.trusted, asker)), nil
}

func (m *member) report(ctx context.Context, asker string, _ struct{}) (r guard.Report, err error) {
	for m.hung.Load() { // a refusal would say that it is worth waiting for
		if err := pace.Sleep(ctx, heartbeat); err != nil {
			return r, err
		}
	}
	m.mu.Lock()
	memberState, stopped, run, voter := m.memberState, m.stopped, m.run, m.memberState.Voter && !m.damaged
	m.mu.Unlock()
	switch {
	case run != nil:
		status, err := run.status()
		if err != nil {
			return r, err
		}
		r = guard.Report{Current: run.current.Load(), Leader: run.nameOf(status.Leader), Term: status.Term}
		if r.Leader == "" || memberState.Retired() {
			log, err := m.folder.Tail()
			if err != nil {
				return r, err
			}
			r.Last = log.Last
		}
	case stopped != nil:
		r = *stopped
	default:
		return r, errors.New("it is checking its folder")
	}
	r.Name, r.History, r.Voter = m.Self.Name, memberState.History, voter
	if r.Founders = memberState.Founders; r.Blank {
		r.Founders = namesOf(m.members())
	}
	r.Count, r.Heard = memberState.Count, memberState.Heard[asker]
	r.Stranger, r.Doubtful, r.Sound = !slices.Contains(memberState.Founders, asker), m.doubtful.Load(), voter
	r.Origin, r.Generation, r.Latest, r.Seats = memberState.Origin(), memberState.Generation, memberState.Latest, m.seats()
	return r.Among(r), nil
}

// tally is a member's count, which means something only within its history.
type tally struct {
	History guard.History
	Count   uint64
	Origin  guard.History
	Latest  guard.Generation
}

// hear answers with the latest generation, if the asker is of the same origin.
func (m *member) hear(_ context.Context, asker string, t tally) (latest guard.Generation, _ error) {
	if m.hung.Load() { // or the calls would pile up behind the write that hangs
		return 0, errHung
	}
	_, err := m.record(func(l *disk.MemberState) {
		if l.History == t.History {
			l.Heard[asker] = max(l.Heard[asker], t.Count)
		}
		if l.Origin() == t.Origin {
			l.Latest = max(l.Latest, t.Latest)
			latest = l.Latest
		}
	})
	return latest, err
}

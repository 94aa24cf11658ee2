package wire

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/regrow-archive/regrow/internal/buffer"
	"github.com/regrow-archive/regrow/internal/pki"
	"github.com/regrow-archive/regrow/internal/topology"
)

const (
	inboundMemory = 64 << 20 // for the payloads of questions being handled
	smallQuestion = 32 << 10 // these pass the queue for that memory
	paceStep      = 32 << 10
	transferLimit = 10 * time.Minute
	drainLimit    = 5 * time.Second
)

// Server answers calls.
type Server struct {
	cluster func() *topology.Cluster
	site    topology.SiteID
	mux     *http.ServeMux
	inbound *buffer.Budget
}

// NewServer returns a server with no endpoints, for a process in the given site.
func NewServer(cluster func() *topology.Cluster, site topology.SiteID) *Server {
	return &Server{cluster: cluster, site: site, mux: http.NewServeMux(), inbound: buffer.NewBudget(inboundMemory)}
}

// Handle has s answer the endpoint with f.
func (e Endpoint[Q, A]) Handle(s *Server, f func(context.Context, *Q) (*A, error)) {
	s.mux.HandleFunc("POST /v1/"+e.Name, func(w http.ResponseWriter, r *http.Request) {
		w.Header()["Date"], w.Header()["Content-Type"] = nil, nil // bytes between sites are billed
		if name, role := pki.PeerOf(r.TLS); !slices.Contains(e.Callers, role) || !s.knows(name, role) {
			http.Error(w, "this certificate may not call "+e.Name, http.StatusForbidden)
			return
		}
		if r.ContentLength > smallQuestion {
			done, err := s.inbound.Take(r.Context(), int(r.ContentLength))
			if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			defer done()
			// A sender that stalls must not sit on that memory.
			http.NewResponseController(w).SetReadDeadline(time.Now().Add(time.Minute))
		}
		question := new(Q)
		if err := Decode(r.Body, r.ContentLength, question); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		defer release(question)
		answer, err := f(r.Context(), question)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer release(answer)
		if err := reply(w, answer); err != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

// knows makes taking a process out of the cluster file revoke its certificate, and keeps nodes to their site.
func (s *Server) knows(name string, role topology.Role) bool {
	p := s.cluster().Process(name)
	return role == topology.Admin || p != nil && p.Role == role && (role != topology.Node || p.Site == s.site)
}

func reply(w http.ResponseWriter, answer any) error {
	chunks, size, err := encode(answer)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Length", strconv.Itoa(size))
	var before func(int) error
	if p := payloadOf(answer); p != nil {
		before = p.Before
	}
	for _, chunk := range chunks {
		for len(chunk) > 0 {
			n := len(chunk)
			if before != nil {
				n = min(n, paceStep)
				if err := before(n); err != nil {
					return err
				}
			}
			if n > smallQuestion/2 || before != nil {
				// Nor may a receiver that stalls sit on the answer's. Time spent in before is not its fault.
				http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Minute))
			}
			if _, err := w.Write(chunk[:n]); err != nil {
				return err
			}
			chunk = chunk[n:]
		}
	}
	return nil
}

// Serve answers on l until ctx ends, and then lets the calls under way finish.
func (s *Server) Serve(ctx context.Context, l net.Listener, id *pki.Identity, log *slog.Logger) error {
	config := id.Server().Clone()
	config.NextProtos = []string{"h2", "http/1.1"}
	config.DynamicRecordSizingDisabled = true
	server := &http.Server{
		Handler:           s.mux,
		TLSConfig:         config,
		ReadHeaderTimeout: 30 * time.Second,
		ReadTimeout:       transferLimit,
		WriteTimeout:      transferLimit,
		IdleTimeout:       2 * farIdle,
		MaxHeaderBytes:    4 << 10,
		HTTP2:             http2Config(),
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	drained := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(drained)
		grace, cancel := context.WithTimeout(context.Background(), drainLimit)
		defer cancel()
		if server.Shutdown(grace) != nil {
			server.Close()
		}
	})
	defer stop()
	if err := server.ServeTLS(corkedListener{l}, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	<-drained
	return nil
}

func http2Config() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:          2000,
		MaxReadFrameSize:              256 << 10,
		MaxReceiveBufferPerConnection: 4<<20 - 1,
		MaxReceiveBufferPerStream:     4<<20 - 1,
	}
}

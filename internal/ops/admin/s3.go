package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

const (
	s3SilenceLimit = time.Minute // a long copy sends a byte each second
	s3CallLimit    = time.Hour
)

// S3 reaches the gateways' S3 ports with the root key.
type S3 struct {
	cluster  *Client
	endpoint string

	mu         sync.Mutex
	transports map[string]*http.Transport // by URL
}

// S3 connects to nothing yet. With an endpoint, it uses that URL in place of the gateways' own addresses.
func (c *Client) S3(endpoint string) *S3 {
	return &S3{cluster: c, endpoint: endpoint, transports: make(map[string]*http.Transport)}
}

// Close ends the idle connections.
func (s *S3) Close() {
	for _, t := range s.transports {
		t.CloseIdleConnections()
	}
}

// InTurn runs a call on one gateway after another, until it succeeds or gives a failover.Final error.
func (s *S3) InTurn(ctx context.Context, call func(*s3.Client) error) error {
	c := s.cluster
	access, secret, err := pki.RootKey(c.keys)
	if err != nil {
		return err
	}
	if s.endpoint == "" {
		c.preferOneThatAnswers(ctx)
	}
	gateways := c.gateways()
	if s.endpoint != "" {
		gateways = gateways[:1] // which it stands in for
	}
	_, err = failover.InTurn(ctx, slices.Values(gateways), func(_ context.Context, g *topology.Process) (none struct{}, _ error) {
		scheme := "http://"
		if _, _, secure := pki.S3(c.keys, g.Name); secure {
			scheme = "https://"
		}
		url := cmp.Or(s.endpoint, scheme+g.S3Addr)
		err := call(s3.New(s3.Options{
			BaseEndpoint: &url, UsePathStyle: true, Region: c.Cluster().Region,
			Credentials: credentials.NewStaticCredentialsProvider(access, secret, ""),
			HTTPClient:  &http.Client{Transport: s.transport(url, g), Timeout: s3CallLimit},
		}))
		if err == nil {
			c.prefer(g)
		}
		return none, err
	})
	return err
}

func (s *S3) transport(url string, g *topology.Process) *http.Transport {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.transports[url]; t != nil {
		return t
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	own, _ := os.ReadFile(pki.S3Authority(s.cluster.keys)) // there is none if the gateways have the user's certificates
	roots.AppendCertsFromPEM(own)
	t := &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 64,
		DialContext: func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
			if s.endpoint == "" {
				conn, err = route.Dial(ctx, s.cluster.Cluster(), g.Site, &topology.Process{Site: g.Site, Addr: g.S3Addr})
			} else {
				conn, err = (&net.Dialer{Timeout: s3SilenceLimit}).DialContext(ctx, network, addr)
			}
			if err != nil {
				return nil, err
			}
			return watchedConn{conn}, nil
		},
		IdleConnTimeout: s3SilenceLimit / 2,
	}
	s.transports[url] = t
	return t
}

// watchedConn fails once no byte has moved either way for s3SilenceLimit, wherever in a call its gateway has frozen. The two ways share
// the deadline, since the transport waits for the answer all through a long upload.
type watchedConn struct{ net.Conn }

func (c watchedConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(s3SilenceLimit)) // which fails only if the read does
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(s3SilenceLimit))
	return c.Conn.Write(p)
}

// Package route opens TCP connections between processes: directly inside a site, and between sites
// through the sending site's HTTP CONNECT proxy, if the cluster file names one.
//
// A lab gives its etcd members host names under .lab.invalid, which no resolver knows. etcd dials its
// peers by itself, and such a name leaves it no way round the proxy that meters the links.
package route

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	labDomain   = ".lab.invalid"
	dialTimeout = 10 * time.Second
	maxReply    = 4096
)

// Dial connects from a site to a process's Addr. The connection is Metered if it leads to another site, and the process has a meter.
func Dial(ctx context.Context, c *topology.Cluster, from topology.SiteID, to *topology.Process) (net.Conn, error) {
	conn, err := dial(ctx, c, from, to)
	if err == nil && c.Dialed != nil {
		conn = c.Dialed(conn, to.Addr)
	}
	if err != nil || to.Site == from || c.Meter == nil {
		return conn, err
	}
	return &Metered{Conn: conn, meter: c.Meter, far: to.Site}, nil
}

// DialOutside connects from a site to a host and port that is not the cluster's.
func DialOutside(ctx context.Context, c *topology.Cluster, from topology.SiteID, addr string) (net.Conn, error) {
	if c.Network != nil {
		return c.Network.Dial(ctx, from, addr)
	}
	return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", addr)
}

func dial(ctx context.Context, c *topology.Cluster, from topology.SiteID, to *topology.Process) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if c.Network != nil {
		return c.Network.Dial(ctx, from, to.Addr)
	}
	var dialer net.Dialer
	proxy := c.Sites[from].Proxy
	if proxy == "" || to.Site == from {
		return dialer.DialContext(ctx, "tcp", Local(to.Addr))
	}
	conn, err := dialer.DialContext(ctx, "tcp", proxy)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	err = connect(conn, to.Addr)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("%s through %s: %w", to.Addr, proxy, err)}
	}
	return conn, nil
}

// connect reads the proxy's reply a byte at a time, so that the caller gets the bare connection back.
func connect(conn net.Conn, addr string) error {
	if _, err := fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", addr); err != nil {
		return err
	}
	var reply []byte
	for next := make([]byte, 1); !bytes.HasSuffix(reply, []byte("\r\n\r\n")); reply = append(reply, next[0]) {
		if len(reply) == maxReply {
			return errors.New("the proxy's reply is too long")
		}
		if _, err := io.ReadFull(conn, next); err != nil {
			return err
		}
	}
	line, _, _ := strings.Cut(string(reply), "\r\n")
	if _, status, _ := strings.Cut(line, " "); !strings.HasPrefix(status, "200") {
		return fmt.Errorf("the proxy answered %q", status)
	}
	return nil
}

// LabHost gives the unresolvable host name of a lab process that listens on a loopback IPv4 address.
func LabHost(name, ip string) string {
	return name + "." + strings.ReplaceAll(ip, ".", "-") + labDomain
}

// Local turns an address under .lab.invalid into the loopback address behind it: the one given to
// LabHost, or else 127.0.0.1. Any other address comes back as it is.
func Local(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	host, inLab := strings.CutSuffix(host, labDomain)
	if !inLab {
		return addr
	}
	ip := strings.ReplaceAll(host[strings.LastIndexByte(host, '.')+1:], "-", ".")
	if !net.ParseIP(ip).IsLoopback() {
		ip = "127.0.0.1"
	}
	return net.JoinHostPort(ip, port)
}

package meta

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

const peerWriteTimeout = 5 * time.Second

// pairFile is a file in memory with the last certificate and key that could be read. etcd opens its own by name for every
// connection, and would fail on a renewed one that is half copied or belongs to root.
type pairFile struct {
	pair *pki.KeyPair
	kept *tls.Certificate
	file *os.File // open for as long as the process runs
}

func (f *pairFile) path() string { return fmt.Sprint("/proc/self/fd/", f.file.Fd()) }

// refresh puts a renewed pair under the same path, in one step.
func (f *pairFile) refresh() error {
	pair := f.pair.Current()
	if pair == f.kept {
		return nil
	}
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	for _, der := range pair.Certificate {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	fd, err := unix.MemfdCreate("etcd.pem", unix.MFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("make a file in memory for etcd's certificate: %w", err)
	}
	fresh := os.NewFile(uintptr(fd), "etcd.pem")
	if _, err := fresh.Write(text); err != nil {
		return errors.Join(err, fresh.Close())
	}
	if f.file == nil {
		f.file, f.kept = fresh, pair
		return nil
	}
	defer fresh.Close()
	if err := unix.Dup3(fd, int(f.file.Fd()), unix.O_CLOEXEC); err != nil {
		return err
	}
	f.kept = pair
	return nil
}

// follow takes renewed certificates up until ctx ends.
func (f *pairFile) follow(ctx context.Context, log *slog.Logger) {
	pace.Every(ctx, time.Second, func() {
		if err := f.refresh(); err != nil {
			log.Warn("etcd goes on with its old certificate", "err", err)
		}
	})
}

// listenToPeers also gives writes the deadline by which etcd's streams notice a peer that has stalled.
func listenToPeers(l net.Listener, c *etcdport.Credentials) net.Listener {
	return tls.NewListener(impatientListener{l}, c.Server())
}

type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return impatientConn{&route.Metered{Conn: conn}}, nil
}

type impatientConn struct{ net.Conn }

func (c impatientConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(peerWriteTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

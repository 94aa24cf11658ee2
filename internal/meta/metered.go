package meta

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"

	"github.com/regrow-archive/regrow/internal/rpc/route"
)

type meteredKey struct{}

func withMetered(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, meteredKey{}, conn.(*tls.Conn).NetConn().(impatientConn).Conn)
}

// meter counts the connection of a request from another site's etcd, which dials by itself and so counts nothing.
func (m *member) meter(r *http.Request) {
	peer, meter := m.peer(askerOf(r)), m.Cluster.Meter
	if peer != nil && peer.Site != m.Self.Site && !strings.HasPrefix(r.URL.Path, verbPrefix) {
		r.Context().Value(meteredKey{}).(*route.Metered).LeadsTo(peer.Site, meter)
	}
}

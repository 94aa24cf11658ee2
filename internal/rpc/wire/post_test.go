package wire

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// Only the race detector sees the fault. Sleeps give the order, since any signal would hide the race from it.
func TestACallThatEndsAsItsServerStopsIsNotSentAgain(t *testing.T) {
	const step = 300 * time.Millisecond
	settings, goAway := []byte{0, 0, 0, 4, 0, 0, 0, 0, 0}, append([]byte{0, 0, 8, 7}, make([]byte, 13)...)
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{NextProtos: []string{"h2"}}
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		"h2": func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			_, _ = conn.Write(settings)
			time.Sleep(step)
			_, _ = conn.Write(goAway)
			_, _ = io.Copy(io.Discard, conn)
		},
	}
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	defer server.CloseClientConnections()

	question := encoded{chunks: [][]byte{{1}}, size: 1, before: func(int) error {
		time.Sleep(3 * step)
		return nil
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 2*step)
	defer cancel()
	if _, err := post(ctx, server.Client().Transport.(*http.Transport), server.Listener.Addr().String(), "any", question, nil); err == nil {
		t.Error("a call that nobody answered has succeeded")
	}
}

package console

import (
	"crypto/rand"
	"crypto/sha256"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

const (
	cookieName   = "regrow_session"
	sessionLife  = 12 * time.Hour
	maxSessions  = 1024
	maxAddresses = 4096
	triesAtOnce  = 5
	tryEvery     = 12 * time.Second
)

// digest stands in for a secret, so that comparing two takes the same time whatever they hold.
type digest [sha256.Size]byte

func digestOf(secret string) digest { return sha256.Sum256([]byte(secret)) }

// gate keeps the sessions, in memory: a restart signs everyone out.
type gate struct {
	sessions *lru.Cache[digest, time.Time] // when each ends
	trying   sync.Mutex                    // so that guesses sent together are each counted
	tries    *lru.Cache[netip.Prefix, *rate.Limiter]
}

func newGate() *gate {
	g := new(gate)
	g.sessions, _ = lru.New[digest, time.Time](maxSessions) // fails only for a size below 1
	g.tries, _ = lru.New[netip.Prefix, *rate.Limiter](maxAddresses)
	return g
}

// try checks a login, unless its address has failed too often. The limit is not one for all, or a guesser could lock the operators out.
func (g *gate) try(remote string, check func() bool) (tried, right bool) {
	addrPort, _ := netip.ParseAddrPort(remote) // those that do not parse share one allowance
	addr := addrPort.Addr().Unmap()
	host, _ := addr.Prefix(min(addr.BitLen(), 64)) // an IPv6 host has a whole /64
	limiter := rate.NewLimiter(rate.Every(tryEvery), triesAtOnce)
	if known, ok, _ := g.tries.PeekOrAdd(host, limiter); ok {
		limiter = known
	}
	g.trying.Lock()
	defer g.trying.Unlock()
	if limiter.Tokens() < 1 {
		return false, false
	} else if check() {
		return true, true
	}
	limiter.Allow()
	return true, false
}

// cookieOf names the cookie by the console's port, since a browser shares cookies among all ports of a host.
func cookieOf(r *http.Request) string {
	_, port, _ := net.SplitHostPort(r.Host) // empty for the usual one
	return cookieName + port
}

func (g *gate) open(w http.ResponseWriter, r *http.Request) {
	token := rand.Text()
	g.sessions.Add(digestOf(token), time.Now().Add(sessionLife))
	setCookie(w, r, token, int(sessionLife.Seconds()))
}

func (g *gate) close(w http.ResponseWriter, r *http.Request) {
	if cookie, err := r.Cookie(cookieOf(r)); err == nil {
		g.sessions.Remove(digestOf(cookie.Value))
	}
	setCookie(w, r, "", -1)
}

func (g *gate) admits(r *http.Request) bool {
	cookie, err := r.Cookie(cookieOf(r))
	if err != nil {
		return false
	}
	ends, ok := g.sessions.Get(digestOf(cookie.Value))
	return ok && time.Now().Before(ends)
}

func setCookie(w http.ResponseWriter, r *http.Request, token string, maxAge int) {
	http.SetCookie(w, &http.Cookie{
		Name: cookieOf(r), Value: token, Path: "/", MaxAge: maxAge,
		HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode,
	})
}

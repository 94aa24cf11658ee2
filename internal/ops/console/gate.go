package console

import (
	"crypto/rand"
	"crypto/sha256"
	"net/http"
	"net/netip"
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
	tries    *lru.Cache[netip.Prefix, *rate.Limiter]
}

func newGate() *gate {
	g := new(gate)
	g.sessions, _ = lru.New[digest, time.Time](maxSessions) // fails only for a size below 1
	g.tries, _ = lru.New[netip.Prefix, *rate.Limiter](maxAddresses)
	return g
}

// mayTry limits logins by address and not in all, so that a guesser cannot lock the operators out.
func (g *gate) mayTry(remote string) bool {
	addrPort, _ := netip.ParseAddrPort(remote) // those that do not parse share one allowance
	addr := addrPort.Addr().Unmap()
	host, _ := addr.Prefix(min(addr.BitLen(), 64)) // an IPv6 host has a whole /64
	limiter := rate.NewLimiter(rate.Every(tryEvery), triesAtOnce)
	if known, ok, _ := g.tries.PeekOrAdd(host, limiter); ok {
		limiter = known
	}
	return limiter.Allow()
}

func (g *gate) open(w http.ResponseWriter, r *http.Request) {
	token := rand.Text()
	g.sessions.Add(digestOf(token), time.Now().Add(sessionLife))
	setCookie(w, r, token, int(sessionLife.Seconds()))
}

func (g *gate) close(w http.ResponseWriter, r *http.Request) {
	if cookie, err := r.Cookie(cookieName); err == nil {
		g.sessions.Remove(digestOf(cookie.Value))
	}
	setCookie(w, r, "", -1)
}

func (g *gate) admits(r *http.Request) bool {
	cookie, err := r.Cookie(cookieName)
	if err != nil {
		return false
	}
	ends, ok := g.sessions.Get(digestOf(cookie.Value))
	return ok && time.Now().Before(ends)
}

func setCookie(w http.ResponseWriter, r *http.Request, token string, maxAge int) {
	http.SetCookie(w, &http.Cookie{
		Name: cookieName, Value: token, Path: "/", MaxAge: maxAge,
		HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode,
	})
}

// Package console is the operator's web page: one read-only view of a cluster, behind a login.
//
// Pages are rendered here, and a small script swaps in a fresh view every few seconds. Every file
// comes from the binary, and the content security policy allows nothing else. Before the login,
// only the form, its style sheet and the script are served.
package console

import (
	"bytes"
	"embed"
	"html/template"
	"log/slog"
	"net/http"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
)

//go:embed assets
var assets embed.FS

// Options configures a console.
type Options struct {
	Cluster string // its name
	Login   func(access, secret string) bool
	Latest  func() monitor.Sample
	Log     *slog.Logger

	Statement func() *bill.Statement // may be nil, or give nil
}

type console struct {
	Options
	pages *template.Template
	gate  *gate
}

// New returns the console's handler.
func New(o Options) http.Handler {
	c := &console{
		Options: o,
		pages:   template.Must(template.New("").Funcs(formats).ParseFS(assets, "assets/*.html")),
		gate:    newGate(),
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", c.home)
	mux.HandleFunc("GET /view", c.view)
	mux.HandleFunc("POST /login", c.login)
	mux.HandleFunc("POST /logout", c.logout)
	for _, name := range []string{"console.css", "console.js", "icon.svg"} {
		mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) {
			http.ServeFileFS(w, r, assets, "assets/"+name)
		})
	}
	routes := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-store")
		routes.ServeHTTP(w, r)
	})
}

func (c *console) home(w http.ResponseWriter, r *http.Request) {
	if !c.gate.admits(r) {
		c.render(w, http.StatusOK, "login", "")
		return
	}
	c.render(w, http.StatusOK, "page", c.current())
}

func (c *console) view(w http.ResponseWriter, r *http.Request) {
	if !c.gate.admits(r) {
		http.Error(w, "sign in first", http.StatusUnauthorized)
		return
	}
	c.render(w, http.StatusOK, "view", c.current())
}

func (c *console) current() *view {
	v := newView(c.Cluster, c.Latest())
	if c.Statement != nil {
		v.Statement = c.Statement()
	}
	return v
}

func (c *console) login(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, 4096)
	name, secret := strings.TrimSpace(r.PostFormValue("access")), strings.TrimSpace(r.PostFormValue("secret"))
	tried, right := c.gate.try(r.RemoteAddr, func() bool { return c.Login(name, secret) })
	if !tried {
		c.render(w, http.StatusTooManyRequests, "login", "Too many attempts. Wait a minute, then try again.")
		return
	}
	if !right {
		c.Log.Warn("console login refused", "from", r.RemoteAddr)
		c.render(w, http.StatusUnauthorized, "login", "That is not the viewer's password, and not this cluster's root key.")
		return
	}
	c.Log.Info("console login", "from", r.RemoteAddr)
	c.gate.open(w, r)
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (c *console) logout(w http.ResponseWriter, r *http.Request) {
	c.gate.close(w, r)
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (c *console) render(w http.ResponseWriter, status int, page string, data any) {
	var body bytes.Buffer
	if err := c.pages.ExecuteTemplate(&body, page, data); err != nil {
		c.Log.Error("console page failed", "page", page, "err", err)
		http.Error(w, "the page could not be drawn: see the console's log", http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(status)
	w.Write(body.Bytes())
}

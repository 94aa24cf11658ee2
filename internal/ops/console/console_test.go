package console

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
)

const access, secret = "ROOTKEY", "a-long-secret"

// rackDown is 1,200 nodes, of which one rack of 40 is dead.
func rackDown() monitor.Sample {
	s := &report.Status{
		Profile: "local", ToleratedFailures: 10, StoredBytes: 8e15,
		StripesByMissing: map[int]int64{0: 2e6, 1: 190e6, 2: 280e6},
		StripesByMargin:  map[int]int64{10: 2e6, 9: 190e6, 8: 280e6},
		Repair: report.Repair{
			Totals: report.Totals{
				RebuiltBytes: 120e12, CrossSiteBytes: 12e12, OptimumCrossSiteBytes: 6e12,
				ReedSolomonBytes: 1740e12, ReedSolomonSumsBytes: 240e12,
				PricedBytes: 120e12, CrossSiteCost: 240e9, OptimumCost: 120e9, ReedSolomonCost: 34_800e9, ReedSolomonSumsCost: 4800e9,
			},
			RemainingBytes: 310e12, BytesPerSecond: 3.9e9, SecondsLeft: 79_487, LimitedBy: "the disks of site0",
			Queue: []report.Job{{Site: "site0", Volume: 77, Missing: 2, Margin: 8, Bytes: 80e9, State: "running"}},
		},
	}
	sample := monitor.Sample{Status: s, At: time.Unix(0, 0), Remaining: []int64{430e12, 380e12, 310e12}}
	for i := range 4 {
		site := report.Site{Name: fmt.Sprint("site", i), Reachable: true, Gateways: 2, NodeCount: 300, States: map[string]int{}}
		for n := range 300 {
			node := report.Node{Name: fmt.Sprintf("site%d-%d", i, n), Rack: fmt.Sprint("rack", n/40), State: "up", Slots: 9}
			if i == 0 && n/40 == 2 {
				node.State, node.Absent, node.Dead = "dead", true, true
			} else {
				site.Answering++
			}
			site.States[node.State]++
			site.Nodes = append(site.Nodes, node)
		}
		for to := range 4 {
			if link := (report.Link{From: site.Name, To: fmt.Sprint("site", to), Rate: 5e9, PricePerGB: 0.02}); to != i {
				s.Links = append(s.Links, link)
				sample.Flows = append(sample.Flows, monitor.Flow{Link: link, Counted: true, Known: true, Foreground: 1.25e9, Repair: 5e8})
			}
		}
		site.Scrub, site.Disks.Mean = report.Scrub{Done: 1e15, Of: 4e15}, report.DiskUse{Clients: 0.3, Repair: 0.5, Upkeep: 0.03}
		sample.Paces = append(sample.Paces, monitor.Pace{Known: true, Reads: 567, Scrubbed: 4e9})
		s.Sites = append(s.Sites, site)
	}
	return sample
}

// visitor is a browser at one address.
type visitor struct {
	console http.Handler
	addr    string
	cookies []*http.Cookie
}

func visit(sample monitor.Sample) *visitor {
	return &visitor{addr: "192.0.2.1:1000", console: New(Options{
		Cluster: "tidewater", Login: func(a, s string) bool { return a == access && s == secret }, Log: slog.New(slog.DiscardHandler),
		Latest: func() monitor.Sample { return sample },
	})}
}

func (v *visitor) send(r *http.Request) *httptest.ResponseRecorder {
	r.RemoteAddr = v.addr
	for _, c := range v.cookies {
		r.AddCookie(c)
	}
	w := httptest.NewRecorder()
	v.console.ServeHTTP(w, r)
	return w
}

func (v *visitor) get(path string) *httptest.ResponseRecorder {
	return v.send(httptest.NewRequest("GET", path, nil))
}

func loginRequest(access, secret string) *http.Request {
	form := url.Values{"access": {access}, "secret": {secret}}
	r := httptest.NewRequest("POST", "https://console/login", strings.NewReader(form.Encode()))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return r
}

func (v *visitor) login(access, secret string) int {
	w := v.send(loginRequest(access, secret))
	v.cookies = w.Result().Cookies()
	return w.Code
}

func (v *visitor) signedIn() bool { return v.get("/view").Code == http.StatusOK }

func TestNothingOfTheClusterShowsWithoutTheKey(t *testing.T) {
	v := visit(rackDown())
	for _, key := range [][2]string{{"", ""}, {access, ""}, {access, secret + "x"}, {"OTHER", secret}} {
		if code := v.login(key[0], key[1]); code != http.StatusUnauthorized || len(v.cookies) > 0 {
			t.Errorf("key %q got status %d and cookies %v", key, code, v.cookies)
		}
	}
	v.cookies = []*http.Cookie{{Name: cookieName, Value: "guess"}}
	for _, path := range []string{"/", "/view", "/assets/view.html", "/metrics", "/debug/pprof/"} {
		if body := v.get(path).Body.String(); strings.Contains(body, "tidewater") || strings.Contains(body, "site0") {
			t.Errorf("%s shows the cluster", path)
		}
	}
}

func TestASessionEndsAtLogoutAndWithAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := visit(rackDown())
		v.login(access, secret)
		if c := v.cookies[0]; !v.signedIn() || !c.HttpOnly || !c.Secure || c.SameSite != http.SameSiteStrictMode {
			t.Fatalf("signed in: %v, with %v", v.signedIn(), c)
		}
		v.send(httptest.NewRequest("POST", "/logout", nil))
		if v.signedIn() {
			t.Error("a kept cookie works after logout")
		}
		v.login(access, secret)
		time.Sleep(sessionLife)
		if v.signedIn() {
			t.Error("a kept cookie works for ever")
		}
	})
}

func TestGuessingIsSlowedWithoutLockingOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := visit(rackDown())
		for i := range triesAtOnce {
			v.addr = fmt.Sprintf("[2001:db8::%d]:%d", i+1, 1000+i)
			v.login(access, "guess")
		}
		if code := v.login(access, secret); code != http.StatusTooManyRequests || v.signedIn() {
			t.Errorf("one guess too many got status %d", code)
		}
		operator := &visitor{console: v.console, addr: "192.0.2.9:1"}
		if operator.login(access, secret); !operator.signedIn() {
			t.Error("another address is locked out")
		}
		time.Sleep(tryEvery)
		if v.login(access, secret); !v.signedIn() {
			t.Error("waiting did not help")
		}
	})
}

func TestAnotherSiteCannotPostTheForm(t *testing.T) {
	r := loginRequest(access, secret)
	r.Header.Set("Sec-Fetch-Site", "cross-site")
	if w := visit(rackDown()).send(r); w.Code != http.StatusForbidden {
		t.Errorf("status %d", w.Code)
	}
}

func page(t *testing.T, sample monitor.Sample, want ...string) string {
	t.Helper()
	v := visit(sample)
	v.login(access, secret)
	w := v.get("/")
	if w.Code != http.StatusOK || strings.Contains(w.Body.String(), "ZgotmplZ") {
		t.Fatalf("status %d: %s", w.Code, w.Body)
	}
	for _, text := range want {
		if !strings.Contains(w.Body.String(), text) {
			t.Errorf("the page lacks %q", text)
		}
	}
	return w.Body.String()
}

func TestThePageShowsARackFailureAtFullSize(t *testing.T) {
	body := page(t, rackDown(),
		"Healing", "260 up, 40 dead", "1,160", "280,000,000", "22.1 h", "1 Jan 22:04 UTC", "the disks of site0",
		"1.25 GB/s", "500 MB/s", "$240", "$120", "$34,800")
	for class, want := range map[string]int{`"node up" title`: 1160, `"node dead" title`: 40, `"rack hurt"`: 1, `"link"`: 12} {
		if got := strings.Count(body, class); got != want {
			t.Errorf("%d of %s, want %d", got, class, want)
		}
	}
}

func TestThePageShowsWhatTheSitesDoAndWhoIsRebuilt(t *testing.T) {
	sample := rackDown()
	nodes := sample.Status.Sites[0].Nodes
	nodes[0].Slots, nodes[80].Slots = 0, 0 // of which only the second is dead
	body := page(t, sample, ">567<", ">17%", "25% of 4 PB", "4 GB/s", units.Seconds(1e6), "<span>site0-80</span>", ">351")
	if n := strings.Count(body, ` rebuilt" title`); n != 1 {
		t.Errorf("%d nodes are shown as rebuilt", n)
	}
}

func TestThePageSaysWhenItIsOutOfDate(t *testing.T) {
	old := rackDown()
	old.Err = errors.New("no route")
	page(t, old, "does not answer: no route", "board stale")
	page(t, monitor.Sample{Err: old.Err}, "does not answer: no route")
}

func TestAnEmptyClusterRenders(t *testing.T) {
	page(t, monitor.Sample{Status: &report.Status{Healthy: true}}, "Healthy", "Nothing is stored yet")
}

func TestWhatNodesReportIsEscaped(t *testing.T) {
	sample := rackDown()
	sample.Status.Repair.LimitedBy = "<script>x</script>"
	sample.Status.Sites[0].Nodes[0].State = `"><script>x`
	if strings.Contains(page(t, sample), "<script>x") {
		t.Error("a report became markup")
	}
}

func TestThePageShowsProblemsAndMetadataGroups(t *testing.T) {
	sample := rackDown()
	s := sample.Status
	s.Metadata = []report.Group{
		{Name: "map", Members: 5, MembersUp: 4, Down: []string{"map-3"}, Quorum: true, Used: 2e6, Quota: 8e9},
		{Name: "catalog1", Members: 5, MembersUp: 2, Down: []string{"x", "y", "z"}},
	}
	s.Add(append(s.Metadata[0].Problems(), s.Metadata[1].Problems()...)...)
	s.Add(report.Problem{Kind: report.Unreadable, Severity: report.Error, Text: "bucket/<script>"})
	v := visit(sample)
	v.login(access, secret)
	page := v.get("/view").Body.String()
	for _, want := range []string{"Metadata is out of service", "catalog1 has no quorum", "4 of 5", "map-3", "regrow meta", "bucket/&lt;script&gt;"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page does not say %q", want)
		}
	}
}

func TestAMarginThatACutLinkLowersIsNotGreen(t *testing.T) {
	s := &report.Status{Healthy: true, ToleratedFailures: 10, StripesByMargin: map[int]int64{2: 5, 10: 5}}
	if body := page(t, monitor.Sample{Status: s}, `2<td class="rest warning"`); strings.Count(body, "rest good") != 1 {
		t.Error("the whole stripes are not the only green ones")
	}
}

func TestThePageSaysThatRequestsFailWithoutTheLedgers(t *testing.T) {
	s := &report.Status{Sites: []report.Site{{Name: "a", Reachable: true}}, Metadata: []report.Group{{Ledgers: true, Members: 5, MembersUp: 2}}}
	s.Add(s.Metadata[0].Problems()...)
	body := page(t, monitor.Sample{Status: s, Paces: []monitor.Pace{{}}}, "writes fail", "nothing queued", "with <code>regrow ledger</code>, or")
	if strings.Contains(body, "not started") || strings.Contains(body, "`") {
		t.Errorf("the page waits for a repair that nothing needs, or shows backticks: %s", body)
	}
}

func TestAdviceStaysText(t *testing.T) {
	s := new(report.Status)
	s.Add(report.Problem{Text: "the key a`b`c", Action: "<b>Run `<i>` on a`b"})
	page(t, monitor.Sample{Status: s}, "the key a`b`c", "&lt;b&gt;Run <code>&lt;i&gt;</code> on a`b")
}

func TestRightSignInsUseUpNoAttemptsAndMayHaveSpaces(t *testing.T) {
	v := visit(rackDown())
	for i := range 3 * triesAtOnce {
		if code := v.login(" "+access+"\t", secret+" \n"); !v.signedIn() {
			t.Fatalf("sign-in %d got status %d", i, code)
		}
	}
}

func TestThePagePromisesNothingWhileAnAnswerIsLate(t *testing.T) {
	late := monitor.Sample{Status: &report.Status{Healthy: true, ToleratedFailures: 10}, Late: true}
	if body := page(t, late, `<h2 class="warning">Waiting for an answer`); strings.Contains(body, "Healthy") || strings.Contains(body, "may fail") {
		t.Errorf("it is as sure as before: %s", body)
	}
}

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/regrow-archive/regrow/test/labtest"
)

// startConsole runs `regrow console` until stop is called or the test ends.
func startConsole(t *testing.T, c *labtest.Cluster, flags ...string) (url string, stop func()) {
	t.Helper()
	args := append([]string{"console", "--json", "--dir", c.Dir, "--listen", "127.0.0.1:0"}, flags...)
	cmd := exec.Command(labtest.Binary(t), args...)
	cmd.Stderr = t.Output()
	out, err := cmd.StdoutPipe()
	c.Must(err)
	c.Must(cmd.Start())
	stop = func() {
		if cmd.ProcessState == nil {
			c.Must(cmd.Process.Signal(syscall.SIGTERM))
			c.Must(cmd.Wait())
		}
	}
	t.Cleanup(stop)
	var started struct{ URL string }
	c.Must(json.NewDecoder(out).Decode(&started))
	return started.URL, stop
}

// browser is one tab of headless Chromium.
type browser struct {
	*labtest.Cluster
	ctx context.Context
}

func startBrowser(t *testing.T, c *labtest.Cluster) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0)) // as root it does not start otherwise
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := browser{c, ctx}
	b.do(chromedp.EmulateViewport(1440, 900))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) { b.Must(chromedp.Do(b.ctx, steps...)) }

// await waits, without reloading the page, until a JavaScript expression is true.
// In it, count and text stand for what a CSS selector finds.
func (b browser) await(expression string) {
	script := `{
		const count = s => document.querySelectorAll(s).length;
		const text = s => [...document.querySelectorAll(s)].map(e => e.innerText).join(" ");
		(` + expression + `) ? "" : "the page says: " + document.body.innerText
	}`
	b.Eventually(expression, func() error {
		complaint, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script))
		if complaint != "" {
			return fmt.Errorf("%s", strings.Join(strings.Fields(complaint), " "))
		}
		return err
	})
}

func (b browser) signIn(access, secret string) {
	b.do(chromedp.SendKeys(chromedp.CSS("[name=access]"), access), chromedp.SendKeys(chromedp.CSS("[name=secret]"), secret),
		chromedp.Click(chromedp.CSS("button")))
}

func TestTheConsoleFollowsARackFailure(t *testing.T) {
	c := labtest.Start(t, "--profile", "mbr")
	c.Fill(200e6, labtest.Mixed)
	url, stopConsole := startConsole(t, c)
	b, key := startBrowser(t, c), c.File()

	b.do(chromedp.Navigate(url))
	b.signIn(key.AccessKey, "not the secret")
	b.await(`text("[role=alert]").includes("not this cluster's root key") && count(".node") == 0`)
	b.signIn(key.AccessKey, key.SecretKey)
	nodes := len(c.Processes("node", ""))
	b.await(fmt.Sprintf(`text("#verdict h2") == "Healthy" && count(".rack .node.up") == %d`, nodes))
	b.await(`getComputedStyle(document.querySelector(".board")).display == "grid"`)

	// So small a budget keeps the repair going until the test lifts it.
	c.Run("repair", "limit", "5kB", "--links")
	traffic := c.Load(c.Clients)
	rack := c.Rack(c.Sites[1], 2)
	c.Lab("destroy", rack...)
	b.await(fmt.Sprintf(`count(".rack.hurt") == 1 && count(".rack.hurt .node.dead") == %d && count("[title^=%s].dead") == 1`,
		len(rack), rack[0]))
	b.await(`text("#verdict h2") == "Healing" && count("#repair .job") > 0 && text("#limit").includes("link budget")`)
	b.await(`count("#margins .warning") > 0 && /Repair ends in\s+\d/.test(text("#summary"))`)
	b.await(`/[1-9]/.test(text(".link span.repair")) && /[1-9]/.test(text(".link span.foreground"))`)
	b.await(`/[1-9]/.test(text("#requests .reads")) && /[1-9]/.test(text("#requests .writes")) && /[1-9]/.test(text("#scrub .pace"))`)
	b.await(`count("#disks .track") == 4 && count(".loss .warning") == 1`)
	if out := string(c.Run("status", "--detail")); !strings.Contains(out, rack[0]) || !strings.Contains(out, "Limited by") {
		t.Errorf("regrow status does not tell of the failure:\n%s", out)
	}

	c.Run("repair", "limit", "0", "--links")
	b.await(`text("#verdict h2") == "Healthy" && count("#repair .job") == 0 && count("#margins .warning") == 0`)
	b.await(fmt.Sprintf(`count(".rack .node.rebuilt") == %d && text("#losses").includes(%q)`, len(rack), rack[0]))
	traffic.StopClean()
	b.await(`count("#bill .charge") == 4 && /Measured\s+[\d.]+\s+[\d.]+ MB/.test(text("#bill"))`)

	b.do(chromedp.Click(chromedp.CSS("header button")))
	b.await(`count("[name=secret]") == 1 && count(".node") == 0`)
	b.signIn(key.AccessKey, key.SecretKey)
	b.await(`count("#verdict") == 1 && document.getElementById("offline").hidden`)
	stopConsole()
	b.await(`!document.getElementById("offline").hidden`)
}

package status_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/regrow-archive/regrow/test/fixture"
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

func TestTheConsoleFollowsARackFailure(t *testing.T) {
	c := labtest.Start(t, "--profile", "mbr")
	c.Fill(200e6, labtest.Mixed)
	url, stopConsole := startConsole(t, c)
	b, key := fixture.StartBrowser(t, c), c.File()

	b.Do(chromedp.Navigate(url))
	b.SignIn(key.AccessKey, "not the secret")
	b.Await(`text("[role=alert]").includes("not this cluster's root key") && count(".node") == 0`)
	b.SignIn(key.AccessKey, key.SecretKey)
	nodes := len(c.Processes("node", ""))
	b.Await(fmt.Sprintf(`text("#verdict h2") == "Healthy" && count(".rack .node.up") == %d`, nodes))
	b.Await(`getComputedStyle(document.querySelector(".board")).display == "grid"`)

	// So small a budget keeps the repair going until the test lifts it.
	c.Run("repair", "limit", "5kB", "--links")
	traffic := c.Load(c.Clients)
	rack := c.Rack(c.Sites[1], 2)
	c.Lab("destroy", rack...)
	b.Await(fmt.Sprintf(`count(".rack.hurt") == 1 && count(".rack.hurt .node.dead") == %d && count("[title^=%s].dead") == 1`,
		len(rack), rack[0]))
	b.Await(`text("#verdict h2") == "Healing" && count("#repair .job") > 0 && text("#limit").includes("link budget")`)
	b.Await(`count("#margins .warning") > 0 && /Repair ends in\s+\d/.test(text("#summary"))`)
	b.Await(`/[1-9]/.test(text(".link span.repair")) && /[1-9]/.test(text(".link span.foreground"))`)
	b.Await(`/[1-9]/.test(text("#requests .reads")) && /[1-9]/.test(text("#requests .writes")) && /[1-9]/.test(text("#scrub .pace"))`)
	b.Await(`count("#disks .track") == 4 && count(".loss .warning") == 1`)
	if out := string(c.Run("status", "--detail")); !strings.Contains(out, rack[0]) || !strings.Contains(out, "Limited by") {
		t.Errorf("regrow status does not tell of the failure:\n%s", out)
	}

	c.Run("repair", "limit", "0", "--links")
	b.Await(`text("#verdict h2") == "Healthy" && count("#repair .job") == 0 && count("#margins .warning") == 0`)
	b.Await(fmt.Sprintf(`count(".rack .node.rebuilt") == %d && text("#losses").includes(%q)`, len(rack), rack[0]))
	traffic.StopClean()
	b.Await(`count("#bill .charge") == 4 && /Measured\s+[\d.]+\s+[\d.]+ MB/.test(text("#bill"))`)

	b.Do(chromedp.Click(chromedp.CSS("header button")))
	b.Await(`count("[name=secret]") == 1 && count(".node") == 0`)
	b.SignIn(key.AccessKey, key.SecretKey)
	b.Await(`count("#verdict") == 1 && document.getElementById("offline").hidden`)
	stopConsole()
	b.Await(`!document.getElementById("offline").hidden`)
}

package status_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// startConsole runs `regrow console` until stop is called or the test ends.
func startConsole(t *testing.T, c *labtest.Cluster, flags ...string) (url string, stop func()) {
	t.Helper()
	_, url, stop = startConsoleProcess(t, c, flags...)
	return url, stop
}

func startConsoleProcess(t *testing.T, c *labtest.Cluster, flags ...string) (_ *os.Process, url string, stop func()) {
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
	return cmd.Process, started.URL, stop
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
	fitsAPhone(b)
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

// fitsAPhone demands that nothing lies past the edge of its card, or of the screen.
func fitsAPhone(b fixture.Browser) {
	b.Do(chromedp.EmulateViewport(375, 700))
	defer b.Do(chromedp.EmulateViewport(1440, 900))
	b.Screenshot("phone")
	b.Await(`innerWidth == 375 && [document.documentElement, ...document.querySelectorAll(".card")].every(e => e.scrollWidth <= e.clientWidth)`)
}

// lacks is an expression for await.
func lacks(pattern string) string { return fmt.Sprintf(`!/%s/.test(text("body"))`, pattern) }

func signInAsViewer(b fixture.Browser) {
	password, err := os.ReadFile(pki.ViewerFile(b.PKI()))
	b.Must(err)
	b.SignIn("viewer ", " "+strings.TrimSpace(string(password)))
}

func openConsole(t *testing.T, c *labtest.Cluster) (_ fixture.Browser, url string, stop func()) {
	url, stop = startConsole(t, c)
	b := fixture.StartBrowser(t, c)
	b.Do(chromedp.Navigate(url))
	signInAsViewer(b)
	b.Await(`text("#verdict h2") == "Healthy" && text("#verdict").includes("any 10 nodes may fail")`)
	return b, url, stop
}

func TestTheConsoleStatesOnlyWhatItKnows(t *testing.T) {
	c := labtest.Start(t, "--nodes-per-site", "14", "--dead-after", "1h")
	c.Fill(20e6, labtest.Mixed)
	b, _, _ := openConsole(t, c)

	c.Lab("cut", "c", "--to", "d")
	b.Await(`text("#verdict h2") == "A link is cut" && count(".link.down") == 2 && /56\s+of 56/.test(text("#answering"))`)
	b.Screenshot("link")
	c.Lab("join", "c")

	c.Lab("cut", "a")
	b.Await(`text("#verdict h2") == "A site is out" && /42\s+of 56; no word of 14/.test(text("#answering")) && count(".link.down") == 6`)
	b.Await(`text("#verdict").includes("can still read, and their writes go to 3 sites") && ` + lacks("may fail"))
	b.Screenshot("site")

	c.Lab("cut", "b")
	b.Await(`text("#verdict h2") == "2 sites are out" && text("#verdict").includes("cannot commit") && !text("body").includes("still commit")`)
	b.Await(`text("#verdict h2") == "2 sites are out" && ["#room", "#garbage"].every(s => /unknown/.test(text(s))) && ["#answering", "#stored", "#lowest", "#ends"].every(s => /unknown/.test(text(s))) && ` +
		lacks(`[Nn]othing (is )?(stored|queued)|Nothing has been|\b0 B|0% full`))
	b.Screenshot("two-sites")

	c.Lab("join", "a")
	c.Lab("join", "b")
	b.Await(`text("#verdict h2") == "Healthy" && count(".link.down") == 0`)
	c.Lab("down")
	b.Await(`text("#verdict h2") == "No answer" && count(".board.stale") == 1 && text("#verdict").includes("are old") && ` + lacks("Healthy|may fail"))
	b.Screenshot("down")
}

func TestTheConsoleNamesDeadNodesAndPromisesNothingBesideThem(t *testing.T) {
	c := labtest.Start(t, "--nodes-per-site", "14")
	c.Fill(20e6, labtest.Mixed)
	b, first, stopConsole := openConsole(t, c)
	b.Await(fmt.Sprintf(`/%s\s+%d\s+[\d.]+ MB/.test(text(".bucket")) && /[\d.]+ GB/.test(text("#room"))`, labtest.Bucket, len(c.Stored)))
	b.Screenshot("healthy")

	process, second, _ := startConsoleProcess(t, c)
	b.Do(chromedp.Navigate(second))
	signInAsViewer(b)
	b.Await(`count("#verdict") == 1`)
	c.Must(process.Signal(syscall.SIGSTOP))
	func() { // the page drops its verdict before it gives up on the console
		defer process.Signal(syscall.SIGCONT)
		b.Await(`!document.getElementById("verdict").checkVisibility() && document.getElementById("offline").hidden`)
	}()
	b.Do(chromedp.Navigate(first))
	b.Await(`count("#verdict") == 1`) // the second console has not signed it out

	c.Run("repair", "pause")
	c.Lab("destroy", "a-node001", "a-node005")
	b.Await(`text("#losses").includes("a-node005") && text("#ends").includes("paused") && ` + lacks("may fail"))
	b.Screenshot("paused")
	fitsAPhone(b)

	c.Lab("kill", labtest.Names(append(c.Processes("node", "b"), c.Processes("node", "c")...))...)
	b.Await(`count(".node.dead[title]") == 30 && text("#lowest").includes("may be unreadable") && ` + lacks("may fail|full speed|losses survived|of 0 B"))
	b.Screenshot("unreadable")

	stopConsole()
	b.Await(`!document.getElementById("offline").hidden && !document.getElementById("verdict").checkVisibility()`)
}

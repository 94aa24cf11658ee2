package topology_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/node/drive"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Three of a lab's nodes move to a machine with a pki folder of its own. The disk of one is not mounted.
func TestOneCommandRunsAMachinesNodesAndTheyRenewTheirCertificates(t *testing.T) {
	c := labtest.Start(t, slices.Concat(strings.Fields(fixture.SmallAndEager), []string{"--dead-after", "15m"})...)
	nodes, machine := c.Processes("node", c.Sites[0])[:3], otherFileSystem(t, c.Dir)
	names, keys := labtest.Names(nodes), filepath.Join(machine, "pki")
	c.Lab("kill", names...)
	for _, part := range []string{"trust", "identity/" + names[0], "identity/" + names[1], "identity/" + names[2]} {
		c.Must(os.CopyFS(filepath.Join(keys, part), os.DirFS(filepath.Join(string(c.PKI()), part))))
	}
	mount := func(p labtest.Process) { c.Must(os.Symlink(p.Dir, filepath.Join(machine, p.Name))) }
	mount(nodes[0])
	mount(nodes[1])
	c.Must(os.Mkdir(filepath.Join(machine, names[2]), 0o700))

	log, err := os.Create(filepath.Join(machine, "log"))
	c.Must(err)
	all := exec.CommandContext(t.Context(), labtest.Binary(t), "node", "--all", "--pki", keys, "--dir", machine)
	all.Stderr, all.Cancel, all.SysProcAttr = log, func() error { return all.Process.Signal(syscall.SIGTERM) }, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	c.Must(all.Start())
	t.Cleanup(func() { all.Wait() })
	answer := func(want ...bool) *report.Status {
		return c.Await(fmt.Sprint("the nodes answer ", want), func(s *report.Status) bool {
			return slices.EqualFunc(names, want, func(name string, up bool) bool { return labtest.Node(s, name).Answers() == up })
		})
	}
	answer(true, true, false)
	said, _ := os.ReadFile(log.Name())
	if files, _ := os.ReadDir(filepath.Join(machine, names[2])); len(files) > 0 || !strings.Contains(string(said), "no disk is mounted") {
		t.Errorf("without its disk, a node has made %v, and the log is\n%s", files, said)
	}

	c.Must(os.WriteFile(filepath.Join(machine, names[1]+".off"), nil, 0o600))
	c.Must(os.Remove(filepath.Join(machine, names[2])))
	mount(nodes[2])
	if got, want := labtest.Node(answer(true, false, true), names[1]).Drive, drive.Under(nodes[1].Dir); got != want {
		t.Errorf("the status gives the stopped node's disk as %+v, not %+v", got, want)
	}

	time.Sleep(time.Second) // certificates end on whole seconds
	var renewal struct{ Waiting []string }
	c.Must(json.Unmarshal(c.Run("certs", "renew", "--json"), &renewal))
	if !slices.Contains(renewal.Waiting, names[1]) {
		t.Errorf("it waits only for %v", renewal.Waiting)
	}
	c.Must(os.Remove(filepath.Join(machine, names[1]+".off")))
	answer(true, true, true)
	for _, name := range names {
		c.Eventually(name+" has its new certificate", func() error {
			here, err := os.ReadFile(filepath.Join(keys, "identity", name, "cluster.pem"))
			if there, _ := os.ReadFile(filepath.Join(string(c.PKI()), "identity", name, "cluster.pem")); err == nil && string(here) != string(there) {
				return fmt.Errorf("it has another")
			}
			return err
		})
	}
	c.Eventually("every process is known to have its certificates", func() error {
		if c.Must(json.Unmarshal(c.Run("certs", "renew", "--within", "0", "--json"), &renewal)); len(renewal.Waiting) > 0 {
			return fmt.Errorf("it waits for %v", renewal.Waiting)
		}
		return nil
	})
}

// otherFileSystem gives a folder in which a link to dir looks like a mount.
func otherFileSystem(t *testing.T, dir string) string {
	for _, place := range []string{"/dev/shm", "/var/tmp"} {
		folder, err := os.MkdirTemp(place, "regrow-machine")
		if err != nil {
			continue
		}
		t.Cleanup(func() { os.RemoveAll(folder) })
		if link := filepath.Join(folder, "lab"); os.Symlink(dir, link) == nil && drive.CheckMounted(link) == nil {
			return folder
		}
	}
	t.Fatal("this needs two file systems")
	return ""
}

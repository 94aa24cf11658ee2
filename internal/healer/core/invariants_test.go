package core

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestEveryReasonToStopHasAStory(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	var stories strings.Builder
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		stories.Write(text)
	}
	for _, r := range reasons {
		if !strings.Contains(stories.String(), fmt.Sprintf("reason=%q", r.text)) {
			t.Errorf("no job stops because %s", r.text)
		}
	}
}

// event does to a core what no real event should.
type event func(*Core)

func (e event) applyTo(c *Core) { e(c) }

func TestABrokenInvariantIsNoticed(t *testing.T) {
	early := &job{state: Swapping, pass: new(pass), calls: []*call{{}}} // it has not listed to the end
	for says, breakIt := range map[string]func(*Core){
		"is swapping":         func(c *Core) { c.jobs[1], c.calls[1] = early, early.calls[0] },
		"0 calls under way":   func(c *Core) { c.calls[1] = new(call) },
		"the links have":      func(c *Core) { c.crossing++ },
		"booked for no batch": func(c *Core) { c.nodes = []*node{{Process: new(topology.Process), booked: booking{memory: 1}}} },
	} {
		c := New(0, Defaults())
		breakIt(c)
		if err := c.check(Tick{}); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want an error that says %q", err, says)
		}
	}
	defer func() {
		if broken := fmt.Sprint(recover()); !strings.Contains(broken, "is swapping") {
			t.Errorf("a step that breaks its job ends with %s", broken)
		}
	}()
	New(0, Defaults()).Step(time.Time{}, event(func(c *Core) { c.touched = early }))
}

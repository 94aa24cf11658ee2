package census

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Each story has a letter for each of a volume's twelve copies, three to a site: its node has the file (h), lacks it (-), is
// silent (s), lacks it on a new disk (n), or says that it has every position (l).
func TestHowMuchAListOfFilesIsWorth(t *testing.T) {
	for story, want := range map[string]string{
		"hhhhhhhhhhhh": "whole",
		"ssshshhshhhh": "whole",
		"hhhhhhhhhhh-": "whole",
		"hhhhhhhhhh--": "sure",
		"sssssshsshss": "sure",
		"hhh---------": "listed",
		"l-----------": "listed",
		"------------": "absent",
		"sssssssss---": "unknown",
		"ssssssnnn---": "unknown",
		"sssssssssshh": "unknown",
		"-nsnsnsnsnsn": "unknown", // its one witness may be on an old copy of its disk
		"--snsnsnsnsn": "absent",
	} {
		judgeStory(t, story, want)
	}
}

// A story may also have holders that lack the file and have found damage (d), run 0.2.1 and name a rotten segment (r), or
// have found damage only in another volume (o).
func TestWhoMayOpenTheLogOnAList(t *testing.T) {
	for story, want := range map[string]string{
		"hhhhhhhhhhhh": "anyone",
		"------------": "anyone",
		"oooooooooooo": "anyone",
		"hhhhhhhhhhhs": "restore, without 12",
		"hnhhhhhhhhhh": "restore, without 2",
		"dhhhhhhhhhhh": "restore, without 1",
		"rhhhhhhhhhhh": "restore, without 1",
		"-ss-ssssssss": "restore, without 10 11 12 2 3 5 6 7 8 9", // the two may be on old copies of their disks
		"--sndddddddd": "restore, without 3 4 10 11 12 5 6 7 8 9",
		"-ddddddddddd": "accept-loss",
		"dddddddddddd": "accept-loss",
		"rrrrrrrrrrrr": "accept-loss",
		"dddsssssssss": "accept-loss",
		"dnsdssssssss": "accept-loss",
		"-nddnddndddd": "accept-loss",
	} {
		c, m, said := tellStory(t, story)
		files, err := Files(c, m, said, 4)
		got := "anyone"
		switch {
		case err != nil && want == "accept-loss": // which is stricter still
			continue
		case err != nil:
			got = err.Error()
		case files.Erased != nil:
			got = "accept-loss"
		case files.Doubtful != nil:
			got = "restore, without " + strings.Join(files.Doubtful.Names(), " ")
		}
		if got != want {
			t.Errorf("%s: it takes %s, want %s", story, got, want)
		}
	}
}

// Or the checkpoint that made up for one loss would excuse the next.
func TestEachLossOfAVolumeHasItsOwnID(t *testing.T) {
	c, m, said := tellStory(t, "dddddddddddd")
	id := func() uint64 {
		files, err := Files(c, m, said, 4)
		if err != nil || files.Erased == nil {
			t.Fatalf("it gives %+v, %v", files, err)
		}
		return files.Erased.ID
	}
	first, again := id(), id()
	said[0].Damage[1][1]++
	if later := id(); first != again || first == later {
		t.Errorf("one loss has the ids %d and %d, and the next has %d", first, again, later)
	}
}

func tellStory(t *testing.T, story string) (*topology.Cluster, Layout, map[topology.SiteID]protocol.FilesOfSite) {
	c := &topology.Cluster{Profile: "local", PerSite: 10, CopiesUpTo: 1}
	v := &volume.Volume{ID: 1, Shape: c.Shape(4).Copies()}
	m := Layout{Volumes: map[volume.ID]*volume.Volume{1: v}, Next: 2, Disks: map[topology.NodeID]uint32{}}
	for site := range topology.SiteID(4) {
		c.Sites, v.Sites = append(c.Sites, &topology.Site{ID: site}), append(v.Sites, site)
		for range 3 {
			id := topology.NodeID(len(v.Nodes) + 1)
			c.Sites[site].Nodes = append(c.Sites[site].Nodes, &topology.Process{Name: fmt.Sprint(id), ID: id, Site: site, Role: topology.Node})
			v.Nodes, m.Disks[id] = append(v.Nodes, id), 7
		}
	}
	c.Index()
	file := []stripe.Entry{{ID: stripe.Blob{stripe.FirstLedgerByte}.Stripe(stripe.FirstReserved), Length: 960}}
	ask := func(_ context.Context, n *topology.Process, _ protocol.FilesAfter) (*protocol.FilesOfNode, error) {
		own, answer := code.Position(slices.Index(v.Nodes, n.ID)), &protocol.FilesOfNode{Disk: 7}
		for p := range v.Everywhere().All() {
			if story[own] == 'l' || story[own] == 'h' && p == own {
				answer.Slots = append(answer.Slots, protocol.FilesOfSlot{Slot: v.Slot(p), Files: file})
			}
		}
		switch story[own] {
		case 'd':
			answer.Damage = protocol.Damage{v.ID: 5}
		case 'o':
			answer.Damage = protocol.Damage{v.ID + 1: 5}
		case 'r':
			answer.Rotten = []protocol.FilesOfSlot{{Slot: v.Slot(own), Files: file}}
		}
		if story[own] == 'n' && own%2 == 0 { // or its list is cut short
			answer.More = true
		} else if story[own] == 'n' {
			answer.Disk++
		} else if story[own] == 's' {
			return nil, errors.New("silent")
		}
		return answer, nil
	}
	said := make(map[topology.SiteID]protocol.FilesOfSite)
	for _, site := range c.Sites {
		said[site.ID] = SiteFiles(t.Context(), site, m, ask)
	}
	return c, m, said
}

func judgeStory(t *testing.T, story, want string) {
	c, m, said := tellStory(t, story)
	got := "listed"
	switch files, err := Files(c, m, said, 4); {
	case err != nil:
		got = "unknown"
	case len(files.All) == 0:
		got = "absent"
	case files.All[0].Whole:
		got = "whole"
	case files.All[0].Sure:
		got = "sure"
	}
	if got != want {
		t.Errorf("%s: it is %s, want %s", story, got, want)
	}
	m.Volumes, m.Next = nil, 1
	if _, err := Files(c, m, said, 4); want == "whole" && err == nil {
		t.Errorf("%s: a map from before the volume is believed", story)
	}
}

// The node has one file to a page.
func TestANodeCountsOnlyIfAllItsPagesAreHad(t *testing.T) {
	for name, c := range map[string]struct {
		pages, failsAt, newDiskAt, listed int
		silent                            bool
	}{
		"several":            {pages: 3, listed: 3},
		"the most":           {pages: mostPages, listed: mostPages},
		"too many":           {pages: mostPages + 1, listed: mostPages, silent: true},
		"one fails":          {pages: 3, failsAt: 3, listed: 2, silent: true},
		"a new disk between": {pages: 3, newDiskAt: 2, listed: 1, silent: true},
	} {
		ask := func(_ context.Context, _ *topology.Process, after protocol.FilesAfter) (*protocol.FilesOfNode, error) {
			number := int(after.File[1]) + 1
			file := stripe.Entry{ID: stripe.Blob{stripe.FirstLedgerByte, byte(number)}.Stripe(stripe.FirstReserved)}
			page := &protocol.FilesOfNode{Slots: []protocol.FilesOfSlot{{Files: []stripe.Entry{file}}}, More: number < c.pages}
			if number == c.failsAt {
				return nil, errors.New("silent")
			} else if number == c.newDiskAt {
				page.Disk++
			}
			return page, nil
		}
		said := SiteFiles(t.Context(), &topology.Site{Nodes: []*topology.Process{{ID: 1}}}, Layout{}, ask)
		if len(said.Held) != c.listed || (len(said.Silent) > 0) != c.silent {
			t.Errorf("%s: %d files are listed, and the silent are %v", name, len(said.Held), said.Silent)
		}
	}
}

package report

import (
	"strings"
	"testing"
	"time"
)

func TestTheLimitIsWhatIsSaturated(t *testing.T) {
	site := func(name string, disks ...DiskUse) Site {
		s := Site{Name: name}
		for _, u := range disks {
			s.Disks.Add("node", u)
		}
		return s
	}
	busyWithClientsAlone := site("a", DiskUse{Clients: 1})
	for _, c := range []struct {
		disks    []DiskUse
		linkWait float32
		want     string
	}{
		{[]DiskUse{{0.2, 0.7, 0}, {0.1, 0.6, 0}}, 0.3, "the disks of site b"},
		{[]DiskUse{{0.7, 0.3, 0}}, 0, "the disks of site b, which spend most"},
		{[]DiskUse{{0, 0.9, 0}, {0, 0.1, 0}}, 0, "the busiest disks of site b"},
		{[]DiskUse{{0, 0.9, 0}, {0, 0.1, 0}}, 0.9, "the link budget"},
		{[]DiskUse{{0, 0.1, 0.9}}, 0.1, "processors or the network"},
	} {
		if got := Limit([]Site{busyWithClientsAlone, site("b", c.disks...)}, c.linkWait); !strings.HasPrefix(got, c.want) {
			t.Errorf("%v and a link wait of %v: %q", c.disks, c.linkWait, got)
		}
	}
}

func TestADisksUseDoesNotDependOnHowOftenItIsPolled(t *testing.T) {
	for _, every := range []time.Duration{10 * time.Millisecond, time.Second, time.Minute} {
		var u DiskUse
		for range 1 + 10*useMemory/every {
			u = u.After(every, every/4, every/2, 0)
		}
		if u.Busy() < 0.74 || u.Busy() > 0.76 {
			t.Errorf("every %v: %+v", every, u)
		}
	}
}

func TestDisksThatClientsFillAreNamedThoughRepairHardlyGetsThem(t *testing.T) {
	site := Site{Name: "a"}
	site.Disks.Mean = DiskUse{Clients: 0.96, Repair: 0.03}
	if limit := Limit([]Site{site}, 0); limit != "the disks of site a, which spend most of their time on clients" {
		t.Errorf("limited by %q", limit)
	}
}

func TestDisksAreNotBlamedForNodesThatWaitForAProcessor(t *testing.T) {
	site := Site{Name: "a", Processors: 0.97}
	site.Disks.Mean = DiskUse{Clients: 0.3, Repair: 0.6}
	if limit := Limit([]Site{site}, 0); limit != "the processors of site a's nodes" {
		t.Errorf("limited by %q", limit)
	}
}

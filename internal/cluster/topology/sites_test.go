package topology

import (
	"fmt"
	"strings"
	"testing"
)

const processesOfSite = `gateways: [{name: %[1]s-gw, addr: "%[1]s:1", s3: "%[1]s:2"}]%[2]shealers: [{name: %[1]s-healer, addr: "%[1]s:3"}]%[2]s` +
	`racks: [{name: r, nodes: [{name: "%[1]s{10..29}", addr: "%[1]s:{10..29}", capacity: 1TB}]}]`

func flowSite(name, more string) string {
	return fmt.Sprintf("  - {name: %[1]s, "+processesOfSite+more+"}\n", name, ", ")
}

func plus(sites ...string) string {
	return strings.Replace(small, "\netcd:", "\n"+strings.Join(sites, "")+"etcd:", 1)
}

func TestAStateIsSetAndTheRestOfTheFileKept(t *testing.T) {
	block := fmt.Sprintf("  - name: d # Århus\n    # state: unknown\n    "+processesOfSite+"\n", "d", "\n    ")
	for _, text := range []string{
		plus(block), plus(block + "    state: 'active' # für jetzt\n"), plus(flowSite("d", "")), plus(flowSite("d", ", state: active")),
		strings.ReplaceAll(plus(block), "\n", "\r\n"),
	} {
		was := mustParse(t, text)
		for _, state := range []SiteState{Draining, Active, Retired} {
			next, err := WithSiteState(text, "d", state)
			if err != nil {
				t.Fatal(err)
			}
			is := mustParse(t, next)
			if is.Site("d").State != state || strings.Count(next, "#") != strings.Count(text, "#") || state == Active && Compare(was, is) != nil {
				t.Errorf("for %v:\n%s", state, next)
			}
			text = next
		}
		if c := mustParse(t, text); c.Process("d-gw") != nil || len(c.LiveSites()) != 3 {
			t.Error("a retired site has processes")
		}
	}
}

func TestWhichListsOfSitesAreRead(t *testing.T) {
	var five []string
	for _, name := range strings.Fields("d e f g h") {
		five = append(five, flowSite(name, ""))
	}
	const retired = "  - {name: x, state: retired}\n"
	inA := func(text, state string) string {
		return strings.Replace(text, "- name: a\n", "- name: a\n    state: "+state+"\n", 1)
	}
	for text, want := range map[string]string{
		plus(append(five, retired)...):           "<nil>",
		plus(append(five, flowSite("i", ""))...): "there are 9 sites",
		plus(retired, flowSite("x", "")):         "a retired site has the name",
		plus(flowSite("d", ", state: drained")):  "use active, draining or retired",
		inA(small, "draining"):                   "only 2 sites would be active",
		inA(plus(five[0]), "retired"):            "is in site a, which is retired",
	} {
		if _, err := Parse("c.yaml", []byte(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAStampAllowsOnlySitesAtTheEnd(t *testing.T) {
	three, four, other := mustParse(t, small), mustParse(t, plus(flowSite("d", ""))), mustParse(t, plus(flowSite("e", "")))
	if three.Stamp().Check(four) != nil || four.Stamp().Agrees(three) != nil || !four.Stamp().Had(three.Stamp().Digest()) {
		t.Error("a site cannot be added")
	}
	if four.Stamp().Check(three) == nil || three.Stamp().Had(four.Stamp().Digest()) {
		t.Error("a site can be forgotten")
	}
	if four.Stamp().Agrees(other) == nil || four.Stamp().Had(other.Stamp().Digest()) {
		t.Error("two sites can have one id")
	}
}

package topology

import (
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/deploy"
)

func TestPlacementIsRefusedWhereItCannotHold(t *testing.T) {
	file := string(deploy.ClusterFile)
	pairs := strings.Replace(file, "placement: auto", "placement: pairs", 1)
	if c, err := Parse("c.yaml", []byte(pairs)); err != nil || c.Placement != Pairs {
		t.Fatalf("pairs gives %v", err)
	}
	for want, text := range map[string]string{
		"use spread or pairs":          strings.Replace(file, "placement: auto", "placement: triples", 1),
		"only with profile local":      strings.Replace(pairs, "profile: local", "profile: mbr", 1),
		"need 11 racks, and there are": strings.Replace(pairs, "fragments_per_site: 10", "fragments_per_site: 20", 1),
	} {
		if _, err := Parse("c.yaml", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

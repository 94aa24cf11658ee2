package report

import (
	"slices"
	"testing"
	"time"
)

func TestLateMembersAreBlamedOnlyWhileTheyAreFew(t *testing.T) {
	g := Group{Name: "map", Members: 5, MembersUp: 5, Quorum: true, Late: map[string]time.Duration{}}
	for _, step := range []struct {
		late   string
		blamed []string
	}{{"m1", []string{"m1"}}, {"m2", []string{"m1", "m2"}}, {"m3", []string{"map"}}} {
		g.Late[step.late] = time.Second
		var blamed []string
		for _, p := range g.Problems() {
			blamed = append(blamed, p.Subject)
		}
		if slices.Sort(blamed); !slices.Equal(blamed, step.blamed) {
			t.Errorf("with %v late, the problems are of %v", g.Late, blamed)
		}
	}
}

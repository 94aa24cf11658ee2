package report

import (
	"slices"
	"testing"
)

func TestOnlyErrorsEndHealthAndEachProblemIsListedOnce(t *testing.T) {
	down, lost := Problem{Kind: "a", Severity: Warning}, Problem{Kind: "b", Severity: Error}
	s := Status{Healthy: true}
	if s.Add(down, down); !s.Healthy {
		t.Error("a warning made the cluster unhealthy")
	}
	if s.Add(lost, down); s.Healthy || !slices.Equal(s.Problems, []Problem{lost, down}) {
		t.Errorf("healthy %v, with %+v", s.Healthy, s.Problems)
	}
}

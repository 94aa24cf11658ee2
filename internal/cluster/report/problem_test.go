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

func TestAGroupWarnsWhileThereIsMargin(t *testing.T) {
	for _, c := range []struct {
		group   Group
		want    []Kind
		healthy bool
	}{
		{Group{Quorum: true, Used: 79, Quota: 100}, nil, true},
		{Group{Quorum: true, Used: 79}, nil, true},
		{Group{Quorum: true, Used: 80, Quota: 100, Down: []string{"m"}}, []Kind{MemberDown, QuotaLow}, true},
		{Group{Down: []string{"l", "m", "n"}, Refusal: "timeout"}, []Kind{NoQuorum}, false},
		{Group{Quorum: true, Used: 100, Quota: 100, Full: true, Refusal: "no space"}, []Kind{QuotaFull}, false},
		{Group{Quorum: true, Refusal: "corrupt"}, []Kind{NotWritable}, false},
	} {
		s := Status{Healthy: true}
		s.Add(c.group.Problems()...)
		sameKind := func(p Problem, k Kind) bool { return p.Kind == k }
		if s.Healthy != c.healthy || !slices.EqualFunc(s.Problems, c.want, sameKind) {
			t.Errorf("%+v: healthy %v, with %+v", c.group, s.Healthy, s.Problems)
		}
	}
}

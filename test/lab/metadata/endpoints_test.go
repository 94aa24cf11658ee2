package metadata_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestApplyTakesOnlyEndpointsOfTheSameEtcd(t *testing.T) {
	own, other := "http://"+etcdtest.Start(t).Endpoints()[0], "http://"+etcdtest.Start(t).Endpoints()[0]
	c := labtest.Start(t, append(strings.Fields(fixture.TinySites), "--sites", "3", "--etcd", own)...)
	text, path := string(c.Run("topology")), filepath.Join(t.TempDir(), "next.yaml")
	apply := func(endpoint string, times int) (string, error) {
		c.Must(os.WriteFile(path, []byte(strings.Replace(text, own, endpoint, times)), 0o600))
		out, err := c.Try("apply", path, "--yes")
		return strings.Join(strings.Fields(fmt.Sprint(string(out), err)), " "), err
	}
	for _, groups := range []int{1, -1} {
		if said, err := apply(other, groups); err == nil || !strings.Contains(said, "another etcd") {
			t.Fatalf("another etcd's endpoint gives %s", said)
		}
	}
	if said, err := apply(own+"/", -1); err != nil {
		t.Errorf("another URL of the same etcd gives %s", said)
	}
}

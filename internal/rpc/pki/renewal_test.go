package pki

import (
	"bytes"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestAProcessTakesOnlyALaterCertificateOfItsAuthorityForItsOwnKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		c := &topology.Cluster{Name: "x", Sites: []*topology.Site{{Gateways: []*topology.Process{
			{Name: "g", Role: topology.Gateway, Addr: "a:1", S3Addr: "a:2"}, {Name: "h", Role: topology.Gateway, Addr: "b:1", S3Addr: "b:2"},
		}}}}
		operator, stranger, machine := Folder(t.TempDir()), Folder(t.TempDir()), Folder(t.TempDir())
		_, err := Init(operator, c, true)
		check(err)
		check(os.CopyFS(string(machine), os.DirFS(string(operator))))
		id, err := Load(machine, "g")
		check(err)
		first, ended := RenewalOf(operator, "g"), id.NotAfter()

		time.Sleep(300 * 24 * time.Hour)
		_, err = Init(stranger, c, true)
		check(err)
		_, err = Renew(operator, c, All)
		check(err)
		renewed := RenewalOf(operator, "g")
		for what, wrong := range map[string]Renewal{
			"another's": RenewalOf(operator, "h"), "a stranger's": RenewalOf(stranger, "g"), "junk": {"cluster": {1}}, "that for etcd": {"cluster": renewed["etcd"]},
		} {
			if id.Take(wrong) == nil || id.NotAfter() != ended {
				t.Errorf("it has taken %s", what)
			}
		}
		check(id.Take(renewed))
		check(id.Take(first))
		for _, p := range purposes {
			here, err := os.ReadFile(machine.pair("g", p))
			check(err)
			if there, _ := os.ReadFile(operator.pair("g", p)); !bytes.Equal(here, there) {
				t.Errorf("its file for %s is not the operator's", p)
			}
		}
		if !id.NotAfter().After(ended) || id.Refused() {
			t.Errorf("it shows a certificate that ends on %v", id.NotAfter())
		}
	})
}

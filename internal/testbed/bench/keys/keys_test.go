package keys

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

func TestARunChecksEveryAnswerThatItTimes(t *testing.T) {
	groups := []*clientv3.Client{ledgertest.Start(t), ledgertest.Start(t)}
	c := Catalog{Catalog: catalog.New(groups), Images: 5000}
	c.SetPatience(5 * time.Minute) // a busy machine must fail no call
	if err := c.Fill(t.Context(), 32, func(string, int, int) {}); err != nil {
		t.Fatal(err)
	}
	l := Load{Commits: 10, Lookups: 10, Pages: 2, Audited: auditRun, Checked: checkRun}
	r, err := c.Run(t.Context(), l, time.Second, time.Second/2)
	if err != nil || r.Failure != "" || len(r.Timeline) != 2 || r.Timings[0].Calls != 10 {
		t.Fatalf("%+v, error %v", r, err)
	}
	if _, err := groups[1].Delete(t.Context(), "r", clientv3.WithPrefix()); err != nil {
		t.Fatal(err)
	}
	c.Catalog = catalog.New(groups) // as another run would
	c.SetPatience(5 * time.Minute)
	if _, err := c.Run(t.Context(), l, time.Second, time.Second); !errors.Is(err, errWrong) {
		t.Fatalf("without the references: %v", err)
	}
}

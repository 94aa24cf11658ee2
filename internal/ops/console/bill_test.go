package console

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
)

func TestTheBillShowsNamesAsText(t *testing.T) {
	var m bill.Meter
	payer := bill.Account{Cause: bill.Reads, Bucket: "<script>", Key: "<b>"}
	m.Add(bill.Crossing{From: "a", To: "b", Bytes: 1234e9, PricePerGB: 0.02}, []bill.Share{{Account: payer, Weight: 1}})
	v := visit(rackDown())
	v.console = New(Options{
		Login: func(string, string) bool { return true }, Log: slog.New(slog.DiscardHandler), Latest: rackDown, Statement: m.Sheet().Statement,
	})
	v.login(access, secret)
	page := v.get("/view").Body.String()
	for _, want := range []string{"&lt;script&gt;", "&lt;b&gt;", "$24.68"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %s", want)
		}
	}
}

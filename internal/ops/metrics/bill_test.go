package metrics

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
)

func TestTheBillNeverFallsAndNamesNoClient(t *testing.T) {
	p, bytes := New(Owner{NotAfter: time.Now}), int64(0)
	p.Bill("lab", func() *bill.Statement {
		var m bill.Meter
		payer := bill.Account{Cause: bill.Reads, Bucket: "private", Key: "private"}
		m.Add(bill.Crossing{From: "a", To: "b", Bytes: bytes, PricePerGB: 0.5}, []bill.Share{{Account: payer, Weight: 1}})
		return m.Sheet().Statement()
	})
	for _, bytes = range []int64{8e9, 2e9} {
		w := httptest.NewRecorder()
		p.Handler().ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
		const want = `regrow_bill_dollars_total{cause="reads",cluster="lab",from="a",to="b"} 4`
		if text := w.Body.String(); !strings.Contains(text, want) || strings.Contains(text, `"private"`) {
			t.Errorf("with %d bytes, the metrics lack %s or name the client", bytes, want)
		}
	}
}

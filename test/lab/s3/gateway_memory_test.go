package s3_test

import (
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// gateway_memory is "the most that a gateway uses". Each request here is within the limit on XML, and names no real upload.
func TestXMLFromANarrowKeyStaysWithinTheGatewaysMemory(t *testing.T) {
	const gatewayMemory, requests = 2 << 30, 48
	x := startTools(t, "--sites", "3", "--nodes-per-site", "4", "--racks-per-site", "4", "--fragments-per-site", "4", "--profile", "mbr",
		"--gateways-per-site", "1", "--rtt", "0", "--node-memory", "512MB", "--dead-after", "5m", "--gateway-memory", "2GiB")
	client := load.NewClient(x.url(0), labtest.Bucket, x.newKey("--add", labtest.Bucket+"/in/"))
	defer client.Close()
	var all sync.WaitGroup
	for i := range 3 * requests {
		tags := 1<<20 - 10
		if i >= requests {
			tags = 1<<19 - 10 // the most that are parsed
		}
		body := "<C><Part>" + strings.Repeat("<a/>", tags) + "</Part></C>"
		all.Go(func() {
			_, err := client.Do(t.Context(), load.Request{
				Method: http.MethodPost, Key: "in/k", Query: url.Values{"uploadId": {"none"}}, Body: strings.NewReader(body), Size: int64(len(body)),
			})
			if err == nil {
				t.Error("an upload that does not exist was completed")
			}
		})
	}
	all.Wait()
	gateway, err := procfs.NewProc(x.Processes("gateway", x.Sites[0])[0].PID)
	x.Must(err)
	status, err := gateway.NewStatus()
	x.Must(err)
	fixture.AtMost(t, "peak MiB of the gateway", float64(status.VmHWM)/(1<<20), gatewayMemory>>20)
}

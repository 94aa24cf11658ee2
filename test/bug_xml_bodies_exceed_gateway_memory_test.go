package test

import (
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// gateway_memory is "the most that a gateway uses". Each request here is within the limit on XML, and names no real upload.
func TestXMLFromANarrowKeyStaysWithinTheGatewaysMemory(t *testing.T) {
	bug.Known(t, "xml_bodies_exceed_gateway_memory")
	const gatewayMemory, requests = 2 << 30, 48
	x := startTools(t, "--sites", "3", "--nodes-per-site", "4", "--racks-per-site", "4", "--fragments-per-site", "4", "--profile", "mbr",
		"--gateways-per-site", "1", "--rtt", "0", "--node-memory", "512MB", "--dead-after", "5m", "--gateway-memory", "2GiB")
	client := load.NewClient(x.url(0), labtest.Bucket, x.newKey("--add", labtest.Bucket+"/in/"))
	defer client.Close()
	body := "<C><Part>" + strings.Repeat("<a/>", 1<<20-10) + "</Part></C>"
	var all sync.WaitGroup
	for range requests {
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
	if status.VmHWM > gatewayMemory {
		t.Errorf("%d requests of 4 MiB took the gateway to %d MiB, and its gateway_memory is %d MiB", requests, status.VmHWM>>20, gatewayMemory>>20)
	}
}

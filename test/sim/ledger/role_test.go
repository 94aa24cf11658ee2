package ledger_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestEachRoleMayAskALedgerOnlyWhatItNeeds(t *testing.T) {
	labtest.Simulate(t, small+" --catalog-groups 2", func(t *testing.T, c *labtest.Cluster) {
		c.Must(put(t.Context(), c.Clients[0], "k", "text", nil))
		type request func(context.Context, *clientv3.Client) error
		do := func(op clientv3.Op) request {
			return func(ctx context.Context, catalog *clientv3.Client) error {
				_, err := catalog.Do(ctx, op)
				return err
			}
		}
		for name, r := range map[string]struct {
			request
			allowed string
		}{
			"read objects":    {do(clientv3.OpGet("o", clientv3.WithPrefix())), "a-gateway1 a-healer1"},
			"read S3 keys":    {do(clientv3.OpGet("k", clientv3.WithPrefix())), "a-gateway1"},
			"put a record":    {do(clientv3.OpPut("z", "")), "a-gateway1"},
			"drop a record":   {do(clientv3.OpDelete("o-absent")), "a-gateway1"},
			"lift tombstones": {do(clientv3.OpDelete("m-absent", clientv3.WithPrefix())), "a-gateway1"},
			"take a lease": {func(ctx context.Context, catalog *clientv3.Client) error {
				_, err := catalog.Grant(ctx, 5)
				return err
			}, "a-gateway1"},
		} {
			for _, caller := range []string{"a-gateway1", "a-healer1", "ledger-4", "map-1"} {
				identity, file := fixture.Stolen(c, caller)
				for _, group := range file.Groups[1:] {
					catalog, err := etcdclient.Dial(file, group, 0, identity, slog.New(slog.DiscardHandler))
					c.Must(err)
					ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
					if err := r.request(ctx, catalog); (err == nil) != strings.Contains(r.allowed, caller) {
						t.Errorf("%s asks to %s in %s: %v", caller, name, group.Name, err)
					}
					cancel()
					catalog.Close()
				}
			}
		}
		// The log has the S3 keys, and only a ledger may have it.
		for _, caller := range []string{"a-node001", "a-healer1", "a-gateway1", "console"} {
			identity, file := fixture.Stolen(c, caller)
			conn, err := etcdclient.DialLedger(func() *topology.Cluster { return file }, 0, identity, "ledger-4")
			c.Must(err)
			for _, method := range []string{"Supply", "Reports"} {
				err := conn.Invoke(t.Context(), "/regrow.Ledger/"+method, wrapperspb.Bytes(nil), new(wrapperspb.BytesValue))
				if status.Code(err) != codes.PermissionDenied {
					t.Errorf("%s calls %s: %v", caller, method, err)
				}
			}
			conn.Close()
		}
	})
}

func TestDeletingAThousandKeysTakesSixRoundTrips(t *testing.T) {
	const roundTrip, keys = 30 * time.Millisecond, 1000
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		objects := make([]load.Object, 2*keys)
		for i := range objects {
			objects[i] = load.Object{Key: fmt.Sprintf("tiles/%04d", i), Size: 10}
		}
		c.Must(c.Clients.PutAll(t.Context(), objects, load.Batch{Workers: 200}).Err())
		var trips float64
		for some := range slices.Chunk(objects, keys) {
			batch := []byte("<Delete>")
			for _, o := range some {
				batch = fmt.Appendf(batch, "<Object><Key>%s</Key></Object>", o.Key)
			}
			batch = append(batch, "</Delete>"...)
			sum, began := md5.Sum(batch), time.Now()
			answer, err := c.At("d")[0].Do(t.Context(), load.Request{
				Method: http.MethodPost, Query: url.Values{"delete": {""}}, Body: bytes.NewReader(batch), Size: int64(len(batch)),
				Header: http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(sum[:])}},
			})
			c.Must(err)
			result, _ := io.ReadAll(answer.Body)
			answer.Body.Close()
			took := float64(time.Since(began)) / float64(roundTrip)
			t.Logf("it took %.1f round trips", took)
			trips = max(trips, took)
			if deleted := bytes.Count(result, []byte("<Deleted>")); deleted != keys {
				t.Fatalf("%d were deleted: %.500s", deleted, result)
			}
		}
		left, err := c.Clients[0].List(t.Context(), "")
		if counted := ledgers(c.Status()).Objects; trips > 6 || len(left) > 0 || counted != 0 || err != nil {
			t.Errorf("after %.1f round trips, %d are listed and %d counted, %v", trips, len(left), counted, err)
		}
	})
}

func TestDeletesGoOnWhenMostLedgersAreFull(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		ctx := t.Context()
		writes := func(want int) {
			t.Helper()
			time.Sleep(2 * time.Second)
			for i, via := range c.Clients {
				if err := put(ctx, via, fmt.Sprint(want, "/", i), "text", nil); load.StatusOf(err) != want || want == 0 && err != nil {
					t.Errorf("gateway %d answers a PUT with %v, want status %d", i, err, want)
				}
			}
		}
		c.Sim.Disk("ledger-2").SetCrowded(true)
		c.Sim.Disk("ledger-3").SetCrowded(true)
		writes(0)
		if s := c.Status(); !strings.Contains(problem(s, report.QuotaLow, "ledgers"), "has used 100%") || ledgers(s).Objects != int64(len(c.Clients)) {
			t.Errorf("the status has %+v", s.Problems)
		}
		c.Sim.Disk("ledger-4").SetCrowded(true)
		writes(http.StatusInsufficientStorage)
		if s := c.Status(); problem(s, report.QuotaFull, "ledgers") == "" {
			t.Errorf("the status has %+v", s.Problems)
		}
		for i, via := range c.Clients {
			c.Must(via.Delete(ctx, fmt.Sprint("0/", i)))
		}
		c.Sim.Disk("ledger-4").SetCrowded(false)
		writes(0)
	})
}

func TestTheStatusSaysWhatTheLedgersWaitFor(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		c.Lab("kill", "ledger-1")
		c.Await("a ledger is down", func(s *report.Status) bool {
			return s.Healthy && strings.Contains(problem(s, report.MemberDown, "ledgers"), "Down: ledger-1")
		})
		c.Lab("kill", "ledger-5")
		if _, err := c.Try("maintenance", "c", "--for", "1h"); err == nil || !strings.Contains(err.Error(), "ledgers would have no quorum") {
			t.Errorf("maintenance of a third ledger's site: %v", err)
		}
		c.Lab("start", "ledger-1", "ledger-5")
		awaitAllLedgers(c)

		c.Lab("kill", logMembers(c)[:3]...)
		c.Await("the log has no quorum", func(s *report.Status) bool {
			return !s.Healthy && problem(s, report.NoQuorum, logGroup) != "" &&
				strings.Contains(problem(s, report.NoQuorum, "ledgers"), "orders its log has no leader")
		})
		c.Lab("start", logMembers(c)...)
		awaitAllLedgers(c)
		c.Must(put(t.Context(), c.Clients[0], "k", "text", nil))
	})
}

func TestALedgerRefusesAnOverloadBeforeItLogsIt(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		catalog := fixture.DialAs(c, "a-gateway1", 1)
		defer catalog.Close()
		errs := make([]error, 10_000)
		var all sync.WaitGroup
		for i := range errs {
			all.Go(func() { _, errs[i] = catalog.Put(t.Context(), fmt.Sprintf("z%05d", i), "") })
		}
		all.Wait()
		c.Must(put(t.Context(), c.At("a")[0], "after", "text", nil))
		stored, err := catalog.Get(t.Context(), "z", clientv3.WithPrefix())
		c.Must(err)
		kept, refused := stored.Kvs, 0
		for i, err := range errs {
			switch has := len(kept) > 0 && string(kept[0].Key) == fmt.Sprintf("z%05d", i); {
			case err == nil && has:
				kept = kept[1:]
			case errors.Is(err, rpctypes.ErrTooManyRequests) && !has:
				refused++
			default:
				t.Fatalf("write %d got %v, and is stored: %v", i, err, has)
			}
		}
		if refused == 0 || refused > len(errs)/4 {
			t.Errorf("%d of %d were refused", refused, len(errs))
		}
	})
}

func TestFullLedgersTakeObjectsAgainOnceRowsAreDeleted(t *testing.T) {
	labtest.Simulate(t, small+" --ledger-capacity 16MiB", func(t *testing.T, c *labtest.Cluster) {
		catalog := fixture.DialAs(c, "admin", 1)
		defer catalog.Close()
		junk := make([]byte, 1<<20)
		for i := range 16 {
			rand.Read(junk)
			_, err := catalog.Put(t.Context(), fmt.Sprint("z", i), string(junk))
			c.Must(err)
		}
		answers := func(want int) {
			c.Eventually(fmt.Sprint("a PUT gets status ", want), func() error {
				if err := put(t.Context(), c.Clients[0], "k", "text", nil); load.StatusOf(err) != want || want == 0 && err != nil {
					return fmt.Errorf("it gets %v", err)
				}
				return nil
			})
		}
		answers(http.StatusInsufficientStorage)
		_, err := catalog.Delete(t.Context(), "z", clientv3.WithPrefix())
		c.Must(err)
		answers(0)
	})
}

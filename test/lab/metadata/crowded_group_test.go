package metadata_test

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/meta"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// docs/metadata.md: a client that may write "is stopped at 90% like all others, so its key can still be revoked".
// Deleting a key that does not exist frees nothing, so it must not use up the last tenth.
func TestDeletesOfAbsentKeysDoNotFillACrowdedGroup(t *testing.T) {
	const quota = 4 << 20
	c := labtest.Start(t, strings.Fields(fmt.Sprint(
		"--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --gateways-per-site 1 --node-memory 512MB ",
		"--dead-after 1h --rtt 2ms --quota ", quota))...)
	ctx, atQuota := t.Context(), func(g report.Group) bool { return g.Full || g.Used >= quota }
	var key struct {
		ID     string `json:"access_key"`
		Secret string `json:"secret_key"`
	}
	c.Must(json.Unmarshal(c.Run("key", "create", "--write", labtest.Bucket+"/mine/", "--json"), &key))
	client := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
	defer client.Close()

	identity, file := fixture.Stolen(c, "admin")
	etcd, err := meta.Connect(file, file.Groups[1], 0, identity, slog.New(slog.DiscardHandler))
	c.Must(err)
	defer etcd.Close()
	for n := 0; !etcd.Examine(ctx).Crowded; n++ { // these stand for the archive's objects
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("z", n, "/", i), strings.Repeat("x", 700)))
		}
		_, _ = etcd.Txn(ctx).Then(puts...).Commit()
		time.Sleep(200 * time.Millisecond) // for the size to be brought up to date
	}
	c.Eventually("new objects are refused", func() error {
		if err := client.Put(ctx, load.Object{Key: "mine/new", Size: 10}); load.StatusOf(err) != http.StatusInsufficientStorage {
			return fmt.Errorf("got %v", err)
		}
		return nil
	})
	if g := etcd.Examine(ctx); atQuota(g) {
		t.Fatalf("the filling went too far: %+v", g)
	}

	// Whether these are answered with success or refused is up to the gateway.
	batches := 0
	for ; batches < 12 && !atQuota(etcd.Examine(ctx)); batches++ {
		body := "<Delete><Quiet>true</Quiet>"
		for i := range 1000 {
			body += fmt.Sprintf("<Object><Key>mine/absent-%d-%d</Key></Object>", batches, i)
		}
		body += "</Delete>"
		sum := md5.Sum([]byte(body))
		answer, err := client.Do(ctx, load.Request{
			Method: http.MethodPost, Query: url.Values{"delete": {""}}, Body: strings.NewReader(body), Size: int64(len(body)),
			Header: http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(sum[:])}},
		})
		if err == nil {
			_, _ = io.Copy(io.Discard, answer.Body)
			answer.Body.Close()
		}
	}
	if g := etcd.Examine(ctx); atQuota(g) {
		t.Errorf("after %d DeleteObjects of keys that never existed, the group has %d of %d bytes", batches, g.Used, g.Quota)
	}
	if out, err := c.Try("key", "revoke", key.ID); err != nil {
		t.Errorf("the key cannot be revoked: %v %s", err, out)
	}
}

// Each writer goes on until it is refused, and then deletes one object.
func TestDeletesGoOnWhenManyWritersHaveFilledATinyCatalog(t *testing.T) {
	c := labtest.Start(t, strings.Fields("--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --node-memory 512MB --dead-after 1h --rtt 2ms --quota 4MiB")...)
	var writers sync.WaitGroup
	for w := range 96 {
		writers.Go(func() {
			client := c.Clients[w%len(c.Clients)]
			key := func(n int) string { return fmt.Sprint(strings.Repeat("k", 900), w, "/", n) }
			for n, refused := 0, 0; refused < 3; n++ {
				if err := client.Put(t.Context(), load.Object{Key: key(n), Size: 10}); load.StatusOf(err) == http.StatusInsufficientStorage {
					break
				} else if err != nil {
					refused++
				}
			}
			if err := client.Delete(t.Context(), key(0)); err != nil {
				t.Errorf("a delete gets %v", err)
			}
		})
	}
	writers.Wait()
}

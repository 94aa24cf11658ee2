package release_test

import (
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// From format 3 on a recording has a bucket with Object Lock, tags and a lifecycle rule. Its one key has a locked version under a delete marker.
const lockedBucket = "locked"

var (
	lockedUntil    = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
	lockedSettings = map[string]struct{ document, shows string }{
		"tagging": {"<Tagging><TagSet><Tag><Key>team</Key><Value>maps</Value></Tag></TagSet></Tagging>", "<Value>maps</Value>"},
		"lifecycle": {
			"<LifecycleConfiguration><Rule><ID>tidy</ID><Filter><Prefix>scratch/</Prefix></Filter><Status>Enabled</Status>" +
				"<Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>", "<Days>9</Days>",
		},
	}
)

func configure(t *testing.T, client *load.Client, setting, document string) error {
	sum := md5.Sum([]byte(document))
	return fixture.SendAndClose(t.Context(), client, load.Request{
		Method: http.MethodPut, Query: url.Values{setting: {""}}, Body: strings.NewReader(document), Size: int64(len(document)),
		Header: http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(sum[:])}},
	})
}

func recordLocked(t *testing.T, c *labtest.Cluster) *fixture.Version {
	ctx, client, o := t.Context(), fixture.ClientOf(c, lockedBucket, load.Credentials{}), load.Object{Key: "record", Size: 3000}
	defer client.Close()
	c.Must(fixture.SendAndClose(ctx, client, load.Request{Method: http.MethodPut, Header: http.Header{"X-Amz-Bucket-Object-Lock-Enabled": {"true"}}}))
	for name, s := range lockedSettings {
		c.Must(configure(t, client, name, s.document))
	}
	answer, err := client.Do(ctx, load.Request{Method: http.MethodPut, Key: o.Key, Body: o.Reader(0, o.Size), Size: o.Size, Header: http.Header{
		"X-Amz-Tagging": {"kind=record"}, "X-Amz-Object-Lock-Mode": {"COMPLIANCE"}, "X-Amz-Object-Lock-Legal-Hold": {"ON"},
		"X-Amz-Object-Lock-Retain-Until-Date": {lockedUntil.Format(time.RFC3339)},
	}})
	c.Must(err)
	answer.Body.Close()
	c.Must(client.Delete(ctx, o.Key))
	return &fixture.Version{Object: o, ID: answer.Header.Get("X-Amz-Version-Id")}
}

func checkLocked(t *testing.T, c *labtest.Cluster, v *fixture.Version) {
	client := fixture.ClientOf(c, lockedBucket, load.Credentials{})
	defer client.Close()
	v.WantLocked(t, c, client, lockedUntil, catalog.HoldOn)
	if err := client.Get(t.Context(), v.Object); load.StatusOf(err) != http.StatusNotFound {
		t.Errorf("a key with a delete marker gives %v", err)
	}
	for name, s := range lockedSettings {
		answer, err := client.Do(t.Context(), load.Request{Method: http.MethodGet, Query: url.Values{name: {""}}})
		c.Must(err)
		defer answer.Body.Close()
		if body, _ := io.ReadAll(answer.Body); !strings.Contains(string(body), s.shows) {
			t.Errorf("the bucket's %s is %s", name, body)
		}
	}
}

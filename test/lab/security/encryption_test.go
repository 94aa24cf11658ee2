package security_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The first object is written as soon as the lab is up, so that no early write may be plain either.
func TestNoDiskShowsAnObjectsTextOrASecretAndNoNodeItsName(t *testing.T) {
	const text, name, header = "a-line-of-plain-text", "Zq7-telling-name", "Xw3-telling-header"
	c := labtest.Start(t, "--nodes-per-site=12", "--gateways-per-site=1", "--rtt=0", "--disk-cache=64MiB", "--pack-after=1s")
	ctx, client := t.Context(), c.Clients[0]
	wanted := [][]byte{[]byte(text)}
	put := func(key string, size int) {
		body := bytes.Repeat([]byte(text), size/len(text))
		answer, err := client.Do(ctx, load.Request{
			Method: http.MethodPut, Key: key, Header: http.Header{"X-Amz-Meta-Note": {header}}, Body: bytes.NewReader(body), Size: int64(len(body)),
		})
		c.Must(err)
		answer.Body.Close()
		for _, reader := range c.Clients { // which fills the caches
			answer, err := reader.Do(ctx, load.Request{Method: http.MethodGet, Key: key})
			c.Must(err)
			got, err := io.ReadAll(answer.Body)
			if answer.Body.Close(); err != nil || !bytes.Equal(got, body) {
				t.Fatalf("%s does not read back: %v", key, err)
			}
		}
	}
	put(name+"/small", 2000)
	put(name+"/coded", 5e6)
	put(name+"/empty", 0)
	inParts := load.Object{Key: name + "/in parts", Seed: 1, Size: 9e6, Parts: load.Together}
	c.Must(errors.Join(client.Put(ctx, inParts), client.Get(ctx, inParts)))
	for _, at := range []int64{100, inParts.Size - 100} {
		piece, _ := io.ReadAll(inParts.Reader(at, 16))
		wanted = append(wanted, piece)
	}
	for i := range stripe.Crowd {
		put(fmt.Sprint(name, "/packed/", i), 1000)
	}
	c.Eventually("they are packed", func() error {
		if c.Logged("packed small objects") == 0 {
			return errors.New("no pack was made")
		}
		return nil
	})
	var key struct {
		ID     string `json:"access_key"`
		Secret string `json:"secret_key"`
	}
	c.Must(json.Unmarshal(c.Run("key", "create", "--read", "*", "--json"), &key))
	keyed := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
	defer keyed.Close()
	c.Must(keyed.Get(ctx, inParts))
	wanted = append(wanted, []byte(key.Secret))
	c.Run("backup", filepath.Join(c.Dir, "backup"))

	searched, named := map[string]int{}, map[string]bool{}
	c.Must(filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) { // the processes still run
			return nil
		}
		place := placeOf(strings.TrimPrefix(path, c.Dir))
		searched[place] += len(content)
		for _, w := range wanted {
			if bytes.Contains(content, w) {
				t.Errorf("%s shows %q", path, w)
			}
		}
		if bytes.Contains(content, []byte(name)) || bytes.Contains(content, []byte(header)) {
			if named[place] = true; place == "node" || place == "cache" || place == "backup" {
				t.Errorf("%s shows an object's name or header", path)
			}
		}
		return err
	}))
	if searched["node"] < 14e6 || searched["cache"] < 3e6 || searched["backup"] == 0 || !named["ledger"] {
		t.Errorf("the search went through %v, and found names in %v", searched, named)
	}
}

func placeOf(path string) string {
	for _, place := range []string{"cache", "node", "ledger", "backup"} {
		if strings.Contains(path, place) {
			return place
		}
	}
	return "other"
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

type keyringCmd struct {
	Sync     keyringSyncCmd     `cmd:"" help:"Give pki/keyring and the gateways the keys that any of them has, and list them."`
	Add      keyringAddCmd      `cmd:"" help:"Draw a new key for new data."`
	Distrust keyringDistrustCmd `cmd:"" help:"Stop using and believing keys that were stolen."`
}

func (*keyringCmd) Help() string {
	return "The key ring holds the keys of the stored data, which no S3 key can replace. " +
		"Keep a copy of pki/keyring outside the cluster, and make a new one whenever it gains a key.\n\n" +
		example("regrow keyring sync --cluster cluster.yaml")
}

type keyringSyncCmd struct{ clusterFlags }

func (*keyringSyncCmd) Help() string {
	return "No key is ever removed, so this is safe from any pki folder, however old. If no key is trusted, it draws one.\n\n" +
		example("regrow keyring sync --cluster cluster.yaml")
}

func (c *keyringSyncCmd) Run(ctx context.Context) error { return c.syncKeyRing(ctx, nil) }

type keyringAddCmd struct{ clusterFlags }

func (*keyringAddCmd) Help() string {
	return "Gateways write with the new key once three sites have it on disk. Stored data keeps its keys, and is read as before.\n\n" +
		example("regrow keyring add --cluster cluster.yaml")
}

func (c *keyringAddCmd) Run(ctx context.Context) error {
	return c.syncKeyRing(ctx, func(r keyring.Ring) (keyring.Ring, error) { return r.WithNewKey(time.Now()) })
}

type keyringDistrustCmd struct {
	IDs []stripe.KeyID `arg:"" optional:"" name:"id" help:"The keys, as the command sync lists them."`
	All bool           `help:"Every key that the ring has now."`
	clusterFlags
}

func (*keyringDistrustCmd) Help() string {
	return "This cannot be undone. What those keys wrote is still read, but is verified by reading it again from other sites, " +
		"which sends several times the bytes, until `regrow encrypt` has written it again. If no key is left for new data, a new one is drawn.\n\n" +
		example("regrow keyring distrust 9c41e07a --cluster cluster.yaml", "regrow keyring distrust --all --cluster cluster.yaml")
}

func (c *keyringDistrustCmd) Run(ctx context.Context) error {
	if c.All == (len(c.IDs) > 0) {
		return errors.New("name the keys or give --all, but not both; `regrow keyring sync` lists them")
	}
	return c.showKeyRing(ctx, func(cluster *admin.Client) (*admin.SyncedRing, error) { return cluster.Distrust(ctx, c.IDs) })
}

// ringKeyInfo is a key as it is printed, without its secret.
type ringKeyInfo struct {
	ID      stripe.KeyID `json:"id"`
	Added   time.Time    `json:"added"`
	Drawn   bool         `json:"drawn"` // and not made from a first S3 key
	Trusted bool         `json:"trusted"`
	Writing bool         `json:"writing"`
	Sites   []string     `json:"sites"`
}

func (k ringKeyInfo) use() string {
	switch {
	case !k.Trusted:
		return "distrusted"
	case k.Writing:
		return "new data"
	case k.Drawn && len(k.Sites) < keyring.LeastSites:
		return "too few sites have it"
	}
	return "stored data"
}

func (f clusterFlags) syncKeyRing(ctx context.Context, change func(keyring.Ring) (keyring.Ring, error)) error {
	return f.showKeyRing(ctx, func(cluster *admin.Client) (*admin.SyncedRing, error) { return cluster.SyncKeyRing(ctx, change) })
}

// showKeyRing prints the ring that sync gives.
func (f clusterFlags) showKeyRing(ctx context.Context, sync func(*admin.Client) (*admin.SyncedRing, error)) error {
	cluster, err := admin.Connect(ctx, f.keys())
	if err != nil {
		return err
	}
	defer cluster.Close()
	s, err := sync(cluster)
	if err != nil {
		return err
	}
	newest, _ := s.Newest()
	var keys []ringKeyInfo
	for _, e := range s.Entries {
		keys = append(keys, ringKeyInfo{
			ID: e.ID, Added: time.Unix(e.Added, 0).UTC(), Drawn: e.Drawn(), Trusted: !e.Distrusted,
			Writing: e.ID == newest.ID, Sites: append([]string{}, s.SitesWith(cluster.Cluster(), e.ID)...),
		})
	}
	file := pki.KeyRingFile(f.keys())
	return f.print(map[string]any{"file": file, "keys": keys, "silent_gateways": append([]string{}, s.Silent...)}, func(w io.Writer) {
		fmt.Fprintln(w, "KEY\tADDED\tMADE\tFOR\tON DISK IN")
		for _, k := range keys {
			made := "from a first S3 key"
			if k.Drawn {
				made = "at random"
			}
			fmt.Fprintf(w, "%v\t%s\t%s\t%s\t%s\n", k.ID, k.Added.Format(time.DateOnly), made, k.use(), strings.Join(k.Sites, ", "))
		}
		if len(s.Silent) > 0 {
			fmt.Fprintf(w, "\nThe gateways %s did not answer. They fetch the ring from the others when they are back.\n", report.Some(s.Silent))
		}
		fmt.Fprintf(w, "\nKeep a copy of %s outside the cluster.\n", file)
	})
}

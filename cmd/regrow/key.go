package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/gateway/s3"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

type keyCmd struct {
	Create  keyCreateCmd  `cmd:"" help:"Make an S3 key for some buckets or prefixes."`
	List    keyListCmd    `cmd:"" log:"no" help:"List the S3 keys, without their secrets."`
	Revoke  keyRevokeCmd  `cmd:"" help:"End an S3 key, and the URLs that it signed."`
	Confirm keyConfirmCmd `cmd:"" help:"Let S3 keys work again after a backup was loaded."`
}

func (*keyCmd) Help() string {
	return example("regrow key create --read imagery --note 'tile servers'")
}

func (f clusterFlags) withCatalog(ctx context.Context, run func(*catalog.Catalog) error) error {
	cluster, err := admin.Connect(ctx, f.keys())
	if err != nil {
		return err
	}
	return cluster.WithCatalog(ctx, run)
}

// keyInfo is a key as it is printed.
type keyInfo struct {
	AccessKey   string    `json:"access_key"`
	SecretKey   string    `json:"secret_key,omitempty"`
	Read        []string  `json:"read_only"`
	Add         []string  `json:"add_only"`
	Write       []string  `json:"read_write"`
	Upload      []string  `json:"upload_only"`
	Note        string    `json:"note"`
	Expires     time.Time `json:"expires,omitzero"`
	Expired     bool      `json:"expired"`
	Created     time.Time `json:"created"`
	Unconfirmed bool      `json:"unconfirmed"` // since a restore, and so it opens nothing
}

func describeKey(k *catalog.AccessKey, now time.Time) keyInfo {
	info := keyInfo{
		AccessKey: k.ID, Read: []string{}, Add: []string{}, Write: []string{}, Note: k.Note, Created: k.Created, Unconfirmed: k.Unconfirmed,
		Upload: []string{}, Expires: k.Expires, Expired: k.Expired(now),
	}
	if k.Permits != nil {
		info.Read = describePublication(k).Read
		return info
	}
	for _, bucket := range slices.Sorted(maps.Keys(k.Grants)) {
		switch k.Grants[bucket] {
		case catalog.ReadOnly:
			info.Read = append(info.Read, bucket)
		case catalog.AddOnly:
			info.Add = append(info.Add, bucket)
		case catalog.ReadWrite:
			info.Write = append(info.Write, bucket)
		case catalog.UploadOnly:
			info.Upload = append(info.Upload, bucket)
		}
	}
	return info
}

func (k keyInfo) state() string {
	switch {
	case k.Expired:
		return "expired"
	case k.Unconfirmed:
		return "unconfirmed"
	case !k.Expires.IsZero():
		return "works until " + k.Expires.UTC().Format(time.RFC3339)
	}
	return "works"
}

func (k keyInfo) row() string {
	list := func(names []string) string { return cell(kong.JoinEscaped(names, ',')) }
	return strings.Join([]string{
		k.AccessKey, k.state(), list(k.Read), list(k.Add), list(k.Write), list(k.Upload), k.Created.Format(time.DateOnly), cell(k.Note),
	}, "\t")
}

type keyCreateCmd struct {
	clusterFlags
	Read    []string       `help:"What the key may read and list; '*' for all." placeholder:"BUCKET[/PREFIX]" sep:"none"`
	Add     []string       `help:"Where it may also write new objects, but not overwrite or delete." placeholder:"BUCKET[/PREFIX]" sep:"none"`
	Write   []string       `help:"Where it may do everything. With a whole bucket, that includes making and removing it." placeholder:"BUCKET[/PREFIX]" sep:"none"`
	Upload  []string       `help:"Where it may write new objects, but read and list nothing." placeholder:"BUCKET[/PREFIX]" sep:"none"`
	Expires *time.Duration `help:"How long the key works, such as 1h or 90d. Without this, until it is revoked." placeholder:"DURATION"`
	Note    string         `help:"Whose key it is."`
}

func (*keyCreateCmd) Help() string {
	return "The secret is shown only now. Of the grants that cover an object, the longest decides. " +
		"BUCKET/ covers every object, but not the bucket itself, and so erases no version.\n\n" + example(
		"regrow key create --read imagery --note 'tile servers'",
		"regrow key create --add imagery/landsat/ --note 'ingest'",
		"regrow key create --upload downlink/svalbard/ --expires 90d",
		"regrow key create --read '*' --write incoming,scratch --json")
}

// splitGrants takes lists apart at their commas. One after a prefix may be meant as a part of it, and a split there would widen the key.
func splitGrants(lists []string) (names []string, err error) {
	for _, list := range lists {
		if _, prefix, _ := strings.Cut(list, "/"); len(kong.SplitEscaped(prefix+"/", ',')) > 1 { // the slash shows a last comma
			return nil, fmt.Errorf(`%s has a comma after a prefix; give each grant a flag of its own, or write '\,' for a comma in the prefix`, list)
		}
		names = append(names, kong.SplitEscaped(list, ',')...)
	}
	return names, nil
}

func (c *keyCreateCmd) grants() (map[string]catalog.Access, error) {
	grants := map[string]catalog.Access{}
	given := map[catalog.Access][]string{catalog.UploadOnly: c.Upload, catalog.ReadOnly: c.Read, catalog.AddOnly: c.Add, catalog.ReadWrite: c.Write}
	for _, access := range []catalog.Access{catalog.UploadOnly, catalog.ReadOnly, catalog.AddOnly, catalog.ReadWrite} { // the widest last
		names, err := splitGrants(given[access])
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			bucket, prefix, _ := strings.Cut(name, "/")
			switch {
			case name != catalog.AnyBucket && !s3.ValidBucketName(bucket):
				return nil, fmt.Errorf("%q cannot name a bucket; use 3 to 63 of a-z, 0-9, '.' and '-', or '*' alone for all", bucket)
			case strings.HasSuffix(prefix, "*"):
				return nil, fmt.Errorf("a prefix is not a pattern; write %s", strings.TrimRight(name, "*"))
			}
			if access == catalog.ReadOnly && grants[name].Allows(catalog.AddOnly) {
				grants[name] = catalog.AddOnly
			} else {
				grants[name] = access
			}
		}
	}
	if len(grants) == 0 {
		return nil, errors.New("the key would open nothing; add --read, --add, --write or --upload BUCKET")
	}
	return grants, nil
}

func (c *keyCreateCmd) Run(ctx context.Context) error {
	grants, err := c.grants()
	if err != nil {
		return err
	} else if c.Expires != nil && *c.Expires <= 0 {
		return errors.New("the key would never work; give --expires a time such as 1h, or leave it out")
	}
	key := catalog.NewAccessKey(c.Note, grants) // once, or a second try could leave a key that nobody knows of
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	return cluster.WithCatalog(ctx, func(cat *catalog.Catalog) error {
		if c.Expires != nil && key.Expires.IsZero() { // by the cluster's clock, and the same in a second try
			key.Expires = cat.Now().Add(*c.Expires).Truncate(time.Millisecond)
		}
		stored, err := cluster.Sealed(ctx, cat, key)
		if err != nil {
			return err
		} else if err := cat.CreateAccessKey(ctx, stored); err != nil {
			return err
		}
		info := describeKey(stored, cat.Now())
		info.SecretKey = key.Secret
		return c.print(info, func(w io.Writer) {
			fmt.Fprintln(w, "# Keep the secret: it is not shown again.")
			if c.Expires != nil {
				fmt.Fprintf(w, "# The key %s.\n", info.state())
			}
			fmt.Fprintf(w, "export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n", key.ID, key.Secret)
		})
	})
}

type keyListCmd struct{ clusterFlags }

func (*keyListCmd) Help() string {
	return "The root key that `regrow init` made is not among them.\n\n" + example("regrow key list")
}

func (c *keyListCmd) Run(ctx context.Context) error {
	return c.withCatalog(ctx, func(cat *catalog.Catalog) error {
		keys, err := cat.AccessKeys(ctx)
		if err != nil {
			return err
		}
		infos := make([]keyInfo, len(keys))
		for i, k := range keys {
			infos[i] = describeKey(k, cat.Now())
		}
		return c.print(map[string]any{"keys": infos}, func(w io.Writer) {
			fmt.Fprintln(w, "KEY\tSTATE\tREAD-ONLY\tADD-ONLY\tREAD-WRITE\tUPLOAD-ONLY\tCREATED\tNOTE")
			for _, k := range infos {
				fmt.Fprintln(w, k.row())
			}
		})
	})
}

type keyRevokeCmd struct {
	clusterFlags
	Key string `arg:"" help:"The key's id, as in AWS_ACCESS_KEY_ID."`
}

func (*keyRevokeCmd) Help() string { return example("regrow key revoke RG7JQ2M4XKD5TB3AW6ZC") }

func (c *keyRevokeCmd) Run(ctx context.Context) error {
	return c.withCatalog(ctx, func(cat *catalog.Catalog) error {
		if err := cat.RevokeAccessKey(ctx, c.Key); errors.Is(err, catalog.ErrNoSuchAccessKey) {
			return fmt.Errorf("there is no key %s; `regrow key list` shows those that can be revoked", c.Key)
		} else if err != nil {
			return err
		}
		return c.print(map[string]any{"revoked": c.Key}, func(w io.Writer) {
			fmt.Fprintf(w, "Revoked %s. Every gateway refuses it within a few seconds.\n", c.Key)
		})
	})
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// consent is the flag of a command that cannot be undone.
type consent struct {
	Yes bool `help:"Do not ask first."`
}

// ask says what will happen, and has the operator type a name.
func (c consent) ask(warning, name string) error {
	if c.Yes {
		return nil
	}
	fmt.Fprintf(os.Stderr, "%s\nThis cannot be undone. To go on, type %s: ", warning, name)
	var typed string
	if _, err := fmt.Scanln(&typed); err != nil || typed != name {
		return fmt.Errorf("nothing was changed; type %s when asked, or add --yes", name)
	}
	return nil
}

// confirm confirms the named things, or with all those that list gives.
func (f clusterFlags) confirm(
	ctx context.Context, named []string, all bool, list func(*catalog.Catalog) ([]string, error), one func(*catalog.Catalog, string) error,
) error {
	if all == (len(named) > 0) {
		return errors.New("name what to confirm, or say --all")
	}
	return f.withCatalog(ctx, func(cat *catalog.Catalog) (err error) {
		if all {
			if named, err = list(cat); err != nil {
				return err
			}
		}
		for _, name := range named {
			if err := one(cat, name); err != nil {
				return fmt.Errorf("%s: %w; see `regrow key list` and `regrow bucket list`", name, err)
			}
		}
		return f.print(map[string]any{"confirmed": append([]string{}, named...)}, func(w io.Writer) {
			fmt.Fprintf(w, "Confirmed %d: %s\n", len(named), strings.Join(named, ", "))
		})
	})
}

type keyConfirmCmd struct {
	clusterFlags
	Keys []string `arg:"" optional:"" help:"The keys' ids."`
	// All saves naming each key. It is off because it also revives those that were revoked in the lost time, so revoke them again
	// first. See journal/grants.md and docs/recovery.md.
	All bool `help:"Every key but those of public buckets. First revoke again those that were revoked after the backup."`
}

func (*keyConfirmCmd) Help() string {
	return "A backup cannot say which keys were revoked after it. So once `regrow restore --backup` has loaded one, no key works until it is confirmed.\n\n" +
		example("regrow key confirm RG7JQ2M4XKD5TB3AW6ZC")
}

func (c *keyConfirmCmd) Run(ctx context.Context) error {
	return c.confirm(ctx, c.Keys, c.All, func(cat *catalog.Catalog) (ids []string, _ error) {
		keys, err := cat.AccessKeys(ctx)
		for _, k := range keys {
			if !catalog.IsPublicKey(k.ID) { // the name may have gone to another bucket
				ids = append(ids, k.ID)
			}
		}
		return ids, err
	}, func(cat *catalog.Catalog, id string) error { return cat.ConfirmAccessKey(ctx, id) })
}

type bucketConfirmCmd struct {
	clusterFlags
	Buckets []string `arg:"" optional:"" help:"The buckets' names."`
	// All saves naming each bucket. It is off because it also opens those that became write-once in the lost time, so set them again
	// first. See docs/recovery.md.
	All bool `help:"Every bucket. First make write-once again those that became so after the backup."`
}

func (*bucketConfirmCmd) Help() string {
	return "A bucket that was loaded from a backup, or made again by `regrow restore --lost-objects`, is treated as write-once if it may have been so. " +
		"This says that a bucket is not. It does not open one that is.\n\n" + example("regrow bucket confirm scratch incoming")
}

func (c *bucketConfirmCmd) Run(ctx context.Context) error {
	return c.confirm(ctx, c.Buckets, c.All, func(cat *catalog.Catalog) (names []string, _ error) {
		buckets, err := cat.Buckets(ctx)
		for _, b := range buckets {
			names = append(names, b.Name)
		}
		return names, err
	}, func(cat *catalog.Catalog, name string) error { return cat.ConfirmBucket(ctx, name) })
}

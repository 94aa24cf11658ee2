package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

type bucketCmd struct {
	List      bucketListCmd      `cmd:"" log:"no" help:"List the buckets and their settings."`
	Public    bucketPublicCmd    `cmd:"" help:"Let anyone read a bucket's objects, with no key."`
	Private   bucketPrivateCmd   `cmd:"" help:"End the public reading of a bucket."`
	WriteOnce bucketWriteOnceCmd `cmd:"" help:"Forbid overwrites and deletes in a bucket, for good."`
	Confirm   bucketConfirmCmd   `cmd:"" help:"Allow overwrites and deletes again after a restore."`
}

func (*bucketCmd) Help() string {
	return "Buckets are made and removed through S3.\n\n" + example("regrow bucket write-once imagery")
}

// withBucket is withCatalog for a command about one bucket.
func (f clusterFlags) withBucket(name string, run func(*catalog.Catalog) error) error {
	err := f.withCatalog(run)
	if errors.Is(err, catalog.ErrNoSuchBucket) {
		return fmt.Errorf("there is no bucket %s; make it first, as with `aws --endpoint-url URL s3 mb s3://%[1]s`", name)
	}
	return err
}

type bucketListCmd struct{ clusterFlags }

func (*bucketListCmd) Help() string { return example("regrow bucket list") }

func (c *bucketListCmd) Run(ctx context.Context) error {
	return c.withCatalog(func(cat *catalog.Catalog) error {
		buckets, err := cat.Buckets(ctx)
		if err != nil {
			return err
		}
		keys, err := cat.AccessKeys(ctx)
		if err != nil {
			return err
		}
		works := make(map[string]bool)
		for _, k := range keys {
			works[k.ID] = !k.Unconfirmed
		}
		rows := make([]map[string]any, len(buckets))
		for i, b := range buckets {
			rows[i] = map[string]any{
				"name": b.Name, "created": b.Created, "write_once": b.WriteOnce, "unconfirmed": b.Unconfirmed,
				"public": works[catalog.PublicKey(b.Name)],
			}
		}
		return c.print(map[string]any{"buckets": rows}, func(w io.Writer) {
			fmt.Fprintln(w, "BUCKET\tCREATED\tREADERS\tOVERWRITES AND DELETES")
			for _, b := range buckets {
				rule := "allowed"
				if b.WriteOnce {
					rule = "forbidden"
				} else if b.Unconfirmed {
					rule = "forbidden until `regrow bucket confirm`"
				}
				readers := "keys"
				if works[catalog.PublicKey(b.Name)] {
					readers = "anyone"
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", b.Name, b.Created.Format(time.DateOnly), readers, rule)
			}
		})
	})
}

type bucketWriteOnceCmd struct {
	clusterFlags
	consent
	Bucket string `arg:"" help:"The bucket's name."`
}

func (*bucketWriteOnceCmd) Help() string {
	return "It binds every key, the root key too, and cannot be undone. So it asks first.\n\n" + example("regrow bucket write-once imagery")
}

func (c *bucketWriteOnceCmd) Run(ctx context.Context) error {
	warning := fmt.Sprintf("Nobody will ever be able to overwrite or delete an object in %s, or to free its space.", c.Bucket)
	if err := c.ask(warning, c.Bucket); err != nil {
		return err
	}
	return c.withBucket(c.Bucket, func(cat *catalog.Catalog) error {
		if err := cat.SetWriteOnce(ctx, c.Bucket); err != nil {
			return err
		}
		if err := c.witness(ctx, cat); err != nil {
			return err
		}
		return c.print(map[string]any{"name": c.Bucket, "write_once": true}, func(w io.Writer) {
			fmt.Fprintf(w, "Objects in %s can no longer be overwritten or deleted.\n", c.Bucket)
		})
	})
}

type bucketPublicCmd struct {
	clusterFlags
	Bucket string `arg:"" help:"The bucket's name."`
}

func (*bucketPublicCmd) Help() string {
	return "Whoever knows an object's name can GET and HEAD it. Listing still needs a key, and a web page on another " +
		"host also needs CORS rules (`aws s3api put-bucket-cors`).\n\n" + example("regrow bucket public basemap")
}

func (c *bucketPublicCmd) Run(ctx context.Context) error {
	return c.withBucket(c.Bucket, func(cat *catalog.Catalog) error {
		if err := cat.Publish(ctx, c.Bucket); err != nil {
			return err
		}
		return c.print(map[string]any{"name": c.Bucket, "public": true}, func(w io.Writer) {
			fmt.Fprintf(w, "Anyone can now read the objects in %s. `regrow bucket private %[1]s` ends that.\n", c.Bucket)
		})
	})
}

type bucketPrivateCmd struct {
	clusterFlags
	Bucket string `arg:"" help:"The bucket's name."`
}

func (*bucketPrivateCmd) Help() string { return example("regrow bucket private basemap") }

func (c *bucketPrivateCmd) Run(ctx context.Context) error {
	return c.withCatalog(func(cat *catalog.Catalog) error {
		if err := cat.RevokeAccessKey(ctx, catalog.PublicKey(c.Bucket)); errors.Is(err, catalog.ErrNoSuchAccessKey) {
			return fmt.Errorf("%s was never public; `regrow bucket list` shows the buckets that are", c.Bucket)
		} else if err != nil {
			return err
		}
		if err := c.witness(ctx, cat); err != nil {
			return err
		}
		return c.print(map[string]any{"name": c.Bucket, "public": false}, func(w io.Writer) {
			fmt.Fprintf(w, "Reading %s needs a key again, at every gateway within a few seconds.\n", c.Bucket)
		})
	})
}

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
	List      bucketListCmd      `cmd:"" help:"List the buckets, and say which are write-once."`
	WriteOnce bucketWriteOnceCmd `cmd:"" help:"Forbid overwrites and deletes in a bucket, for good."`
	Confirm   bucketConfirmCmd   `cmd:"" help:"Allow overwrites and deletes again after a restore."`
}

func (*bucketCmd) Help() string {
	return "Buckets are made and removed through S3.\n\n" + example("regrow bucket write-once imagery")
}

type bucketListCmd struct{ clusterFlags }

func (*bucketListCmd) Help() string { return example("regrow bucket list") }

func (c *bucketListCmd) Run(ctx context.Context) error {
	return c.withCatalog(func(cat *catalog.Catalog) error {
		buckets, err := cat.Buckets(ctx)
		if err != nil {
			return err
		}
		rows := make([]map[string]any, len(buckets))
		for i, b := range buckets {
			rows[i] = map[string]any{"name": b.Name, "created": b.Created, "write_once": b.WriteOnce, "unconfirmed": b.Unconfirmed}
		}
		return c.print(map[string]any{"buckets": rows}, func(w io.Writer) {
			fmt.Fprintln(w, "BUCKET\tCREATED\tOVERWRITES AND DELETES")
			for _, b := range buckets {
				rule := "allowed"
				if b.WriteOnce {
					rule = "forbidden"
				} else if b.Unconfirmed {
					rule = "forbidden until `regrow bucket confirm`"
				}
				fmt.Fprintf(w, "%s\t%s\t%s\n", b.Name, b.Created.Format(time.DateOnly), rule)
			}
		})
	})
}

type bucketWriteOnceCmd struct {
	clusterFlags
	Bucket string `arg:"" help:"The bucket's name."`
}

func (*bucketWriteOnceCmd) Help() string {
	return "It binds every key, the root key too, and cannot be undone.\n\n" + example("regrow bucket write-once imagery")
}

func (c *bucketWriteOnceCmd) Run(ctx context.Context) error {
	return c.withCatalog(func(cat *catalog.Catalog) error {
		if err := cat.SetWriteOnce(ctx, c.Bucket); errors.Is(err, catalog.ErrNoSuchBucket) {
			return fmt.Errorf("there is no bucket %s; make it first, as with `aws --endpoint-url URL s3 mb s3://%[1]s`", c.Bucket)
		} else if err != nil {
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

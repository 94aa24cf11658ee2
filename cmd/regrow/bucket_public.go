package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// publication is what anyone may do in a bucket, as patterns of names.
type publication struct {
	Read   []string `json:"public_read,omitempty"`
	Listed []string `json:"public_listing,omitempty"`
}

func describePublication(k *catalog.AccessKey) (open publication) {
	for _, p := range k.PublicPermits() {
		prefixes := slices.Concat(p.PrefixLike, p.PrefixEquals)
		if prefixes == nil {
			prefixes = []string{"*"}
		}
		for _, resource := range p.Resources {
			if isObject := strings.Contains(resource, "/"); isObject && p.Names(catalog.GetObject) {
				open.Read = append(open.Read, resource)
			} else if !isObject && p.Names(catalog.ListBucket) {
				for _, prefix := range prefixes {
					open.Listed = append(open.Listed, resource+"/"+prefix)
				}
			}
		}
	}
	return open
}

// bucketPublicCmd lets clients with no key, such as a web map, read a bucket. Buckets are private at first, since anyone who reaches a
// gateway could read them. Use it only for data that you publish. See journal/grants.md.
type bucketPublicCmd struct {
	clusterFlags
	Name string `arg:"" name:"bucket[/prefix]" help:"What is to be public. Prefixes that are public already stay so."`
	// List lets tools browse the data. It is off because it shows every name, and a link may be private only by a name that
	// nobody can guess. See journal/giving-access.md.
	List bool `help:"Let anyone list it too. Without this, the command ends a listing that it has allowed before."`
}

func (*bucketPublicCmd) Help() string {
	return "Whoever knows an object's name can GET and HEAD it, and whoever guesses a folder's name can tell that it exists. A web page on another " +
		"host also needs CORS rules (`aws s3api put-bucket-cors`).\n\n" + example("regrow bucket public basemap", "regrow bucket public cubes/sea.zarr/ --list")
}

func (c *bucketPublicCmd) Run(ctx context.Context) error {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(c.Name, "s3://"), "/")
	return c.withBucket(ctx, bucket, func(cat *catalog.Catalog) error {
		if err := cat.PublishPrefix(ctx, bucket, prefix, c.List); err != nil {
			return err
		}
		k, err := cat.Publication(ctx, bucket)
		if err != nil {
			return err
		} else if k == nil {
			return fmt.Errorf("someone has made %s private again meanwhile", bucket)
		}
		open := describePublication(k)
		return c.print(map[string]any{"name": bucket, "public": true, "public_read": open.Read, "public_listing": open.Listed}, func(w io.Writer) {
			fmt.Fprintf(w, "Within a few seconds, anyone can read %s", cell(strings.Join(open.Read, " and ")))
			if open.Listed != nil {
				fmt.Fprintf(w, ", and list %s", cell(strings.Join(open.Listed, " and ")))
			}
			fmt.Fprintf(w, ". `regrow bucket private %s` ends that.\n", bucket)
		})
	})
}

type bucketPrivateCmd struct {
	clusterFlags
	Bucket string `arg:"" help:"The bucket's name."`
}

func (*bucketPrivateCmd) Help() string {
	return "It ends all public prefixes, and removes the bucket's policy.\n\n" + example("regrow bucket private basemap")
}

func (c *bucketPrivateCmd) Run(ctx context.Context) error {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(c.Bucket, "s3://"), "/")
	if prefix != "" {
		return fmt.Errorf("only a whole bucket can be made private; run `regrow bucket private %s`, and then make public again what is to stay so", bucket)
	}
	return c.withCatalog(ctx, func(cat *catalog.Catalog) error {
		if err := cat.RevokeAccessKey(ctx, catalog.PublicKey(bucket)); errors.Is(err, catalog.ErrNoSuchAccessKey) {
			return fmt.Errorf("%s was never public; `regrow bucket list` shows the buckets that are", bucket)
		} else if err != nil {
			return err
		}
		return c.print(map[string]any{"name": bucket, "public": false}, func(w io.Writer) {
			fmt.Fprintf(w, "Reading %s needs a key again, at every gateway within a few seconds.\n", bucket)
		})
	})
}

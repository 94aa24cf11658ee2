package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/etcd/access"
)

type bucketCmd struct {
	List         bucketListCmd         `cmd:"" log:"no" help:"List the buckets, with their usage and settings."`
	Quota        bucketQuotaCmd        `cmd:"" help:"Limit what a bucket may hold."`
	Public       bucketPublicCmd       `cmd:"" help:"Let anyone read the objects in a bucket or under a prefix, with no key."`
	Private      bucketPrivateCmd      `cmd:"" help:"End the public reading of a bucket."`
	Versioning   bucketVersioningCmd   `cmd:"" help:"Keep what is overwritten or deleted in a bucket, or stop that."`
	Lifecycle    bucketLifecycleCmd    `cmd:"" log:"no" help:"Show what a bucket's lifecycle rules would remove."`
	WriteOnce    bucketWriteOnceCmd    `cmd:"" help:"Forbid overwrites and deletes in a bucket, for good."`
	Confirm      bucketConfirmCmd      `cmd:"" help:"Allow overwrites and deletes again after a restore."`
	ReleaseHolds bucketReleaseHoldsCmd `cmd:"" help:"End the legal holds that a restore has put on a whole bucket."`
}

func (*bucketCmd) Help() string {
	return "Buckets are made and removed through S3.\n\n" + example("regrow bucket write-once imagery")
}

// withBucket is withCatalog for a command about one bucket.
func (f clusterFlags) withBucket(ctx context.Context, name string, run func(*catalog.Catalog) error) error {
	return aboutBucket(name, f.withCatalog(ctx, run))
}

// aboutBucket says what to do about the catalog's refusal.
func aboutBucket(name string, err error) error {
	if errors.Is(err, catalog.ErrNoSuchBucket) {
		return fmt.Errorf("there is no bucket %s; make it first, as with `aws --endpoint-url URL s3 mb s3://%[1]s`", name)
	} else if errors.Is(err, catalog.ErrVersionedWriteOnce) || errors.Is(err, catalog.ErrLockedVersioning) || errors.Is(err, catalog.ErrNoLocking) {
		return fmt.Errorf("%w; `regrow bucket list` shows the settings of %s", err, name)
	}
	return err
}

type bucketListCmd struct{ clusterFlags }

func (*bucketListCmd) Help() string {
	return "Usage is a few seconds old, and counts old versions and delete markers. It leaves out uploads that are not completed.\n\n" + example("regrow bucket list")
}

// bucketInfo is a bucket as it is printed.
type bucketInfo struct {
	Name        string    `json:"name"`
	Created     time.Time `json:"created"`
	Objects     int64     `json:"objects"`
	Bytes       int64     `json:"bytes"`
	Quota       int64     `json:"quota_bytes"` // zero for none
	Public      bool      `json:"public"`
	WriteOnce   bool      `json:"write_once"`
	Unconfirmed bool      `json:"unconfirmed"`
	Versioning  string    `json:"versioning"`
	ObjectLock  bool      `json:"object_lock"`
	Held        bool      `json:"held_since_restore"`
	publication
}

func (b bucketInfo) cells() []string {
	quota, readers, changes := "-", "keys", "allowed"
	if b.Quota > 0 {
		quota = units.Bytes(b.Quota)
	}
	if b.Public {
		readers = "anyone"
		if !slices.Contains(b.Read, b.Name+"/*") {
			readers += " in part"
		}
		if b.Listed != nil {
			readers += ", with listing"
		}
	}
	if b.WriteOnce {
		changes = "forbidden"
	} else if b.Unconfirmed {
		changes = "forbidden until `regrow bucket confirm`"
	} else if b.Held {
		changes = "old versions held until `regrow bucket release-holds`"
	} else if b.ObjectLock {
		changes = "under Object Lock"
	}
	return []string{b.Name, b.Created.Format(time.DateOnly), units.Count(b.Objects), units.Bytes(b.Bytes), quota, readers, b.Versioning, changes}
}

func (c *bucketListCmd) Run(ctx context.Context) error {
	return c.withCatalog(ctx, func(cat *catalog.Catalog) error {
		buckets, err := cat.Buckets(ctx)
		if err != nil {
			return err
		}
		keys, err := cat.AccessKeys(ctx)
		if err != nil {
			return err
		}
		usage, err := cat.Usage(access.Unarchived(ctx)) // or one write under way would fail the list while the log cannot be stored
		if err != nil {
			return err
		}
		infos := make([]bucketInfo, len(buckets))
		for i, b := range buckets {
			var open publication
			public := slices.IndexFunc(keys, func(k *catalog.AccessKey) bool { return k.ID == catalog.PublicKey(b.Name) && !k.Unconfirmed })
			if public >= 0 {
				open = describePublication(keys[public])
			}
			infos[i] = bucketInfo{
				b.Name, b.Created, usage[b.Name].Objects, usage[b.Name].Bytes, b.Settings.Quota, public >= 0, b.WriteOnce, b.Unconfirmed,
				versioningNames[b.Versioning], b.Locking.Enabled, b.Locking.Loss != 0, open,
			}
		}
		// Usage is exact. Scripts for earlier releases may still look for the reason why it is not.
		return c.print(map[string]any{"buckets": infos, "stale_usage": ""}, func(w io.Writer) {
			fmt.Fprintln(w, "BUCKET\tCREATED\tOBJECTS\tSIZE\tQUOTA\tREADERS\tVERSIONING\tOVERWRITES AND DELETES")
			for _, b := range infos {
				fmt.Fprintln(w, strings.Join(b.cells(), "\t"))
			}
		})
	})
}

type bucketQuotaCmd struct {
	clusterFlags
	Bucket string     `arg:"" help:"The bucket's name."`
	Size   units.Size `arg:"" help:"The most that its objects may add up to, such as 500TB. 0 removes the quota."`
}

func (*bucketQuotaCmd) Help() string {
	return "It can be passed by what is written in about three seconds, and by the writes that are then under way.\n\n" +
		example("regrow bucket quota imagery 500TB")
}

func (c *bucketQuotaCmd) Run(ctx context.Context) error {
	return c.withBucket(ctx, c.Bucket, func(cat *catalog.Catalog) error {
		if err := cat.Configure(ctx, c.Bucket, func(s *catalog.Settings) { s.Quota = int64(c.Size) }); err != nil {
			return err
		}
		return c.print(map[string]any{"name": c.Bucket, "quota_bytes": int64(c.Size)}, func(w io.Writer) {
			if c.Size == 0 {
				fmt.Fprintf(w, "%s has no quota.\n", c.Bucket)
			} else {
				fmt.Fprintf(w, "%s may hold %s. `regrow bucket list` shows what it does.\n", c.Bucket, units.Bytes(int64(c.Size)))
			}
		})
	})
}

var versioningNames = map[catalog.Versioning]string{catalog.Unversioned: "off", catalog.Enabled: "on", catalog.Suspended: "suspended"}

type bucketVersioningCmd struct {
	clusterFlags
	Bucket string `arg:"" help:"The bucket's name."`
	State  string `arg:"" optional:"" name:"on|suspend" help:"The new setting. Without one, it is shown."`
}

func (*bucketVersioningCmd) Help() string {
	return "It is the setting of S3's PutBucketVersioning. Old versions take room until they are deleted by their ids or by a lifecycle rule, and suspending keeps them.\n\n" +
		example("regrow bucket versioning imagery on")
}

func (c *bucketVersioningCmd) Run(ctx context.Context) error {
	var state catalog.Versioning
	switch strings.ToLower(c.State) {
	case "":
	case "on", "enable", "enabled":
		state = catalog.Enabled
	case "off", "suspend", "suspended":
		state = catalog.Suspended
	default:
		return fmt.Errorf("%q is no setting of versioning; write `regrow bucket versioning BUCKET on`, or `suspend` in place of `on`", c.State)
	}
	return c.withBucket(ctx, c.Bucket, func(cat *catalog.Catalog) (err error) {
		if c.State == "" {
			state, err = cat.Versioning(ctx, c.Bucket)
		} else {
			err = cat.SetVersioning(ctx, c.Bucket, state)
		}
		if err != nil {
			return err
		}
		return c.print(map[string]any{"name": c.Bucket, "versioning": versioningNames[state]}, func(w io.Writer) {
			fmt.Fprintf(w, "Versioning of %s is %s. %s\n", c.Bucket, versioningNames[state], map[catalog.Versioning]string{
				catalog.Unversioned: "What is overwritten or deleted is gone.",
				catalog.Enabled:     "What is overwritten or deleted is kept, and `regrow undelete` puts it back.",
				catalog.Suspended:   "Its versions stay, but what is written from now on is gone once it is overwritten or deleted.",
			}[state])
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
	return c.withBucket(ctx, c.Bucket, func(cat *catalog.Catalog) error {
		if err := cat.SetWriteOnce(ctx, c.Bucket); err != nil {
			return err
		}
		return c.print(map[string]any{"name": c.Bucket, "write_once": true}, func(w io.Writer) {
			fmt.Fprintf(w, "Objects in %s can no longer be overwritten or deleted.\n", c.Bucket)
		})
	})
}

type bucketReleaseHoldsCmd struct {
	clusterFlags
	consent
	Bucket string `arg:"" help:"The bucket's name."`
}

func (*bucketReleaseHoldsCmd) Help() string {
	return "A restore that gives up changes may lose the extension of a retention, or a legal hold. So it holds every version in a bucket " +
		"with Object Lock. Set again what was lost, and then run this. Retentions stay, and so do the holds that clients have set.\n\n" +
		example("regrow bucket release-holds records")
}

func (c *bucketReleaseHoldsCmd) Run(ctx context.Context) error {
	warning := fmt.Sprintf("Each version in %s will be kept only by the lock that is now on record for it.", c.Bucket)
	if err := c.ask(warning, c.Bucket); err != nil {
		return err
	}
	return c.withBucket(ctx, c.Bucket, func(cat *catalog.Catalog) error {
		if err := cat.ReleaseHolds(ctx, c.Bucket); err != nil {
			return err
		}
		return c.print(map[string]any{"name": c.Bucket, "held_since_restore": false}, func(w io.Writer) {
			fmt.Fprintf(w, "The restore's holds in %s have ended.\n", c.Bucket)
		})
	})
}

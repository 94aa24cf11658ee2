package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A bucket's lifecycle rules have a row of their own, and its record has their digest. Every change of a key compares that
// record, so rules that have been replaced remove nothing more. See journal/lifecycle.md.

// mostCachedRules bounds a cache whose entries may have a thousand rules each.
const mostCachedRules = 256

// ErrLifecycleHalted says why a bucket's rules remove nothing.
var ErrLifecycleHalted = errors.New("the bucket's lifecycle rules are halted")

// lifecycleRef is what a bucket's record says of its rules. The zero value is none.
type lifecycleRef struct {
	Digest uint64 `cbor:"1,keyasint,omitempty"`
	// Halted says that a restore has given up changes, which may have withdrawn these rules.
	Halted bool `cbor:"2,keyasint,omitempty"`
}

func (l lifecycleRef) afterLoss() lifecycleRef { return lifecycleRef{l.Digest, l.Digest != 0} }

// LifecycleConfiguration is what a bucket's owner has put.
type LifecycleConfiguration struct {
	Rules Rules `cbor:"1,keyasint"`
	// Document and Header are S3's, to be given back. Tools compare their form, which says more than the rules do.
	Document []byte `cbor:"2,keyasint"`
	Header   string `cbor:"3,keyasint,omitempty"`
}

// Lifecycle is a bucket's rules, as they were when they were read.
type Lifecycle struct {
	LifecycleConfiguration
	Bucket string
	record bucketRecord
}

// Digest differs between any two sets of rules.
func (l *Lifecycle) Digest() uint64 { return l.record.Lifecycle.Digest }

// Halted is nil unless the rules can remove nothing for now.
func (l *Lifecycle) Halted() error {
	if l.record.Lifecycle.Halted {
		return fmt.Errorf("%w, because a restore has given up changes that may have withdrawn them; check them, and put them again", ErrLifecycleHalted)
	} else if err := l.Rules.allowedIn(l.record); err != nil {
		return fmt.Errorf("%w: %w", ErrLifecycleHalted, err)
	}
	return nil
}

func (rules Rules) allowedIn(b bucketRecord) error {
	if len(rules.prefixes()) == 0 {
		return nil
	}
	return Condition{}.mayReplace(b)
}

// SetLifecycle replaces a bucket's rules, or removes them. Once it has returned, the earlier ones remove nothing more.
func (c *Catalog) SetLifecycle(ctx context.Context, name string, config LifecycleConfiguration) error {
	row, ref := clientv3.OpDelete(lifecycleSpace+name), lifecycleRef{}
	if len(config.Rules) > 0 {
		value := encode(config)
		if err := c.roomForRules(ctx, name, len(value)); err != nil {
			return err
		}
		row, ref.Digest = clientv3.OpPut(lifecycleSpace+name, value), digestOfRules([]byte(value))
	}
	return c.editBucket(ctx, name, func(b *bucketRecord) error {
		b.Lifecycle = ref
		return config.Rules.allowedIn(*b)
	}, row)
}

// rulesAlwaysFit is the size of a dozen rules. A full catalog takes no new bucket, so this much for each is bounded.
const rulesAlwaysFit = 4 << 10

// roomForRules lets a full catalog take the rules that would empty it, if they are few or take no more room than the bucket's last.
func (c *Catalog) roomForRules(ctx context.Context, bucket string, size int) error {
	full := c.room(c.home().id)
	if full == nil || size <= rulesAlwaysFit {
		return nil
	}
	seen, err := c.home().read(ctx, linearizable, one(lifecycleSpace+bucket))
	if err != nil || size <= len(seen.first(0).GetValue()) {
		return err
	}
	return full
}

func digestOfRules(row []byte) uint64 {
	sum := sha256.Sum256(row)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// Lifecycle gives a bucket's rules, which may be none, once they hold for every key.
func (c *Catalog) Lifecycle(ctx context.Context, name string) (*Lifecycle, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	seen, err := c.home().read(ctx, linearizable, one(bucketSpace+name), one(lifecycleSpace+name))
	if err != nil {
		return nil, err
	}
	l := &Lifecycle{Bucket: name}
	if l.record, err = decodeBucket(seen.first(0)); err != nil || l.record.State == absent {
		return nil, cmp.Or(err, ErrNoSuchBucket)
	} else if l.Digest() != 0 {
		l.LifecycleConfiguration, err = decodeRules(seen.first(1), l.Digest())
	}
	return l, cmp.Or(err, harmless(c.catchUpCopies(ctx, name, l.record)))
}

func decodeRules(row *keyValue, digest uint64) (LifecycleConfiguration, error) {
	if digestOfRules(row.GetValue()) != digest {
		return LifecycleConfiguration{}, fmt.Errorf("%w: the lifecycle rules are not those that their bucket names", ErrCorrupt)
	}
	return decode[LifecycleConfiguration](row.Value)
}

// BucketsWithRules gives the digest of each one's, by this site's ledger alone.
func (c *Catalog) BucketsWithRules(ctx context.Context) (map[string]uint64, error) {
	digests := make(map[string]uint64)
	err := c.home().walk(ctx, 0, under(bucketSpace), func(kv *keyValue) error {
		if b, _ := decodeBucket(kv); b.State == open && b.Lifecycle.Digest != 0 {
			digests[string(kv.Key[len(bucketSpace):])] = b.Lifecycle.Digest
		}
		return nil
	})
	return digests, err
}

// rulesInForce names the rules that may remove something of this bucket, or is zero.
func (b bucketRecord) rulesInForce() uint64 {
	if b.Lifecycle.Halted {
		return 0
	}
	return b.Lifecycle.Digest
}

func (b bucketRecord) rulesOfVersions() uint64 {
	if (Condition{}).mayReplace(b) != nil {
		return 0
	}
	return b.rulesInForce()
}

// ExpirationOf is for a current version that was looked up or committed. It costs no call in a bucket without rules.
func (c *Catalog) ExpirationOf(ctx context.Context, bucket string, o *Object, day Day) Expiration {
	return c.cachedRules(ctx, bucket, o.rules).ofCurrent(o, day)
}

// Foreseen is what ExpirationOf needs of a version that is committed now.
func (a *Admission) Foreseen(key string, size int64, tags Tags) *Object {
	return &Object{Key: key, Size: size, Tags: tags, Modified: a.c.now(), rules: a.rules}
}

// AbortOf is ExpirationOf for an upload.
func (c *Catalog) AbortOf(ctx context.Context, u *Upload, day Day) Expiration {
	return c.cachedRules(ctx, u.Bucket, u.rules).ofUpload(u, day)
}

// cachedRules gives none if they cannot be read, or have just been replaced, since no request should fail for a forecast.
func (c *Catalog) cachedRules(ctx context.Context, bucket string, digest uint64) Rules {
	if digest == 0 {
		return nil
	} else if rules, known := c.rules.Get(rulesKey{bucket, digest}); known {
		return rules
	}
	for _, how := range []consistency{local, linearizable} {
		seen, err := c.home().read(ctx, how, one(lifecycleSpace+bucket))
		if err != nil {
			break
		} else if config, err := decodeRules(seen.first(0), digest); err == nil {
			c.rules.Add(rulesKey{bucket, digest}, config.Rules)
			return config.Rules
		}
	}
	return nil
}

type rulesKey struct {
	bucket string
	digest uint64
}

// Trying gives the lifecycle that has only one of these rules, as if it were enabled. Nothing can be removed by it.
func (l *Lifecycle) Trying(id string) (_ *Lifecycle, found bool) {
	at := slices.IndexFunc(l.Rules, func(r Rule) bool { return r.ID == id })
	if at < 0 {
		return nil, false
	}
	trial := *l
	trial.Rules, trial.record.Lifecycle = Rules{l.Rules[at]}, lifecycleRef{}
	trial.Rules[0].Enabled = true
	return &trial, true
}

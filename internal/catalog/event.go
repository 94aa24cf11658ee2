package catalog

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A change that a bucket's rules ask about puts its event into an outbox, in its own transaction. So an event exists exactly if its
// change does, in the ledgers and in their log. The rules are in the bucket's copy, which every change compares. See journal/events.md.

// EventType is S3's name for a kind of change, without "s3:".
type EventType string

// These are all that are announced.
const (
	EventPut          EventType = "ObjectCreated:Put"
	EventCopy         EventType = "ObjectCreated:Copy"
	EventComplete     EventType = "ObjectCreated:CompleteMultipartUpload"
	EventDelete       EventType = "ObjectRemoved:Delete"
	EventMarker       EventType = "ObjectRemoved:DeleteMarkerCreated"
	EventTag          EventType = "ObjectTagging:Put"
	EventUntag        EventType = "ObjectTagging:Delete"
	EventExpiry       EventType = "LifecycleExpiration:Delete"
	EventExpiryMarker EventType = "LifecycleExpiration:DeleteMarkerCreated"
)

var eventTypes = []EventType{EventPut, EventCopy, EventComplete, EventDelete, EventMarker, EventTag, EventUntag, EventExpiry, EventExpiryMarker}

// covers is for the name in a rule, which may be that of a family, as in "ObjectCreated:*".
func (t EventType) covers(other EventType) bool {
	family, _, _ := strings.Cut(string(other), ":")
	return t == other || string(t) == family+":*"
}

// Offered says that a rule with this name can match some change.
func (t EventType) Offered() bool { return slices.ContainsFunc(eventTypes, t.covers) }

// Notification is a rule that sends some of a bucket's events to a target.
type Notification struct {
	ID     string      `cbor:"1,keyasint"`
	Target string      `cbor:"2,keyasint"` // a webhook's name in the cluster file
	Types  []EventType `cbor:"3,keyasint"`
	Prefix string      `cbor:"4,keyasint,omitempty"`
	Suffix string      `cbor:"5,keyasint,omitempty"`
}

func (n Notification) matches(t EventType, key string) bool {
	asked := slices.ContainsFunc(n.Types, func(own EventType) bool { return own.covers(t) })
	return asked && passesFilter(key, n.Prefix, strings.HasPrefix) && passesFilter(key, n.Suffix, strings.HasSuffix)
}

// passesFilter takes a filter that is URL-encoded, as S3 demands, and also one that is plain.
func passesFilter(key, filter string, has func(key, part string) bool) bool {
	if has(key, filter) {
		return true
	}
	decoded, err := url.QueryUnescape(filter)
	return err == nil && has(key, decoded)
}

// A bucket's rules are read with every key, and each may add an operation to a transaction.
const (
	MostNotifications     = 20
	mostNotificationBytes = 4 << 10
)

func (b bucketRecord) notifications() ([]Notification, error) {
	if b.Notifications == "" {
		return nil, nil
	}
	return decode[[]Notification]([]byte(b.Notifications))
}

// SetNotifications replaces a bucket's rules. They hold for every change that commits after it has returned.
func (c *Catalog) SetNotifications(ctx context.Context, name string, rules []Notification) error {
	var encoded string
	if len(rules) > 0 {
		if encoded = encode(rules); len(rules) > MostNotifications || len(encoded) > mostNotificationBytes {
			return fmt.Errorf("%w: a bucket may have %d rules for events, of %d bytes in all", ErrInvalid, MostNotifications, mostNotificationBytes)
		}
	}
	return c.editBucket(ctx, name, func(b *bucketRecord) error {
		b.Notifications = encoded
		return nil
	})
}

// Notifications gives a bucket's rules, once they hold for every key.
func (c *Catalog) Notifications(ctx context.Context, name string) ([]Notification, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	b, err := c.readBucket(ctx, name)
	if err == nil {
		err = harmless(c.catchUpCopies(ctx, name, b))
	}
	if err != nil {
		return nil, err
	}
	return b.notifications()
}

// Event tells of one change, for one rule.
type Event struct {
	Type    EventType `cbor:"1,keyasint"`
	Rule    string    `cbor:"2,keyasint"`
	Bucket  string    `cbor:"3,keyasint"`
	Key     string    `cbor:"4,keyasint"`
	Version string    `cbor:"5,keyasint,omitempty"`
	Size    int64     `cbor:"6,keyasint,omitempty"`
	ETag    string    `cbor:"7,keyasint,omitempty"` // empty if something was removed
	Author  string    `cbor:"8,keyasint,omitempty"` // an access key's id
}

// eventOf is that of a version which has been written or amended.
func eventOf(t EventType, bucket string, o *Object) Event {
	return Event{Type: t, Bucket: bucket, Key: o.Key, Version: o.VersionID, Size: o.Size, ETag: o.ETag()}
}

// announce gives the operations that put an event into the outbox of each rule that asks for it.
func (c *Catalog) announce(ctx context.Context, b bucketRecord, e Event) (ops []clientv3.Op, _ error) {
	rules, err := b.notifications()
	for _, rule := range rules {
		if rule.matches(e.Type, e.Key) {
			e.Rule, e.Author = rule.ID, authorIn(ctx)
			id := stripe.MakeBlob(c.Group(e.Bucket, e.Key), c.now(), c.draw())
			ops = append(ops, clientv3.OpPut(blobKey(outboxOf(rule.Target), id), encode(e)))
		}
	}
	return ops, err
}

// announced adds to a try the event for the version that it writes, or if that is nil, for its delete. marks says that it adds a marker.
func (s *replacement) announced(ctx context.Context, t txn, b bucketRecord, written *Object, marks bool) (txn, error) {
	if b.Notifications == "" {
		return t, nil
	}
	e := Event{Bucket: s.bucket, Key: s.key}
	switch {
	case written != nil:
		e = eventOf(s.creates, s.bucket, written)
	case s.expires && marks:
		e.Type = EventExpiryMarker
	case s.expires:
		e.Type = EventExpiry
	case marks:
		e.Type = EventMarker
	default:
		e.Type = EventDelete
	}
	if s.version != nil {
		e.Version = s.version.id()
	}
	ops, err := s.c.announce(ctx, b, e)
	t.then = append(t.then, ops...)
	return t, err
}

// lostEvents gives the gaps that a loss of changes leaves for the targets of a bucket.
func lostEvents(bucket *keyValue, now time.Time) (rows []*keyValue) {
	b, _ := decodeBucket(bucket)
	rules, _ := b.notifications()
	for _, rule := range rules {
		rows = append(rows, firstRow(gapOf(rule.Target), encode(Gap{Until: now.UnixMilli()})))
	}
	return rows
}

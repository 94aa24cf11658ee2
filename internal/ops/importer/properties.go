package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// properties are what can change in a version without a trace in the listing. S3 leaves them out of its headers if the key may not
// read them. So each is asked for by itself, which is refused then.
type properties struct {
	tags catalog.Tags
	lock catalog.Lock // without a retention that has ended
}

// properties takes "not implemented" for no tags, unless the version is known to have had some. now is the cluster's time.
func (s *Source) properties(ctx context.Context, v version, tagged bool, now time.Time) (p properties, err error) {
	if p.tags, err = s.tags(ctx, v); err != nil && (tagged || !hasCode(err, notImplemented)) {
		return p, fmt.Errorf("cannot read its tags: %w", err)
	} else if !s.locking {
		return p, nil
	}
	if p.lock.Retention, err = s.retention(ctx, v, now); err != nil && !hasCode(err, noLock...) {
		return p, fmt.Errorf("cannot read its retention: %w", err)
	}
	if p.lock.Hold, err = s.hold(ctx, v); err != nil && !hasCode(err, noLock...) {
		return p, fmt.Errorf("cannot read its legal hold: %w", err)
	}
	return p, nil
}

func (s *Source) tags(ctx context.Context, v version) (tags catalog.Tags, _ error) {
	out, err := s.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &s.Bucket, Key: &v.Key, VersionId: v.id()}, expect("Tagging", nil))
	if err = fromSource(err); hasCode(err, "NoSuchTagSet") {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, t := range out.TagSet {
		tags = append(tags, catalog.Tag{Key: aws.ToString(t.Key), Value: aws.ToString(t.Value)})
	}
	slices.SortFunc(tags, func(a, b catalog.Tag) int { return strings.Compare(a.Key, b.Key) })
	return tags, nil
}

func (s *Source) retention(ctx context.Context, v version, now time.Time) (none catalog.Retention, _ error) {
	out, err := s.client.GetObjectRetention(ctx, &s3.GetObjectRetentionInput{Bucket: &s.Bucket, Key: &v.Key, VersionId: v.id()}, expect("Retention", nil))
	if err != nil {
		return none, fromSource(err)
	}
	const roundUp = time.Millisecond - 1 // as the gateway does
	switch mode, until := catalog.LockMode(out.Retention.Mode), out.Retention.RetainUntilDate; {
	case until == nil && mode == "", until != nil && !until.After(now): // one that has ended would be refused
		return none, nil
	case until != nil && (mode == catalog.Governance || mode == catalog.Compliance):
		return catalog.Retention{Mode: mode, Until: until.Add(roundUp).UnixMilli()}, nil
	default:
		return none, &sourceError{status: http.StatusOK, message: fmt.Sprintf("with the mode %q and the date %v", mode, until)}
	}
}

func (s *Source) hold(ctx context.Context, v version) (catalog.LegalHold, error) {
	out, err := s.client.GetObjectLegalHold(ctx, &s3.GetObjectLegalHoldInput{Bucket: &s.Bucket, Key: &v.Key, VersionId: v.id()}, expect("LegalHold", nil))
	if err != nil {
		return "", fromSource(err)
	}
	switch status := catalog.LegalHold(out.LegalHold.Status); status {
	case catalog.HoldOn:
		return status, nil
	case catalog.HoldOff, "":
		return "", nil
	default:
		return "", &sourceError{status: http.StatusOK, message: fmt.Sprintf("with the status %q", status)}
	}
}

var contentHeaders = []string{"Content-Type", "Content-Encoding", "Content-Disposition", "Content-Language", "Cache-Control", "Expires"}

// headersFor gives those with which a copy gets a version's metadata and properties. from are those of its GET or HEAD.
func (s *Source) headersFor(ctx context.Context, v version, from http.Header, now time.Time) (http.Header, error) {
	p, err := s.properties(ctx, v, cmp.Or(from.Get("X-Amz-Tagging-Count"), "0") != "0", now)
	if err != nil {
		return nil, err
	}
	kept, tags := http.Header{}, url.Values{}
	for name, values := range from {
		if slices.Contains(contentHeaders, name) || strings.HasPrefix(name, "X-Amz-Meta-") {
			kept.Set(name, strings.Join(values, ","))
		}
	}
	for _, t := range p.tags {
		tags.Set(t.Key, t.Value)
	}
	if len(tags) > 0 {
		kept.Set("X-Amz-Tagging", tags.Encode())
	}
	if p.lock.Mode != "" {
		kept.Set("X-Amz-Object-Lock-Mode", string(p.lock.Mode))
		kept.Set("X-Amz-Object-Lock-Retain-Until-Date", p.lock.Date().UTC().Format(time.RFC3339Nano))
	}
	if p.lock.Hold != "" {
		kept.Set("X-Amz-Object-Lock-Legal-Hold", string(p.lock.Hold))
	}
	return kept, nil
}

// amend brings the tags and the lock of a version that is here already up to date.
func (j *Job) amend(ctx context.Context, c copyOf) (outcome, error) {
	there, err := j.Source.properties(ctx, c.original, len(c.Tags) > 0, j.catalog.Now())
	if err != nil {
		return outcome{}, err
	}
	a := compareProperties(there, c.Object, j.TakeSource)
	step := transfer{j, c.original, catalog.Import{Imported: c.Headers.Imported, Overrides: j.TakeSource}}.withStep
	bucket, key, id := &j.Bucket, &c.Key, orNil(c.VersionID)
	errs := []error{cmp.Or(j.catalog.NoteShared(ctx, j.Bucket, c.Object, catalog.DigestsOf(there.tags, there.lock)), a.err)}
	set := func(wanted bool, put func(*s3.Client) error) {
		if wanted {
			errs = append(errs, j.call(ctx, put))
		}
	}
	set(a.hold, func(client *s3.Client) error {
		hold := &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn}
		_, err := client.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{Bucket: bucket, Key: key, VersionId: id, LegalHold: hold}, step)
		return err
	})
	set(a.retention, func(client *s3.Client) error {
		_, err := client.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{
			Bucket: bucket, Key: key, VersionId: id,
			Retention:                 &types.ObjectLockRetention{Mode: types.ObjectLockRetentionMode(there.lock.Mode), RetainUntilDate: new(there.lock.Date())},
			BypassGovernanceRetention: new(there.lock.Mode == catalog.Compliance), // which a change of the mode needs
		}, step)
		return err
	})
	set(a.tags, func(client *s3.Client) error {
		tagging := &types.Tagging{TagSet: []types.Tag{}}
		for _, t := range there.tags {
			tagging.TagSet = append(tagging.TagSet, types.Tag{Key: &t.Key, Value: &t.Value})
		}
		_, err := client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: bucket, Key: key, VersionId: id, Tagging: tagging}, step)
		return err
	})
	if a.changed = len(errs) > 1; a.changed && errors.Join(errs[1:]...) == nil {
		j.note(func(r *Report) { r.Amended++ })
	}
	return a.outcome, cmp.Or(errs...)
}

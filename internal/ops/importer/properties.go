package importer

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// S3 leaves a version's tags and lock out of its headers if the key may not read them. So each is asked for by itself, which is refused then.

var contentHeaders = []string{"Content-Type", "Content-Encoding", "Content-Disposition", "Content-Language", "Cache-Control", "Expires"}

// properties gives the headers with which a copy gets those of a version. from are those of its GET or HEAD.
func (s *Source) properties(ctx context.Context, v version, from http.Header) (http.Header, error) {
	kept := http.Header{}
	for name, values := range from {
		if slices.Contains(contentHeaders, name) || strings.HasPrefix(name, "X-Amz-Meta-") {
			kept.Set(name, strings.Join(values, ","))
		}
	}
	if err := s.addTags(ctx, v, kept); err != nil || !s.locking {
		return kept, err
	}
	return kept, s.addLock(ctx, v, kept)
}

// subresource leaves into as it is if the source says that there is none.
func (s *Source) subresource(ctx context.Context, v version, name string, into any) error {
	query := v.query()
	query.Set(name, "")
	err := s.document(ctx, v.Key, query, into)
	none := hasCode(err, "NoSuchObjectLockConfiguration", "ObjectLockConfigurationNotFoundError", "NoSuchTagSet") && !hasStatus(err, http.StatusForbidden)
	if err == nil || none || hasStatus(err, http.StatusNotImplemented) {
		return nil
	}
	return fmt.Errorf("cannot read its %s: %w", name, err)
}

func (s *Source) addTags(ctx context.Context, v version, kept http.Header) error {
	var tagging struct {
		Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	err := s.subresource(ctx, v, "tagging", &tagging)
	tags := url.Values{}
	for _, t := range tagging.Tags {
		tags.Set(t.Key, t.Value)
	}
	if len(tags) > 0 {
		kept.Set("X-Amz-Tagging", tags.Encode())
	}
	return err
}

func (s *Source) addLock(ctx context.Context, v version, kept http.Header) error {
	var retention struct{ Mode, RetainUntilDate string }
	var hold struct{ Status string }
	if err := s.subresource(ctx, v, "retention", &retention); err != nil {
		return err
	} else if err := s.subresource(ctx, v, "legal-hold", &hold); err != nil {
		return err
	}
	// One that has ended would be refused, and so is one whose date is none.
	if until, err := time.Parse(time.RFC3339, retention.RetainUntilDate); retention.Mode != "" && (err != nil || until.After(time.Now())) {
		kept.Set("X-Amz-Object-Lock-Mode", retention.Mode)
		kept.Set("X-Amz-Object-Lock-Retain-Until-Date", retention.RetainUntilDate)
	}
	if hold.Status == "ON" {
		kept.Set("X-Amz-Object-Lock-Legal-Hold", hold.Status)
	}
	return nil
}

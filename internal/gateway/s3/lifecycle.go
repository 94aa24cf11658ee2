package s3

import (
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// S3's limits.
const maxRules, maxRuleID = 1000, 255

// The header concerns only transitions, but OpenTofu sends it and waits to read it back.
const minimumSizeHeader = "x-amz-transition-default-minimum-object-size"

var minimumSizes = []string{"all_storage_classes_128K", "varies_by_storage_class"}

// lifecycleConfiguration is S3's document. It keeps which elements were there, so that it is given back in the same form.
type lifecycleConfiguration struct {
	Rule []lifecycleRule
}

type lifecycleRule struct {
	ID         string
	Prefix     *string // S3's first form of a filter
	Filter     *ruleFilter
	Status     string
	Expiration *struct {
		Date                      *string
		Days                      *int32
		ExpiredObjectDeleteMarker *bool
	}
	NoncurrentVersionExpiration *struct {
		NoncurrentDays, NewerNoncurrentVersions *int32
	}
	AbortIncompleteMultipartUpload *struct {
		DaysAfterInitiation *int32
	}
	Transition, NoncurrentVersionTransition []transition
}

// transition is read only so that its refusal can name it.
type transition struct {
	Date, Days, NoncurrentDays, NewerNoncurrentVersions, StorageClass string
}

type ruleFilter struct {
	ruleConditions
	And *ruleConditions
}

type ruleConditions struct {
	Prefix                                    *string
	Tag                                       []tag
	ObjectSizeGreaterThan, ObjectSizeLessThan *int64
}

func orZero[T any](p *T) T { return *cmp.Or(p, new(T)) }

func count(conditions ...bool) int {
	return len(slices.DeleteFunc(conditions, func(holds bool) bool { return !holds }))
}

// conditions refuses a rule with no filter at all, since one that was lost must not come to mean the whole bucket.
func (r *lifecycleRule) conditions() (ruleConditions, error) {
	f := r.Filter
	switch {
	case (f == nil) == (r.Prefix == nil):
		return ruleConditions{}, malformed("A rule must have either a Filter or a Prefix. An empty Filter stands for the whole bucket.")
	case f == nil:
		return ruleConditions{Prefix: r.Prefix}, nil
	case f.And == nil:
		return f.ruleConditions, nil
	}
	// S3 wants several conditions only in an And. Ceph's clients also put them beside it or do without, and all must hold.
	all := *f.And
	all.Tag = append(slices.DeleteFunc(slices.Clone(f.Tag), func(t tag) bool { return slices.Contains(all.Tag, t) }), all.Tag...)
	shorter, longer := min(orZero(all.Prefix), orZero(f.Prefix)), max(orZero(all.Prefix), orZero(f.Prefix))
	all.Prefix = &longer
	if !strings.HasPrefix(longer, shorter) || !merge(&all.ObjectSizeGreaterThan, f.ObjectSizeGreaterThan) || !merge(&all.ObjectSizeLessThan, f.ObjectSizeLessThan) {
		return all, malformed("A Filter and its And have different values for one condition.")
	}
	return all, nil
}

// merge is false if both are set, and differ.
func merge[T comparable](into **T, other *T) bool {
	*into = cmp.Or(*into, other)
	return other == nil || **into == *other
}

func (c ruleConditions) narrow(rule *catalog.Rule) (err error) {
	rule.Prefix, rule.BelowSize = orZero(c.Prefix), orZero(c.ObjectSizeLessThan)
	const mostSize = 1 << 60
	if above := c.ObjectSizeGreaterThan; above != nil {
		if *above < 0 || *above > mostSize {
			return invalidArgument("ObjectSizeGreaterThan must be a number of bytes.")
		}
		rule.LeastSize = *above + 1
	}
	if c.ObjectSizeLessThan != nil && rule.BelowSize < max(rule.LeastSize, 1) {
		return invalidArgument("ObjectSizeLessThan must be above zero, and above ObjectSizeGreaterThan.")
	} else if len(rule.Prefix) > maxKeyBytes {
		return invalidArgument("A Prefix may have %d bytes at most.", maxKeyBytes)
	}
	rule.Tags, err = tagSet{c.Tag}.check(maxObjectTags)
	return err
}

func positive(name string, n *int32, into *int) error {
	if *into = int(orZero(n)); *into <= 0 {
		return invalidArgument("%s must be a positive number.", name)
	}
	return nil
}

func (r *lifecycleRule) expiration(rule *catalog.Rule) error {
	e := r.Expiration
	if e == nil {
		return nil
	}
	rule.LoneMarkers = orZero(e.ExpiredObjectDeleteMarker)
	switch kinds := count(e.Date != nil, e.Days != nil, rule.LoneMarkers); {
	case kinds > 1 || kinds == 0 && e.ExpiredObjectDeleteMarker == nil:
		return malformed("An Expiration must have one of Days, Date and ExpiredObjectDeleteMarker.")
	case e.Days != nil:
		return positive("Days", e.Days, &rule.Days)
	case e.Date != nil:
		date, err := time.Parse(time.RFC3339, strings.TrimSpace(*e.Date))
		if err != nil || date.Unix() <= 0 || date.After(lastDate) || !date.Equal(date.Truncate(24*time.Hour)) {
			return invalidArgument("Date must be a midnight in UTC, such as 2030-01-31T00:00:00Z.")
		}
		rule.Date, *e.Date = date.UnixMilli(), xmlTime(date)
	}
	return nil
}

func (r *lifecycleRule) oldVersions(rule *catalog.Rule) error {
	old := r.NoncurrentVersionExpiration
	if old == nil {
		return nil
	}
	if rule.KeepOld = int(orZero(old.NewerNoncurrentVersions)); old.NewerNoncurrentVersions != nil && (rule.KeepOld < 1 || rule.KeepOld > catalog.MostKeptOld) {
		return invalidArgument("NewerNoncurrentVersions must be from 1 to %d.", catalog.MostKeptOld)
	}
	return positive("NoncurrentDays", old.NoncurrentDays, &rule.OldDays)
}

// check gives the rule as the catalog keeps it. It names one that has no ID.
func (r *lifecycleRule) check() (catalog.Rule, error) {
	r.ID = cmp.Or(r.ID, rand.Text())
	rule := catalog.Rule{ID: r.ID, Enabled: r.Status == "Enabled"}
	switch {
	case utf8.RuneCountInString(r.ID) > maxRuleID:
		return rule, invalidArgument("A rule's ID may have %d characters at most.", maxRuleID)
	case !rule.Enabled && r.Status != "Disabled":
		return rule, malformed("A rule's Status must be Enabled or Disabled.")
	case r.Transition != nil || r.NoncurrentVersionTransition != nil:
		return rule, notImplemented("transitions, since it has one storage class")
	case r.Expiration == nil && r.NoncurrentVersionExpiration == nil && r.AbortIncompleteMultipartUpload == nil:
		return rule, refusal(http.StatusBadRequest, "InvalidRequest", "The rule %q does nothing.", r.ID)
	}
	conditions, err := r.conditions()
	if err = cmp.Or(err, conditions.narrow(&rule), r.expiration(&rule), r.oldVersions(&rule)); err != nil {
		return rule, err
	}
	abort := r.AbortIncompleteMultipartUpload
	if (abort != nil || rule.LoneMarkers) && (len(rule.Tags) > 0 || rule.LeastSize > 0 || rule.BelowSize > 0) {
		return rule, refusal(http.StatusBadRequest, "InvalidRequest", "Uploads and delete markers can be chosen only by a prefix, and not by tags or sizes.")
	} else if abort != nil {
		err = positive("DaysAfterInitiation", abort.DaysAfterInitiation, &rule.UploadDays)
	}
	return rule, err
}

func (config *lifecycleConfiguration) check() (rules catalog.Rules, _ error) {
	if len(config.Rule) == 0 || len(config.Rule) > maxRules {
		return nil, malformed("There must be 1 to %d rules. DeleteBucketLifecycle removes them all.", maxRules)
	}
	for i := range config.Rule {
		rule, err := config.Rule[i].check()
		if err != nil {
			return nil, err
		} else if slices.ContainsFunc(rules, func(other catalog.Rule) bool { return other.ID == rule.ID }) {
			return nil, invalidArgument("Two rules have the ID %q.", rule.ID)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

// putLifecycle is for the bucket's owner, since rules erase versions.
func (s *server) putLifecycle(r *request) (err error) {
	if !r.ownsBucket() {
		return errNotOwner
	}
	var document lifecycleConfiguration
	config := catalog.LifecycleConfiguration{Header: cmp.Or(r.header(minimumSizeHeader), minimumSizes[0])}
	if !slices.Contains(minimumSizes, config.Header) {
		return invalidArgument("%s must be %s.", minimumSizeHeader, strings.Join(minimumSizes, " or "))
	} else if err := s.readConfiguration(r, "LifecycleConfiguration", &document); err != nil {
		return err
	} else if config.Rules, err = document.check(); err != nil {
		return err
	} else if config.Document, err = xml.Marshal(document); err != nil {
		return err
	} else if len(config.Document) > 2*maxConfigurationBytes { // as quotes can make it, which grow fivefold
		return invalidArgument("The rules are too long.")
	}
	r.set(minimumSizeHeader, config.Header)
	return s.setLifecycle(r, config)
}

func (s *server) deleteLifecycle(r *request) error {
	if !r.ownsBucket() {
		return errNotOwner
	} else if err := s.setLifecycle(r, catalog.LifecycleConfiguration{}); err != nil {
		return err
	}
	return r.noContent()
}

func (s *server) setLifecycle(r *request, config catalog.LifecycleConfiguration) error {
	if err := s.rationBytes(r, len(config.Document)); err != nil {
		return err
	}
	return s.Catalog.SetLifecycle(r.commit, r.bucket, config)
}

func (s *server) getLifecycle(r *request) error {
	l, err := s.Catalog.Lifecycle(r.ctx, r.bucket)
	if err != nil {
		return err
	} else if len(l.Rules) == 0 {
		return refusal(http.StatusNotFound, "NoSuchLifecycleConfiguration", "The bucket has no lifecycle rules.")
	}
	var document lifecycleConfiguration
	if err := xml.Unmarshal(l.Document, &document); err != nil {
		return err
	}
	r.set(minimumSizeHeader, l.Header)
	return r.writeXML("LifecycleConfiguration", document)
}

// Day is how long one lasts for lifecycle rules.
func (o *Options) Day() catalog.Day { return catalog.Day(o.Cluster().Timing.LifecycleDay) }

// describeExpiration is for the version that a request has read or written. Rules expire only current ones.
func (s *server) describeExpiration(r *request, o *catalog.Object) {
	if r.named().version != "" {
		return
	}
	if e := s.Catalog.ExpirationOf(r.ctx, r.bucket, o, s.Day()); e.Rule != "" {
		r.set("x-amz-expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, tellable(e.Date).Format(http.TimeFormat), url.PathEscape(e.Rule)))
	}
}

func (s *server) describeAbort(r *request, u *catalog.Upload) {
	if e := s.Catalog.AbortOf(r.ctx, u, s.Day()); e.Rule != "" {
		r.set("x-amz-abort-date", tellable(e.Date).Format(http.TimeFormat))
		r.set("x-amz-abort-rule-id", url.PathEscape(e.Rule))
	}
}

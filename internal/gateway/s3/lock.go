package s3

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
)

const (
	lockModeHeader  = "x-amz-object-lock-mode"
	lockUntilHeader = "x-amz-object-lock-retain-until-date"
	legalHoldHeader = "x-amz-object-lock-legal-hold"

	maxTermYears = 100 // as in S3
	maxTermDays  = 365 * maxTermYears
)

var errNoLockSetting = refusal(http.StatusNotFound, "NoSuchObjectLockConfiguration", "That has not been set for this version.")

// retention is S3's document. Both parts are empty for none.
type retention struct {
	Mode            catalog.LockMode
	RetainUntilDate string
}

type legalHold struct{ Status catalog.LegalHold }

type lockConfiguration struct {
	ObjectLockEnabled string
	Rule              *lockRule
}

type lockRule struct {
	DefaultRetention struct {
		Mode        catalog.LockMode
		Days, Years *int
	}
}

// A refuser words an error, whose code depends on whether a header or a document was at fault.
type refuser func(format string, args ...any) error

func badHeader(format string, args ...any) error { return invalidArgument(format, args...) }

func checkMode(mode catalog.LockMode, refuse refuser) error {
	if mode != catalog.Governance && mode != catalog.Compliance {
		return refuse("The mode of a retention must be %s or %s.", catalog.Governance, catalog.Compliance)
	}
	return nil
}

func checkHold(hold catalog.LegalHold, refuse refuser) error {
	if hold != catalog.HoldOn && hold != catalog.HoldOff {
		return refuse("A legal hold must be %s or %s.", catalog.HoldOn, catalog.HoldOff)
	}
	return nil
}

func (asked retention) parse(refuse refuser) (none catalog.Retention, _ error) {
	if asked == (retention{}) {
		return none, nil
	} else if err := checkMode(asked.Mode, refuse); err != nil {
		return none, err
	}
	until, err := time.Parse(time.RFC3339, strings.TrimSpace(asked.RetainUntilDate))
	if err != nil || until.UTC().Year() > 9999 {
		return none, refuse("A retention needs a date with its zone, as in 2035-01-31T00:00:00Z.")
	}
	const roundUp = time.Millisecond - 1 // a lock is never shorter than was asked
	return catalog.Retention{Mode: asked.Mode, Until: tellable(until.Add(roundUp)).UnixMilli()}, nil
}

// headerLock reads the lock that a write asks for.
func (r *request) headerLock() (l catalog.Lock, err error) {
	asked := retention{catalog.LockMode(r.header(lockModeHeader)), r.header(lockUntilHeader)}
	if l.Retention, err = asked.parse(badHeader); err != nil {
		return l, err
	}
	// A new version has no hold anyway. Some clients say OFF with every write, also to buckets that have no locks.
	if hold := r.header(legalHoldHeader); hold != "" && !strings.EqualFold(hold, string(catalog.HoldOff)) {
		l.Hold = catalog.LegalHold(hold)
		return l, checkHold(l.Hold, badHeader)
	}
	return l, nil
}

// describeProperties tells a reader with a key about a version's lock and tags. As in S3, a policy must allow each.
func (r *request) describeProperties(o *catalog.Object) {
	if !r.signed() {
		return
	}
	if o.Lock.Mode != "" && r.permitsOn("s3:GetObjectRetention", r.named()) {
		r.set(lockModeHeader, string(o.Lock.Mode))
		r.set(lockUntilHeader, tellable(o.Lock.Date()).Format(xmlMillis))
	}
	if o.Lock.Hold != "" && r.permitsOn("s3:GetObjectLegalHold", r.named()) {
		r.set(legalHoldHeader, string(o.Lock.Hold))
	}
	if len(o.Tags) > 0 && r.permitsOn("s3:GetObjectTagging", r.named()) {
		r.set("x-amz-tagging-count", strconv.Itoa(len(o.Tags)))
	}
}

// bypassesGovernance is true only for the bucket's owner. As in S3, others may ask, and are refused if a retention is in the way.
func (r *request) bypassesGovernance(key string) bool {
	return strings.EqualFold(r.header("X-Amz-Bypass-Governance-Retention"), "true") && r.ownsBucket() &&
		r.permitsOn("s3:BypassGovernanceRetention", objectName{r.bucket, key, ""})
}

func (s *server) getRetention(r *request) error {
	o, err := s.Catalog.LookupLock(r.ctx, r.named().inCatalog())
	if err != nil {
		return r.missing(err)
	} else if o.Lock.Mode == "" {
		return errNoLockSetting
	}
	return r.writeXML("Retention", retention{o.Lock.Mode, tellable(o.Lock.Date()).Format(xmlMillis)})
}

func (s *server) putRetention(r *request) error {
	var asked retention
	if err := s.readConfiguration(r, "Retention", &asked); err != nil {
		return err
	}
	next, err := asked.parse(malformed)
	if err != nil {
		return err
	}
	return s.amend(r, 0, func(n catalog.Name) (*catalog.Object, error) {
		return s.Catalog.SetRetention(r.commit, n, next, r.bypassesGovernance(r.key))
	})
}

func (s *server) getLegalHold(r *request) error {
	o, err := s.Catalog.LookupLock(r.ctx, r.named().inCatalog())
	if err != nil {
		return r.missing(err)
	} else if o.Lock.Hold == "" {
		return errNoLockSetting
	}
	return r.writeXML("LegalHold", legalHold{o.Lock.Hold})
}

func (s *server) putLegalHold(r *request) error {
	var asked legalHold
	if err := cmp.Or(s.readConfiguration(r, "LegalHold", &asked), checkHold(asked.Status, malformed)); err != nil {
		return err
	} else if asked.Status == catalog.HoldOff && !r.ownsBucket() {
		return errNotOwner
	}
	return s.amend(r, 0, func(n catalog.Name) (*catalog.Object, error) {
		return s.Catalog.SetLegalHold(r.commit, n, asked.Status)
	})
}

func (s *server) getLockConfiguration(r *request) error {
	locking, err := s.Catalog.Locking(r.ctx, r.bucket)
	if err != nil {
		return err
	} else if !locking.Enabled {
		return refusal(http.StatusNotFound, "ObjectLockConfigurationNotFoundError", "The bucket does not have Object Lock.")
	}
	config := lockConfiguration{ObjectLockEnabled: "Enabled"}
	if term := locking.Default; term.Mode != "" {
		config.Rule = new(lockRule)
		rule := &config.Rule.DefaultRetention
		if rule.Mode = term.Mode; term.Days > 0 {
			rule.Days = &term.Days
		} else {
			rule.Years = &term.Years
		}
	}
	return r.writeXML("ObjectLockConfiguration", config)
}

func (s *server) putLockConfiguration(r *request) error {
	if !r.ownsBucket() {
		return errNotOwner
	}
	var config lockConfiguration
	if err := s.readConfiguration(r, "ObjectLockConfiguration", &config); err != nil {
		return err
	}
	term, err := config.term()
	if err != nil {
		return err
	} else if err := s.ration(r, ""); err != nil {
		return err
	}
	return s.Catalog.SetLocking(r.commit, r.bucket, term)
}

func (c lockConfiguration) term() (none catalog.Term, _ error) {
	if c.ObjectLockEnabled != "Enabled" {
		return none, malformed("ObjectLockEnabled must be Enabled. Object Lock cannot be turned off.")
	} else if c.Rule == nil {
		return none, nil
	}
	rule := c.Rule.DefaultRetention
	switch err := checkMode(rule.Mode, malformed); {
	case err != nil:
		return none, err
	case (rule.Days == nil) == (rule.Years == nil):
		return none, malformed("A DefaultRetention has either Days or Years.")
	case rule.Days != nil && *rule.Days > 0 && *rule.Days <= maxTermDays:
		return catalog.Term{Mode: rule.Mode, Days: *rule.Days}, nil
	case rule.Years != nil && *rule.Years > 0 && *rule.Years <= maxTermYears:
		return catalog.Term{Mode: rule.Mode, Years: *rule.Years}, nil
	}
	return none, refusal(http.StatusBadRequest, "InvalidRetentionPeriod", "A default retention lasts from 1 day to %d years.", maxTermYears)
}

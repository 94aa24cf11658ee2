package catalog

import (
	"context"
	"fmt"
	"time"
)

// Object Lock keeps a version from being removed. The lock is in the version's own record, which every removal compares,
// so a lock that has been acknowledged stops even a delete that was already on its way. See journal/object-lock.md.

// LockMode says who may end a retention early. The values are S3's.
type LockMode string

// No retention has the empty mode.
const (
	Governance LockMode = "GOVERNANCE" // the bucket's owner, by asking to bypass it
	Compliance LockMode = "COMPLIANCE" // nobody
)

// LegalHold keeps a version for as long as it is on, whatever its retention. The values are S3's.
type LegalHold string

// It is empty until it is first set.
const (
	HoldOn  LegalHold = "ON"
	HoldOff LegalHold = "OFF"
)

// Retention keeps a version until a date. The zero value is none.
type Retention struct {
	Mode  LockMode `cbor:"1,keyasint,omitempty"`
	Until int64    `cbor:"2,keyasint,omitempty"` // in Unix milliseconds
}

// Date is Until.
func (r Retention) Date() time.Time { return fromMillis(r.Until) }

// Lock is all that may keep one version.
type Lock struct {
	Retention
	Hold LegalHold `cbor:"3,keyasint,omitempty"`
	// AfterLoss is its bucket's Locking.Loss when the version was written, or its hold was last set.
	AfterLoss int64 `cbor:"4,keyasint,omitempty"`
}

// Term is the retention that a bucket gives a new version which asks for none. It has either days or years.
type Term struct {
	Mode  LockMode `cbor:"1,keyasint,omitempty"`
	Days  int      `cbor:"2,keyasint,omitempty"`
	Years int      `cbor:"3,keyasint,omitempty"`
}

// withDefault gives the lock of a version that was written at a date.
func (l Lock) withDefault(t Term, written time.Time) Lock {
	if l.Mode == "" && t.Mode != "" {
		l.Retention = Retention{t.Mode, written.UTC().AddDate(t.Years, 0, t.Days).UnixMilli()}
	}
	return l
}

// Binds says whether the lock keeps its version at a time.
func (l Lock) Binds(now time.Time) bool { return l.forbids(now, false) != nil }

// Binds is Lock.Binds by the time that deletes go by, which no one site's clock decides.
func (c *Catalog) Binds(l Lock) bool { return l.Binds(c.agreedTime()) }

// Outlasts says that the lock keeps its version for as long as another would, give or take the difference between clocks.
func (l Lock) Outlasts(other Lock) bool {
	return (l.Hold == HoldOn || other.Hold != HoldOn) && l.Until >= other.Until-clocksDiffer.Milliseconds()
}

// forbids gives the reason why the version may not be removed, if there is one.
func (l Lock) forbids(now time.Time, bypass bool) error {
	if l.Hold == HoldOn {
		return fmt.Errorf("%w: it is under a legal hold", ErrLocked)
	}
	return l.mayBecome(Retention{}, now, bypass)
}

// mayBecome lets a retention that is in force only grow longer, in the same mode.
func (r Retention) mayBecome(next Retention, now time.Time, bypass bool) error {
	switch {
	case r.Mode == "" || now.UnixMilli() >= r.Until, next.Mode == r.Mode && next.Until >= r.Until, r.Mode == Governance && bypass:
		return nil
	case r.Mode == Governance:
		return fmt.Errorf("%w: it is retained until %s, unless a key that may write all of the bucket asks to bypass governance",
			ErrLocked, r.Date().Format(time.RFC3339))
	}
	return fmt.Errorf("%w: it is retained in compliance mode until %s", ErrLocked, r.Date().Format(time.RFC3339))
}

// lockOf gives the lock that is in force. Changes that were lost may have extended any lock that is older than the loss, so those are held.
func (b bucketRecord) lockOf(o *Object) Lock {
	l := o.Lock
	if b.Locking.Loss != 0 && l.AfterLoss != b.Locking.Loss && !o.DeleteMarker {
		l.Hold = HoldOn
	}
	return l
}

// newLock gives a new version's, from the one that its writer has asked for.
func (c *Catalog) newLock(b bucketRecord, asked Lock, written time.Time) (Lock, error) {
	if !b.Locking.Enabled && asked != (Lock{}) {
		return asked, ErrNoLocking
	}
	asked.AfterLoss = b.Locking.Loss
	return asked.withDefault(b.Locking.Default, latestOf(written, c.agreedTime())), nil
}

// mayLock says whether a version's lock can be read and set. One that a restore has set aside keeps its lock in a bucket that has none.
func (b bucketRecord) mayLock(o *Object) error {
	if !b.Locking.Enabled && o.Lock == (Lock{}) {
		return ErrNoLocking
	}
	return nil
}

// LookupLock is LookupVersion for a caller that wants the lock. It gives ErrNoLocking if the version cannot have one.
func (c *Catalog) LookupLock(ctx context.Context, n Name) (*Object, error) {
	o, b, err := c.lookupVersion(ctx, n)
	if err != nil {
		return nil, err
	}
	return o, b.mayLock(o)
}

// SetRetention gives a version another retention, or none. It gives ErrLocked if that would weaken one that is in force.
func (c *Catalog) SetRetention(ctx context.Context, n Name, next Retention, bypass bool) (*Object, error) {
	return c.amend(ctx, n, "", func(b bucketRecord, o *Object) error {
		if err := b.mayLock(o); err != nil {
			return err
		}
		if err := c.CheckRetention(next); err != nil {
			return err
		}
		err := o.Lock.mayBecome(next, c.agreedTime(), bypass)
		o.Lock.Retention = next
		return err
	})
}

// CheckRetention refuses one that a client asks for, and that would keep nothing.
func (c *Catalog) CheckRetention(r Retention) error {
	if r.Mode != "" && !r.Date().After(c.now()) {
		return ErrPastDate
	}
	return nil
}

// SetLegalHold puts a hold on a version, or lifts it.
func (c *Catalog) SetLegalHold(ctx context.Context, n Name, hold LegalHold) (*Object, error) {
	return c.amend(ctx, n, "", func(b bucketRecord, o *Object) error {
		err := b.mayLock(o)
		o.Lock.Hold, o.Lock.AfterLoss = hold, b.Locking.Loss
		return err
	})
}

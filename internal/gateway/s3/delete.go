package s3

import (
	"cmp"
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/logbook"
)

const maxBatch = 1000

func (s *server) deleteObject(r *request) error {
	condition, err := s.condition(r)
	if err != nil {
		return err
	}
	condition.BypassGovernance = r.bypassesGovernance(r.key)
	done, err := s.deleteKey(r, r.named(), condition)
	if err != nil {
		return err
	}
	r.set(versionHeader, done.VersionID)
	if done.Marker {
		r.set(markerHeader, "true")
	}
	return r.noContent()
}

// deleteKey lets only the bucket's owner erase what versioning keeps. Others may remove a delete marker, which loses no data.
// What it lets them do stays harmless whatever happens between its look and the change.
func (s *server) deleteKey(r *request, n objectName, condition catalog.Condition) (none catalog.Deletion, _ error) {
	switch {
	case n.version == "" || r.ownsBucket():
	case n.version == catalog.NullVersion: // which is how tools empty a bucket without versioning
		if current, err := s.meansCurrent(r.ctx, n); !current {
			return none, cmp.Or[error](err, errNotOwner)
		}
		n.version = ""
	default:
		_, err := s.Catalog.LookupVersion(r.ctx, n.bucket, n.key, n.version)
		if errors.Is(err, catalog.ErrNoSuchVersion) {
			return s.deleteAbsent(r, n)
		} else if _, marker := errors.AsType[*catalog.MarkerError](err); !marker {
			return none, cmp.Or[error](err, errNotOwner)
		}
	}
	return s.deleteRationed(r, n, condition)
}

// deleteRationed is never refused for its ration if it finds an object. Such deletes are in proportion to the writes that were counted.
func (s *server) deleteRationed(r *request, n objectName, condition catalog.Condition) (catalog.Deletion, error) {
	refusal := s.ration(r, n.key)
	if refusal != nil && n.version != "" {
		if _, err := s.Catalog.LookupVersion(r.ctx, n.bucket, n.key, n.version); errors.Is(err, catalog.ErrNoSuchKey) {
			return catalog.Deletion{}, refusal // or a marker could be added and removed for ever
		}
	}
	mustExist := refusal != nil && condition.IfMatch == ""
	if mustExist { // in the transaction itself, so that only one of many at once is logged
		condition.IfMatch = "*"
	}
	done, err := s.Catalog.DeleteVersion(r.commit, n.bucket, n.key, n.version, condition)
	switch absent := errors.Is(err, catalog.ErrNoSuchKey); {
	case absent && mustExist:
		return done, refusal
	case absent && n.version != "" && n.version != catalog.NullVersion: // whatever the condition, so that the request can be repeated
		return s.deleteAbsent(r, n)
	}
	return done, err
}

// deleteAbsent is for a version that was not found. Its delete must still leave a trace, since its record may have been lost.
func (s *server) deleteAbsent(r *request, n objectName) (catalog.Deletion, error) {
	_, err := s.deleteRationed(r, n, catalog.Condition{IfAbsent: true})
	return catalog.Deletion{VersionID: n.version}, err
}

// deletions is a batch delete. Its text is shielded.
type deletions struct {
	Quiet  bool
	Object []deletion
}

// deletion is one key of a batch delete.
type deletion struct {
	Key                    string
	ETag                   *string
	VersionId              *string
	Size, LastModifiedTime string
}

func (d deletion) version() string {
	if d.VersionId == nil {
		return ""
	}
	return *d.VersionId
}

func (d deletion) ifMatch() string {
	if d.ETag == nil {
		return ""
	}
	return unquoted(*d.ETag)
}

// check judges the names first, since matching a policy takes longer the longer they are.
func (d deletion) check(r *request) error {
	switch err := cmp.Or(checkNames(r.bucket, d.Key), checkVersion(d.version())); {
	case err != nil:
		return err
	case d.Key == "":
		return invalidArgument("The key is empty.")
	case !r.may(write, d.Key) || !r.permitsOn("s3:DeleteObject", objectName{r.bucket, d.Key, d.version()}):
		return errAccessDenied
	case d.ETag != nil && !r.mayRead(objectName{r.bucket, d.Key, d.version()}): // as for If-Match
		return errAccessDenied
	case d.Size != "" || d.LastModifiedTime != "":
		return notImplemented("deletes on condition of a size or a date")
	case d.ETag != nil && d.ifMatch() == "":
		return errNoMatch
	case d.VersionId != nil && d.version() == "": // an id that was lost must not become a plain delete
		return errVersionID
	}
	return nil
}

func (s *server) deleteObjects(r *request) error {
	claim, err := r.claim()
	if err != nil {
		return err
	}
	var batch deletions
	if err := s.readXML(r, &batch, claim); err != nil {
		return err
	}
	if len(batch.Object) == 0 || len(batch.Object) > maxBatch {
		return errMalformedXML
	}
	for i, d := range batch.Object {
		batch.Object[i].Key = unshield.Replace(d.Key)
	}

	type outcome struct {
		Key                   keyText
		VersionID             string `xml:"VersionId,omitempty"`
		DeleteMarker          bool   `xml:",omitempty"`
		DeleteMarkerVersionId string `xml:",omitempty"`
		Code, Message         string `xml:",omitempty"`
	}
	var result struct{ Deleted, Error []outcome }
	r.keepAlive(func() {})
	done, errs := s.deleteAll(r, batch.Object)
	for i, err := range errs {
		o := outcome{Key: echo(batch.Object[i].Key), VersionID: batch.Object[i].version()}
		if done[i].Marker {
			o.DeleteMarker, o.DeleteMarkerVersionId = true, done[i].VersionID
		}
		logged := logbook.Entry{Key: batch.Object[i].Key, VersionID: o.VersionID, Status: http.StatusOK, Result: succeeded}
		switch {
		case err != nil:
			told := translate(err).BaseError()
			o.Code, o.Message = told.Code, told.Description
			logged.Status, logged.Result = told.HTTPStatusCode, told.Code
			result.Error = append(result.Error, o)
		case !batch.Quiet:
			result.Deleted = append(result.Deleted, o)
		}
		r.batch = append(r.batch, logged)
	}
	if err := failureOfBatch(errs); err != nil {
		return err
	}
	return r.writeXML("DeleteResult", result)
}

// failureOfBatch is given each key's outcome. If the catalog answered for none, the whole batch fails, so that its client tries again.
func failureOfBatch(outcomes []error) (failure error) {
	for _, err := range outcomes {
		if !unanswered(err) {
			return refusalOfBatch(outcomes)
		} else if failure == nil || inDoubt(err) {
			failure = err
		}
	}
	return failure
}

func unanswered(err error) bool {
	return errors.Is(err, catalog.ErrUnavailable) || errors.Is(err, catalog.ErrUnknown)
}

// refusalOfBatch is given each key's outcome. A refusal says that nothing has changed, and a bucket can go once the batch has emptied it.
func refusalOfBatch(outcomes []error) (gone error) {
	for _, err := range outcomes {
		if err == nil || inDoubt(err) {
			return nil
		} else if errors.Is(err, catalog.ErrNoSuchBucket) {
			gone = err
		}
	}
	return gone
}

// deleteAll deletes each key by itself. Once the catalog has failed to answer, it does not wait for it again.
func (s *server) deleteAll(r *request, keys []deletion) ([]catalog.Deletion, []error) {
	done, errs := make([]catalog.Deletion, len(keys)), make([]error, len(keys))
	var down atomic.Bool
	bypass := make([]bool, len(keys))
	for i, d := range keys {
		errs[i] = d.check(r)
		bypass[i] = errs[i] == nil && r.bypassesGovernance(d.Key)
	}
	s.Catalog.InBulk(len(keys), func(i int) {
		if errs[i] != nil {
			return
		}
		errs[i] = catalog.ErrUnavailable
		if !down.Load() {
			condition := catalog.Condition{IfMatch: keys[i].ifMatch(), BypassGovernance: bypass[i]}
			done[i], errs[i] = s.deleteKey(r, objectName{r.bucket, keys[i].Key, keys[i].version()}, condition)
		}
		if unanswered(errs[i]) {
			down.Store(true)
		}
	})
	return done, errs
}

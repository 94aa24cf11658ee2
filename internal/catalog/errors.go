package catalog

import "errors"

// Refusals. The change was not made, and never will be.
var (
	ErrNoSuchBucket    = errors.New("no such bucket")
	ErrBucketExists    = errors.New("the bucket already exists")
	ErrBucketNotEmpty  = errors.New("the bucket is not empty")
	ErrNoSuchKey       = errors.New("no such key")
	ErrNoSuchVersion   = errors.New("no such version")
	ErrNoSuchUpload    = errors.New("no such multipart upload")
	ErrNoSuchAccessKey = errors.New("no such access key")
	ErrNotPublic       = errors.New("the bucket is not public")
	ErrPrecondition    = errors.New("the precondition does not hold")
	ErrReplaced        = errors.New("the object was replaced or deleted after it was read")
	ErrWriteOnce       = errors.New("the bucket forbids overwrites and deletes")
	ErrAddOnly         = errors.New("this access key may not overwrite an object")
	ErrPartChanged     = errors.New("a part was replaced while the upload was being completed")
	ErrAbandoned       = errors.New("the write took so long that it was given up; send it again")
	ErrContended       = errors.New("other writers kept changing the key first; send it again")
	ErrEnding          = errors.New("the upload is being aborted or completed; send the part again")
	ErrQuota           = errors.New("the bucket's quota would be exceeded")
	ErrFull            = errors.New("the catalog is full")
	ErrInvalid         = errors.New("invalid catalog request")

	ErrNotEnabled         = errors.New("the bucket's versioning is not enabled")
	ErrLostPlace          = errors.New("the version that the listing should go on from has been deleted")
	ErrVersionedWriteOnce = errors.New("a bucket cannot both be write-once and have versioning")

	ErrLocked           = errors.New("the version is protected by Object Lock")
	ErrNoLocking        = errors.New("the bucket does not have Object Lock")
	ErrLockedVersioning = errors.New("a bucket with Object Lock cannot suspend its versioning")
	ErrPastDate         = errors.New("the date until which to retain the version must be in the future")
)

var (
	// ErrUnavailable means that etcd did not answer in time, and that nothing was changed.
	ErrUnavailable = errors.New("the catalog cannot be reached")
	// ErrUnknown means that a change was sent and no answer came. It may have been made, or be made
	// later, but at most once.
	ErrUnknown = errors.New("the catalog did not confirm the change, which may or may not take effect")
	// ErrCorrupt means that a stored record cannot be read by this version.
	ErrCorrupt = errors.New("unreadable catalog record")
)

// UnmetCondition is an ErrPrecondition that names the condition, as HTTP does.
type UnmetCondition string

func (c UnmetCondition) Error() string { return ErrPrecondition.Error() + ": " + string(c) }
func (c UnmetCondition) Unwrap() error { return ErrPrecondition }

package s3

import (
	"cmp"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// A request must lie within its key's grants. One with temporary credentials or with none must also lie within a policy's permits.

// allowed checks both. What a request names outside its URL is for its operation to check: the
// source of a copy, the keys of a batch, and the object or upload that it would replace.
func (r *request) allowed(op *operation) bool {
	if !r.signed() && (r.overrides() || !slices.Contains(publicOperations, op.name)) { // or a link could make a web page of any object
		return false
	}
	return r.granted(op) && (r.permits == nil || r.permitted(op))
}

var publicOperations = []string{"GetObject", "HeadObject", "ListObjects", "ListObjectsV2", "HeadBucket", "GetBucketLocation"}

// namingPrefixes are the settings of a bucket that may have the names of any objects in it.
var namingPrefixes = []string{"policy", "lifecycle", "notification"}

func (r *request) granted(op *operation) bool {
	switch {
	case op.target == onService:
		return true
	case op.target == onObject:
		return r.may(op.needs, r.key)
	case slices.Contains(op.params, "prefix"):
		return r.may(op.needs, r.query("prefix"))
	case op.name == "HeadBucket" || op.name == "GetBucketLocation": // which tools ask before they upload
		return r.caller.AllowsSome(r.bucket, read) || r.caller.AllowsSome(r.bucket, add)
	case op.needs == read && slices.Contains(namingPrefixes, op.selector):
		return r.may(read, "")
	case op.needs == read || op.selector == "delete":
		return r.caller.AllowsSome(r.bucket, op.needs)
	}
	return r.caller.OnBucket(r.bucket, op.needs)
}

func (r *request) may(needed catalog.Access, key string) bool {
	return r.caller.Access(r.bucket, key).Allows(needed)
}

func (r *request) mayRead(n objectName) bool {
	return r.caller.Access(n.bucket, n.key).Allows(read) && r.permitsOn(catalog.GetObject, n)
}

// actions are the names that policies have for operations, where those differ.
var actions = map[string]string{
	"HeadObject": "GetObject", "GetObjectAttributes": "GetObject", "ListObjectAnnotations": "GetObject",
	"CopyObject": "PutObject", "PostObject": "PutObject", "CreateMultipartUpload": "PutObject", "UploadPart": "PutObject",
	"UploadPartCopy": "PutObject", "CompleteMultipartUpload": "PutObject", "ListParts": "ListMultipartUploadParts",
	"ListObjects": "ListBucket", "ListObjectsV2": "ListBucket", "HeadBucket": "ListBucket", "ListBuckets": "ListAllMyBuckets",
	"ListObjectVersions": "ListBucketVersions", "ListMultipartUploads": "ListBucketMultipartUploads",
	"DeleteBucketCors": "PutBucketCORS", "DeleteBucketTagging": "PutBucketTagging",
	"GetBucketEncryption": "GetEncryptionConfiguration", "PutBucketEncryption": "PutEncryptionConfiguration",
	"DeleteBucketEncryption": "PutEncryptionConfiguration", "DeleteBucketLifecycle": "PutLifecycleConfiguration",
	"GetBucketLifecycleConfiguration": "GetLifecycleConfiguration", "PutBucketLifecycleConfiguration": "PutLifecycleConfiguration",
	"GetObjectLockConfiguration": "GetBucketObjectLockConfiguration", "PutObjectLockConfiguration": "PutBucketObjectLockConfiguration",
	"GetBucketNotificationConfiguration": "GetBucketNotification", "PutBucketNotificationConfiguration": "PutBucketNotification",
}

// headerActions are what some headers need beside their operation's action.
var headerActions = map[string]string{
	"X-Amz-Tagging": "s3:PutObjectTagging", lockModeHeader: "s3:PutObjectRetention", legalHoldHeader: "s3:PutObjectLegalHold",
	"X-Amz-Bucket-Object-Lock-Enabled": "s3:PutBucketObjectLockConfiguration",
}

func (r *request) permitted(op *operation) bool {
	action, named := "s3:"+cmp.Or(actions[op.name], op.name), r.named()
	if !r.signed() {
		named.version = "" // which hideVersions sees to
	}
	for header, needed := range headerActions {
		if asked := r.header(header); op.changes() && asked != "" && !op.ignoresHeader(strings.ToLower(header)[len("x-amz-"):], asked) && !r.permitsOn(needed, named) {
			return false
		}
	}
	switch {
	case op.name == "DeleteObjects": // whose keys are judged one by one
		return true
	case op.target == onBucket && slices.Contains(op.params, "prefix"):
		return r.permitsListing(action) || r.asksIfFolderExists()
	}
	return r.permitsOn(action, named)
}

// permitsOn is for a bucket, an object or a version. Policies have other names for some actions on a version.
func (r *request) permitsOn(action string, n objectName) bool {
	if n.version != "" && (action == catalog.GetObject || action == "s3:DeleteObject" || strings.HasSuffix(action, "ObjectTagging")) {
		action = strings.Replace(action, "Object", "ObjectVersion", 1)
	}
	if n.key == "" {
		return r.permits.Allow(action, n.bucket, nil)
	}
	return r.permits.Allow(action, n.bucket+"/"+n.key, nil)
}

func (r *request) permitsListing(action string) bool {
	return r.permits.Allow(action, r.bucket, new(r.query("prefix")))
}

// asksIfFolderExists knows the listing with which s3fs follows each 404. If that is refused, it cannot read a Zarr cube, whose empty
// chunks are absent. So what `regrow bucket public` has opened answers it, if the answer is empty. Its prefix must be a folder's
// whole name, and no marker may narrow it, or names could be found a letter at a time.
func (r *request) asksIfFolderExists() bool {
	folder := r.query("prefix")
	byCommand := !r.signed() && r.caller.Permits != nil && r.caller.Policy == ""
	return byCommand && strings.HasSuffix(folder, "/") && !slices.ContainsFunc([]string{"marker", "start-after", "continuation-token"}, r.hasQuery) &&
		r.mayRead(objectName{r.bucket, folder, ""})
}

// overrides says whether the request chooses headers of its answer.
func (r *request) overrides() bool {
	headers := contentHeaders(new(catalog.Headers))
	return slices.ContainsFunc(headers[:], func(h contentHeader) bool { return r.hasQuery(h.override) })
}

package s3

import (
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/catalog"
)

type target int

const (
	onService target = iota
	onBucket
	onObject
)

// operation is one S3 action that we offer.
type operation struct {
	name     string
	method   string
	target   target
	selector string // the query parameter that tells it from those after it
	copies   bool   // it has an x-amz-copy-source
	needs    catalog.Access
	run      func(*server, *request) error
	params   []string // the other query parameters that it honours
}

var (
	listParams = []string{"prefix", "delimiter", "encoding-type"}
	readParams = []string{
		"partNumber", "versionId", "response-cache-control", "response-content-disposition",
		"response-content-encoding", "response-content-language", "response-content-type", "response-expires",
	}
)

func listing(params ...string) []string { return slices.Concat(listParams, params) }

const read, add, write = catalog.ReadOnly, catalog.AddOnly, catalog.ReadWrite

// operations is searched in order.
var operations = []operation{
	{"ListParts", "GET", onObject, "uploadId", false, read, (*server).listParts,
		[]string{"max-parts", "part-number-marker"}},
	{"GetObjectTagging", "GET", onObject, "tagging", false, read, (*server).getTagging, []string{"versionId"}},
	{"PutObjectTagging", "PUT", onObject, "tagging", false, write, (*server).putTagging, []string{"versionId"}},
	{"DeleteObjectTagging", "DELETE", onObject, "tagging", false, write, (*server).deleteTagging, []string{"versionId"}},
	{"GetObjectRetention", "GET", onObject, "retention", false, read, (*server).getRetention, []string{"versionId"}},
	{"PutObjectRetention", "PUT", onObject, "retention", false, write, (*server).putRetention, []string{"versionId"}},
	{"GetObjectLegalHold", "GET", onObject, "legal-hold", false, read, (*server).getLegalHold, []string{"versionId"}},
	{"PutObjectLegalHold", "PUT", onObject, "legal-hold", false, write, (*server).putLegalHold, []string{"versionId"}},
	{"ListObjectAnnotations", "GET", onObject, "annotation", false, read, (*server).listAnnotations,
		[]string{"versionId", "max-annotation-results", "annotation-prefix"}},
	{"GetObjectAttributes", "GET", onObject, "attributes", false, read, (*server).getAttributes, []string{"versionId"}},
	{"GetObject", "GET", onObject, "", false, read, (*server).getObject, readParams},
	{"HeadObject", "HEAD", onObject, "", false, read, (*server).headObject, readParams},
	{"UploadPart", "PUT", onObject, "uploadId", false, add, (*server).uploadPart, []string{"partNumber"}},
	{"UploadPartCopy", "PUT", onObject, "uploadId", true, add, (*server).copyPart, []string{"partNumber"}},
	{"PutObject", "PUT", onObject, "", false, add, (*server).putPromptly, nil},
	{"CopyObject", "PUT", onObject, "", true, add, (*server).copyObject, nil},
	{"CreateMultipartUpload", "POST", onObject, "uploads", false, add, (*server).createUpload, nil},
	{"CompleteMultipartUpload", "POST", onObject, "uploadId", false, add, (*server).completeUpload, nil},
	{"PostObject", "POST", onObject, "", false, add, (*server).postPromptly, nil},
	{"AbortMultipartUpload", "DELETE", onObject, "uploadId", false, add, (*server).abortUpload, nil},
	{"DeleteObject", "DELETE", onObject, "", false, write, (*server).deleteObject, []string{"versionId"}},

	{"GetBucketLocation", "GET", onBucket, "location", false, read, (*server).getLocation, nil},
	{"GetBucketVersioning", "GET", onBucket, "versioning", false, read, (*server).getVersioning, nil},
	{"PutBucketVersioning", "PUT", onBucket, "versioning", false, write, (*server).putVersioning, nil},
	{"GetBucketCors", "GET", onBucket, "cors", false, read, (*server).getCORS, nil},
	{"PutBucketCors", "PUT", onBucket, "cors", false, write, (*server).putCORS, nil},
	{"DeleteBucketCors", "DELETE", onBucket, "cors", false, write, (*server).deleteCORS, nil},
	{"GetBucketPolicy", "GET", onBucket, "policy", false, read, (*server).getPolicy, nil},
	{"PutBucketPolicy", "PUT", onBucket, "policy", false, write, (*server).putPolicy, nil},
	{"DeleteBucketPolicy", "DELETE", onBucket, "policy", false, write, (*server).deletePolicy, nil},
	{"GetBucketEncryption", "GET", onBucket, "encryption", false, read, (*server).getEncryption, nil},
	{"PutBucketEncryption", "PUT", onBucket, "encryption", false, write, (*server).putEncryption, nil},
	{"DeleteBucketEncryption", "DELETE", onBucket, "encryption", false, write, (*server).deleteEncryption, nil},
	{"GetBucketTagging", "GET", onBucket, "tagging", false, read, (*server).getBucketTagging, nil},
	{"PutBucketTagging", "PUT", onBucket, "tagging", false, write, (*server).putBucketTagging, nil},
	{"DeleteBucketTagging", "DELETE", onBucket, "tagging", false, write, (*server).deleteBucketTagging, nil},
	{"GetObjectLockConfiguration", "GET", onBucket, "object-lock", false, read, (*server).getLockConfiguration, nil},
	{"PutObjectLockConfiguration", "PUT", onBucket, "object-lock", false, write, (*server).putLockConfiguration, nil},
	{"GetBucketNotificationConfiguration", "GET", onBucket, "notification", false, read, (*server).getNotification, nil},
	{"PutBucketNotificationConfiguration", "PUT", onBucket, "notification", false, write, (*server).putNotification, nil},
	{"GetBucketLifecycleConfiguration", "GET", onBucket, "lifecycle", false, read, (*server).getLifecycle, nil},
	{"PutBucketLifecycleConfiguration", "PUT", onBucket, "lifecycle", false, write, (*server).putLifecycle, nil},
	{"DeleteBucketLifecycle", "DELETE", onBucket, "lifecycle", false, write, (*server).deleteLifecycle, nil},
	{"ListMultipartUploads", "GET", onBucket, "uploads", false, read, (*server).listUploads,
		listing("max-uploads", "key-marker", "upload-id-marker")},
	{"ListObjectVersions", "GET", onBucket, "versions", false, read, (*server).listVersions,
		listing("max-keys", "key-marker", "version-id-marker")},
	{"ListObjectsV2", "GET", onBucket, "list-type", false, read, (*server).listObjectsV2,
		listing("max-keys", "start-after", "continuation-token", "fetch-owner")},
	{"ListObjects", "GET", onBucket, "", false, read, (*server).listObjects, listing("max-keys", "marker")},
	{"HeadBucket", "HEAD", onBucket, "", false, read, (*server).headBucket, nil},
	{"CreateBucket", "PUT", onBucket, "", false, write, (*server).createBucket, nil},
	{"DeleteObjects", "POST", onBucket, "delete", false, write, (*server).deleteObjects, nil},
	{"DeleteBucket", "DELETE", onBucket, "", false, write, (*server).deleteBucket, nil},

	{"ListBuckets", "GET", onService, "", false, catalog.NoAccess, (*server).listBuckets,
		[]string{"prefix", "max-buckets", "continuation-token", "bucket-region"}},
}

func (op *operation) changes() bool { return op.needs == add || op.needs == write }

// route finds the operation that a request asks for, and refuses one that asks for more than we do.
func route(r *request) (*operation, error) {
	target := onObject
	if r.key == "" {
		target = onBucket
		if r.bucket == "" {
			target = onService
		}
	}
	method, copies := string(r.http.Method()), r.hasHeader("X-Amz-Copy-Source")
	i := slices.IndexFunc(operations, func(op operation) bool {
		return op.target == target && op.method == method && op.copies == copies &&
			(op.selector == "" || r.hasQuery(op.selector))
	})
	if i < 0 {
		return nil, notImplemented("this operation")
	}
	op := &operations[i]
	if err := checkQuery(r, op); err != nil {
		return nil, err
	}
	hasConditions := slices.ContainsFunc([]string{"If-Match", catalog.NewestHeader, catalog.KeptHeader}, r.hasHeader) || r.preconditions("") != preconditions{}
	if op.changes() && !slices.Contains(conditional, op.name) && hasConditions {
		return nil, notImplemented("conditions on %s, but only on %s", op.name, strings.Join(conditional, ", "))
	}
	return op, checkHeaders(r, op)
}

// conditional are the changes that honour If-Match and If-None-Match.
var conditional = []string{"PutObject", "CopyObject", "CreateMultipartUpload", "CompleteMultipartUpload", "DeleteObject"}

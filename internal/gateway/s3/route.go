package s3

import (
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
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
	{"GetObjectAttributes", "GET", onObject, "attributes", false, read, (*server).getAttributes, []string{"versionId"}},
	{"GetObject", "GET", onObject, "", false, read, (*server).getObject, readParams},
	{"HeadObject", "HEAD", onObject, "", false, read, (*server).headObject, readParams},
	{"UploadPart", "PUT", onObject, "uploadId", false, add, (*server).uploadPart, []string{"partNumber"}},
	{"UploadPartCopy", "PUT", onObject, "uploadId", true, add, (*server).copyPart, []string{"partNumber"}},
	{"PutObject", "PUT", onObject, "", false, add, (*server).putPromptly, nil},
	{"CopyObject", "PUT", onObject, "", true, add, (*server).copyObject, nil},
	{"CreateMultipartUpload", "POST", onObject, "uploads", false, add, (*server).createUpload, nil},
	{"CompleteMultipartUpload", "POST", onObject, "uploadId", false, add, (*server).completeUpload, nil},
	{"AbortMultipartUpload", "DELETE", onObject, "uploadId", false, add, (*server).abortUpload, nil},
	{"DeleteObject", "DELETE", onObject, "", false, write, (*server).deleteObject, []string{"versionId"}},

	{"GetBucketLocation", "GET", onBucket, "location", false, read, (*server).getLocation, nil},
	{"GetBucketVersioning", "GET", onBucket, "versioning", false, read, (*server).getVersioning, nil},
	{"GetBucketCors", "GET", onBucket, "cors", false, read, (*server).getCORS, nil},
	{"PutBucketCors", "PUT", onBucket, "cors", false, write, (*server).putCORS, nil},
	{"DeleteBucketCors", "DELETE", onBucket, "cors", false, write, (*server).deleteCORS, nil},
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
		[]string{"prefix", "max-buckets", "continuation-token"}},
}

func (op *operation) changes() bool { return op.needs == add || op.needs == write }

// amzHeaders are the x-amz headers that we honour, with the only values that we honour where that matters.
// Names under x-amz-meta- and x-amz-checksum- are judged by the operations.
var amzHeaders = map[string][]string{
	"content-sha256": nil, "date": nil, "decoded-content-length": nil, "trailer": nil,
	"sdk-checksum-algorithm": nil, "metadata-directive": nil, "mp-object-size": nil,
	"copy-source": nil, "copy-source-range": nil, "copy-source-if-match": nil, "copy-source-if-none-match": nil,
	"copy-source-if-modified-since": nil, "copy-source-if-unmodified-since": nil,
	"object-attributes": nil, "max-parts": nil, "part-number-marker": nil,

	// These ask for nothing, or for what is so anyway.
	"user-agent": nil, "api-version": nil, "te": nil, "request-payer": nil, "bypass-governance-retention": nil,
	"tagging-directive":          nil,
	"tagging":                    {""},
	"acl":                        {"", "private", "bucket-owner-full-control"},
	"storage-class":              {"", "STANDARD"},
	"object-ownership":           {"BucketOwnerEnforced"},
	"bucket-object-lock-enabled": {"false", "False"},
}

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
	for param := range r.http.QueryArgs().All() {
		// Parameters that start with "x-" are a client's own, or were taken as a signature or as headers.
		name := string(param)
		lower := strings.ToLower(name)
		ignored := strings.HasPrefix(lower, "x-") && (r.hasQuery("X-Amz-Signature") || !strings.HasPrefix(lower, "x-amz-"))
		if !ignored && name != op.selector && !slices.Contains(op.params, name) {
			return nil, notImplemented("%s with ?%s", method, name)
		}
	}
	if err := checkVersion(r.query("versionId")); err != nil {
		return nil, err
	}
	if op.changes() && !slices.Contains(conditional, op.name) && (r.hasHeader("If-Match") || r.preconditions("") != preconditions{}) {
		return nil, notImplemented("conditions on %s, but only on %s", op.name, strings.Join(conditional, ", "))
	}
	return op, checkHeaders(r)
}

// conditional are the changes that honour If-Match and If-None-Match.
var conditional = []string{"PutObject", "CopyObject", "CompleteMultipartUpload", "DeleteObject"}

func checkHeaders(r *request) error {
	if r.header("Content-Range") != "" {
		return notImplemented("writes to a part of an object")
	}
	for header, value := range r.http.Request.Header.All() {
		name, ours := strings.CutPrefix(strings.ToLower(string(header)), "x-amz-")
		if !ours || strings.HasPrefix(name, "meta-") || strings.HasPrefix(name, "checksum-") {
			continue
		}
		values, known := amzHeaders[name]
		if !known {
			return notImplemented("x-amz-%s", name)
		}
		if values != nil && !slices.Contains(values, string(value)) {
			return notImplemented("x-amz-%s: %s", name, value)
		}
	}
	return nil
}

// onlyVersion is S3's name for an object's version in a bucket that never had versioning.
const onlyVersion = "null"

func checkVersion(id string) error {
	if id != "" && id != onlyVersion {
		return notImplemented("versioning")
	}
	return nil
}

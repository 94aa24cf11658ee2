package s3

import (
	"slices"
	"strings"
)

// Clients, proxies and web pages add parameters and headers that no operation reads. Those are accepted, unless they ask for
// something that would then not be done. S3 keeps gaining names, and a change cannot be taken back. So a name that we do not know
// is ignored in a read, and refused in a change if it looks like one of S3's.

// subresources turn a request into another operation.
var subresources = [...][]string{
	onObject: strings.Fields("acl annotation attributes encryption legal-hold renameObject restore retention select tagging torrent " +
		"uploadId uploads"),
	onBucket: strings.Fields("abac accelerate acl analytics cors delete encryption intelligent-tiering inventory lifecycle list-type " +
		"location logging metadataAnnotationTable metadataConfiguration metadataInventoryTable metadataJournalTable metadataTable " +
		"metrics notification object-lock ownershipControls policy policyStatus publicAccessBlock replication requestPayment " +
		"session tagging uploads versioning versions website"),
}

// arguments narrow down what an operation acts on.
var arguments = [...][]string{
	onObject: strings.Fields("annotationName partNumber versionId"),
	onBucket: strings.Fields("continuation-token delimiter encoding-type key-marker marker max-keys max-uploads prefix start-after " +
		"upload-id-marker version-id-marker"),
}

// honouredHeaders are the x-amz headers that some operation reads, beside those under meta- and checksum-.
var honouredHeaders = strings.Fields("content-sha256 date decoded-content-length trailer sdk-checksum-algorithm metadata-directive " +
	"mp-object-size copy-source copy-source-range copy-source-if-match copy-source-if-none-match copy-source-if-modified-since " +
	"copy-source-if-unmodified-since object-attributes max-parts part-number-marker regrow-if-newest regrow-if-kept")

// ownHeaders are those that only some operations read. Any other that would leave them undone refuses them.
var ownHeaders = map[string][]string{
	"tagging": beginVersions, "object-lock-mode": beginVersions, "object-lock-retain-until-date": beginVersions,
	"object-lock-legal-hold": beginVersions, "tagging-directive": {"CopyObject"}, "bucket-object-lock-enabled": {"CreateBucket"},
	"server-side-encryption":                 beginVersions,
	"regrow-import":                          {"PutObject", "CreateMultipartUpload", "CompleteMultipartUpload", "DeleteObject", "PutObjectTagging", "PutObjectRetention", "PutObjectLegalHold"},
	"transition-default-minimum-object-size": {"PutBucketLifecycleConfiguration"},
}

var beginVersions = []string{"PutObject", "CopyObject", "CreateMultipartUpload", "PostObject"}

// idleHeaders ask for nothing, or with the values listed for what is so anyway.
var idleHeaders = map[string][]string{
	"user-agent": nil, "api-version": nil, "te": nil, "mfa": nil, "request-payer": nil,
	"bypass-governance-retention": nil, "skip-destination-validation": nil, // which only allow something
	"security-token": nil, "confirm-remove-self-bucket-access": nil, // the first is part of the signature, and no policy locks a key out
	"cf-id": nil, "request-id": nil, "id-2": nil, "source-account": nil, "source-arn": nil, // which proxies add
	"tagging-count": nil, "expiration": nil, "mp-parts-count": nil, "bucket-region": nil, // which only answers have, and s3cmd sends back

	"acl":                          {"private", "bucket-owner-read", "bucket-owner-full-control"},
	"grant-full-control":           {"id=" + theOwner.ID, "id=" + quoted(theOwner.ID)},
	"object-ownership":             {"BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter"},
	"expected-bucket-owner":        {theOwner.ID},
	"source-expected-bucket-owner": {theOwner.ID},
	"storage-class":                {storageClass},
	"bucket-namespace":             {"global"},
	"bucket-object-lock-enabled":   {"false"},
	"object-lock-legal-hold":       {"OFF"},
	"object-lock-event-hold":       {"OFF"},

	"server-side-encryption":                    {aes256}, // which some clients repeat with each step of an upload
	"server-side-encryption-bucket-key-enabled": {"false"},
}

func checkQuery(r *request, op *operation) error {
	for key, text := range r.http.QueryArgs().All() {
		name, value := string(key), string(text)
		header, isHeader := strings.CutPrefix(strings.ToLower(name), "x-amz-")
		switch {
		case name == op.selector, slices.Contains(op.params, name):
		case isHeader && r.presigned(): // it was taken as a signature or as a header
		case isHeader && op.ignoresHeader(header, value):
		case !isHeader && op.ignoresParameter(name, value):
		default:
			return notImplemented("%s with ?%s", op.method, name)
		}
	}
	if op.changes() && r.hasQuery("versionId") && r.named().version == "" { // an id that was lost must not become a plain delete
		return errVersionID
	}
	return checkVersion(r.named().version)
}

// ignoresParameter is for one that the operation does not read.
func (op *operation) ignoresParameter(name, value string) bool {
	switch {
	case resembles(name, subresources[op.target]):
		return false
	case op.changes() && value == "": // as S3 writes a subresource
		return strings.HasPrefix(strings.ToLower(name), "x-")
	case op.changes(): // an object's request with an empty key must not change the bucket
		return !resembles(name, slices.Concat(subresources[onObject], arguments[onObject], arguments[op.target]))
	}
	return value == "" || !resembles(name, arguments[op.target])
}

// resembles also finds a name that is misspelt, since a DELETE with ?upload_id was not meant for the object.
func resembles(name string, names []string) bool {
	name = unpunctuated.Replace(name)
	return slices.ContainsFunc(names, func(known string) bool { return strings.EqualFold(name, unpunctuated.Replace(known)) })
}

var unpunctuated = strings.NewReplacer("-", "", "_", "")

func checkHeaders(r *request, op *operation) error {
	if part := r.header("Content-Range"); part != "" && part != contentRange(span{length: r.body.size}, r.body.size) {
		return notImplemented("writes to a part of an object")
	}
	for header, value := range r.http.Request.Header.All() {
		name, ours := strings.CutPrefix(strings.ToLower(string(header)), "x-amz-")
		switch {
		case !ours, hasAnyPrefix(name, "meta-", "checksum-"), slices.Contains(honouredHeaders, name):
		case slices.Contains(ownHeaders[name], op.name):
		case op.ignoresHeader(name, string(value)):
		case ownHeaders[name] != nil:
			return notImplemented("x-amz-%s on %s, but only on %s", name, op.name, strings.Join(ownHeaders[name], ", "))
		case otherEncryption(name) != nil:
			return otherEncryption(name)
		case idleHeaders[name] != nil:
			return notImplemented("x-amz-%s: %s", name, value)
		default:
			return notImplemented("x-amz-%s", name) // whose value may be a secret
		}
	}
	return nil
}

// ignoresHeader is for an x-amz header that the operation does not read.
func (op *operation) ignoresHeader(name, value string) bool {
	is := func(idle string) bool { return strings.EqualFold(value, idle) }
	values, known := idleHeaders[name]
	switch {
	case known && (values == nil || slices.ContainsFunc(values, is)):
		return true
	case !op.changes():
		return value == "" || !hasAnyPrefix(name, "server-side-encryption-customer-", "expected-bucket-owner")
	case value == "": // a condition or an offset whose value was lost must not become a plain delete or overwrite
		return !hasAnyPrefix(name, "if-", "write-offset-", "copy-source", "rename-source")
	}
	// A directive says whether a copy keeps some property, and objects here have none but metadata and tags. New values come in other headers.
	directive := strings.HasSuffix(name, "-directive") && name != "metadata-directive"
	return directive && slices.ContainsFunc([]string{"COPY", "REPLACE", "EXCLUDE"}, is)
}

func hasAnyPrefix(name string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

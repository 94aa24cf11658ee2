package s3

import (
	"cmp"
	"encoding/xml"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/regrow-archive/regrow/internal/catalog"
)

const maxBuckets = 10000 // in one answer

// owner is the one account that owns everything. Keys are ways into it.
type owner struct{ ID, DisplayName string }

var theOwner = &owner{"regrow", "regrow"}

// otherElement is a part of a configuration that we do not act on.
type otherElement struct {
	XMLName xml.Name
	Content string `xml:",innerxml"`
}

// readCreation checks a new bucket's configuration, and gives its tags.
func (s *server) readCreation(r *request) (catalog.Tags, error) {
	if !r.hasBody() {
		return nil, nil
	}
	claim, err := r.claim()
	if err != nil {
		return nil, err
	}
	var config struct {
		LocationConstraint string
		Tags               tagSet
		Other              []otherElement `xml:",any"`
	}
	if err := s.readXML(r, &config, claim); err != nil {
		return nil, err
	}
	for _, other := range config.Other {
		if strings.TrimSpace(other.Content) != "" {
			return nil, notImplemented("buckets with %s", other.XMLName.Local)
		}
	}
	if c := config.LocationConstraint; c != "" && c != s.Region {
		return nil, s3err.GetInvalidLocationConstraintErr(c)
	}
	return config.Tags.check(maxBucketTags)
}

func (s *server) createBucket(r *request) error {
	tags, err := s.readCreation(r)
	if err != nil {
		return err
	} else if len(tags) > 0 && !r.ownsBucket() {
		return errNotOwner
	} else if named := r.named(); len(tags) > 0 && !r.permitsOn("s3:PutBucketTagging", named) && !r.permitsOn("s3:TagResource", named) {
		return errAccessDenied
	}
	// The second is for its delete, which is never refused.
	if err := cmp.Or(s.rationBytes(r, tags.Bytes()), s.ration(r, "")); err != nil {
		return err
	}
	locked := strings.ToLower(r.header("X-Amz-Bucket-Object-Lock-Enabled"))
	if locked != "" && locked != "true" && locked != "false" {
		return invalidArgument("x-amz-bucket-object-lock-enabled must be true or false.")
	} else if locked == "true" && !r.ownsBucket() {
		return errNotOwner
	}
	want := catalog.NewBucket{Locked: locked == "true", Tags: tags}
	if err := s.Catalog.CreateBucketWith(r.commit, r.bucket, want); err != nil {
		return err
	}
	r.set("Location", "/"+r.bucket)
	return nil
}

func (s *server) deleteBucket(r *request) error {
	if !r.ownsBucket() { // or it could end others' uploads, and make the bucket again without versioning
		return errNotOwner
	}
	if err := s.Catalog.DeleteBucket(r.commit, r.bucket); err != nil {
		return err
	}
	return r.noContent()
}

func (s *server) headBucket(r *request) error {
	r.set("x-amz-bucket-region", s.Region)
	_, err := s.Catalog.Bucket(r.ctx, r.bucket)
	return err
}

func (s *server) getLocation(r *request) error {
	if err := s.headBucket(r); err != nil {
		return err
	}
	if s.Region == "us-east-1" { // which S3 has always left unnamed
		return r.writeXML("LocationConstraint", "")
	}
	return r.writeXML("LocationConstraint", s.Region)
}

// listBuckets names the buckets that the caller may read.
func (s *server) listBuckets(r *request) error {
	limit, err := r.count("max-buckets", maxBuckets)
	if err != nil || limit == 0 {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgMaxBuckets, r.query("max-buckets"))
	}
	all, err := s.Catalog.Buckets(r.ctx)
	if err != nil {
		return err
	}
	if region := r.query("bucket-region"); region != "" && region != s.Region {
		all = nil
	}
	type entry struct{ Name, CreationDate, BucketRegion string }
	var result struct {
		Owner                     *owner
		Buckets                   struct{ Bucket []entry }
		Prefix, ContinuationToken string `xml:",omitempty"`
	}
	result.Owner, result.Prefix = theOwner, r.query("prefix")
	after, page := r.query("continuation-token"), &result.Buckets.Bucket
	for _, b := range all {
		if b.Name <= after || !strings.HasPrefix(b.Name, result.Prefix) || !r.caller.AllowsSome(b.Name, read) {
			continue
		}
		if len(*page) == limit {
			result.ContinuationToken = (*page)[limit-1].Name
			break
		}
		*page = append(*page, entry{b.Name, xmlTime(b.Created), s.Region})
	}
	return r.writeXML("ListAllMyBucketsResult", result)
}

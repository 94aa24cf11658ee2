package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"strings"

	"github.com/regrow-archive/regrow/internal/catalog"
)

const (
	versionHeader       = "x-amz-version-id"
	sourceVersionHeader = "x-amz-copy-source-version-id"
	markerHeader        = "x-amz-delete-marker"
)

var (
	errVersionID = invalidArgument("That is not a version id. ListObjectVersions gives those that a key has.")
	errNotOwner  = refusal(http.StatusForbidden, "AccessDenied",
		"Only a key that may write all of the bucket can erase a version, lift a legal hold, change the bucket's settings, or delete the bucket.")
)

// objectName is one version of a key: the current one, if version is empty.
type objectName struct{ bucket, key, version string }

func (r *request) named() objectName { return objectName{r.bucket, r.key, r.query("versionId")} }

func (n objectName) inCatalog() catalog.Name {
	return catalog.Name{Bucket: n.bucket, Key: n.key, Version: n.version}
}

func versionOf(o *catalog.Object) string { return cmp.Or(o.VersionID, catalog.NullVersion) }

func checkVersion(id string) error {
	if id != "" && !catalog.ValidVersionID(id) {
		return errVersionID
	}
	return nil
}

// ownsBucket says whether the caller may write the bucket itself and every key in it. Nobody else may undo what versioning protects.
func (r *request) ownsBucket() bool {
	for name, access := range r.caller.Grants {
		if strings.HasPrefix(name, r.bucket+"/") && access != write {
			return false
		}
	}
	return r.caller.OnBucket(r.bucket, write)
}

// meansCurrent says that a version id is only another name for the key: null, in a bucket that has never had versioning.
// The caller must then drop the id, since versioning may be enabled at any moment.
func (s *server) meansCurrent(ctx context.Context, n objectName) (bool, error) {
	if n.version != catalog.NullVersion {
		return false, nil
	}
	b, err := s.Catalog.Bucket(ctx, n.bucket)
	return err == nil && b.Versioning == catalog.Unversioned, err
}

// hideVersions keeps an unsigned request to the current version.
func (s *server) hideVersions(r *request) error {
	if r.named().version == "" || r.signed() {
		return nil
	}
	if current, err := s.meansCurrent(r.ctx, r.named()); !current {
		return cmp.Or[error](err, errAccessDenied)
	}
	r.http.QueryArgs().Del("versionId")
	return nil
}

func (s *server) getVersioning(r *request) error {
	status, err := s.Catalog.Versioning(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	return r.writeXML("VersioningConfiguration", struct {
		Status catalog.Versioning `xml:",omitempty"`
	}{status})
}

func (s *server) putVersioning(r *request) error {
	if !r.ownsBucket() {
		return errNotOwner
	}
	claim, err := r.claim()
	if err != nil {
		return err
	}
	var config struct {
		Status catalog.Versioning
		Other  []otherElement `xml:",any"`
	}
	if err := s.readXML(r, &config, claim); err != nil {
		return err
	}
	for _, other := range config.Other {
		switch name, value := other.XMLName.Local, strings.TrimSpace(other.Content); {
		case value == "":
		case !strings.EqualFold(name, "MfaDelete"):
			return notImplemented("versioning with %.100s", name)
		case value != "Disabled":
			return notImplemented("MFA delete")
		}
	}
	if config.Status != catalog.Enabled && config.Status != catalog.Suspended {
		return refusal(http.StatusBadRequest, "MalformedXML", "The Status must be Enabled or Suspended.")
	}
	if err := s.ration(r, ""); err != nil {
		return err
	}
	return s.Catalog.SetVersioning(r.commit, r.bucket, config.Status)
}

// writtenVersion is what the answer to a write says of its version. S3 does not name a null one there.
func writtenVersion(id string) string {
	if id == catalog.NullVersion {
		return ""
	}
	return id
}

// missing gives the answer to a read whose lookup has failed, perhaps because it met a delete marker.
func (r *request) missing(err error) error {
	deleted, ok := errors.AsType[*catalog.MarkerError](err)
	if !ok {
		return err
	} else if !r.signed() { // the public does not learn what there once was
		return catalog.ErrNoSuchKey
	}
	r.set(markerHeader, "true")
	r.set(versionHeader, deleted.Marker.VersionID)
	if r.named().version == "" {
		return err
	}
	r.set("Allow", http.MethodDelete)
	r.set("Last-Modified", deleted.Marker.Date().UTC().Format(http.TimeFormat))
	return refusal(http.StatusMethodNotAllowed, "MethodNotAllowed", "That version is a delete marker.")
}

// listedVersion is a version or a delete marker. They are listed in one sequence. Most clients part them, and
// can then order them only by their dates, so those keep their milliseconds.
type listedVersion struct {
	*catalog.Object
	key keyText
}

func (v listedVersion) MarshalXML(e *xml.Encoder, start xml.StartElement) error {
	type version struct {
		VersionId string
		IsLatest  bool
	}
	entry := newObjectEntry(v.key, v.Object, theOwner)
	entry.LastModified = v.Listed.UTC().Format(xmlMillis)
	if v.Listed.UnixMicro()%1000 != 0 {
		entry.LastModified = v.Listed.UTC().Format(xmlMicros)
	}
	if !v.DeleteMarker {
		return e.EncodeElement(struct {
			objectEntry
			version
		}{entry, version{v.VersionID, v.Latest}}, start)
	}
	start.Name.Local = "DeleteMarker"
	return e.EncodeElement(struct {
		Key keyText
		version
		LastModified string
		Owner        *owner
	}{v.key, version{v.VersionID, v.Latest}, entry.LastModified, theOwner}, start)
}

func (s *server) listVersions(r *request) error {
	q := catalog.Query{After: r.query("key-marker"), AfterVersion: r.query("version-id-marker")}
	if q.After == "" && q.AfterVersion != "" {
		return invalidArgument("A version-id-marker needs a key-marker.")
	}
	p, err := fetchPage(s, r, "max-keys", q, s.Catalog.ListVersions)
	if errors.Is(err, catalog.ErrInvalid) {
		err = cmp.Or(checkVersion(q.AfterVersion), err)
	} else if errors.Is(err, catalog.ErrLostPlace) {
		err = invalidArgument("The version-id-marker names a version that has been deleted. Give NextVersionIdMarker, which keeps its place.")
	}
	if err != nil {
		return err
	}
	versions := make([]listedVersion, len(p.Entries))
	for i, o := range p.Entries {
		versions[i] = listedVersion{o, p.head.encode(o.Key)}
	}
	return r.writeXML("ListVersionsResult", struct {
		Name string
		listHead
		KeyMarker           keyText
		VersionIdMarker     string
		NextKeyMarker       keyText `xml:",omitempty"`
		NextVersionIdMarker string  `xml:",omitempty"`
		MaxKeys             int
		Version             []listedVersion
	}{r.bucket, p.head, p.head.encode(q.After), q.AfterVersion, p.head.encode(p.Next), p.NextVersion, p.limit, versions})
}

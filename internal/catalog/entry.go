package catalog

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Entry is an object or an upload with all that belongs to it. References and samples follow from it.
type Entry struct {
	Bucket string
	Object *Object // either this
	Upload *Upload // or this
	Parts  []Part  // an upload's, or those that hold a large object's extents
}

// Assemble makes the entry of o as Complete would have left it.
func Assemble(u *Upload, chosen []Part, o *Object) (Entry, error) {
	e := Entry{Bucket: u.Bucket, Object: o}
	err := o.assemble(u, chosen)
	if o.paged() {
		e.Parts = chosen
	}
	return e, err
}

// Key is the key of the object or upload.
func (e Entry) Key() string {
	if e.Upload != nil {
		return e.Upload.Key
	}
	return e.Object.Key
}

// Extents are all that the entry keeps alive.
func (e Entry) Extents() (extents []stripe.Extent) {
	if e.Object != nil {
		extents = slices.Concat(e.Object.Extents, e.Object.Trace)
	}
	for _, p := range e.Parts {
		extents = append(extents, p.Extents...)
	}
	return extents
}

// LacksParts says that some of the records which hold a large object's extents are missing.
func (e Entry) LacksParts() bool {
	return e.Object != nil && e.Object.paged() && len(e.Parts) < len(e.Object.Parts)
}

// UploadID names the upload, or the one that made the object, if any.
func (e Entry) UploadID() string {
	if e.Upload != nil {
		return e.Upload.ID
	}
	return e.Object.Upload
}

// entryRecord holds keys and values as etcd does.
type entryRecord struct {
	Bucket string      `cbor:"1,keyasint"`
	Key    string      `cbor:"2,keyasint"`
	Upload string      `cbor:"3,keyasint,omitempty"` // if it is one
	Value  string      `cbor:"4,keyasint"`
	Parts  [][2]string `cbor:"5,keyasint,omitempty"`
	Latest bool        `cbor:"6,keyasint,omitempty"`
}

// MarshalBinary gives a versioned form.
func (e Entry) MarshalBinary() ([]byte, error) {
	r := entryRecord{Bucket: e.Bucket, Key: e.Key()}
	if e.Upload != nil {
		r.Upload, r.Value = e.Upload.ID, encodeUpload(e.Upload, 0)
	} else {
		r.Value, r.Latest = encodeObject(e.Object), e.Object.Latest
	}
	for _, p := range e.Parts {
		r.Parts = append(r.Parts, [2]string{partKey(e.UploadID(), p.Number), encodePart(&p)})
	}
	return []byte(encode(r)), nil
}

// UnmarshalBinary undoes MarshalBinary.
func (e *Entry) UnmarshalBinary(b []byte) error {
	r, err := decode[entryRecord](b)
	if err != nil {
		return err
	}
	*e = Entry{Bucket: r.Bucket}
	if r.Upload != "" {
		e.Upload, _, err = decodeUpload(&keyValue{Key: []byte(uploadKey(r.Bucket, r.Key, r.Upload)), Value: []byte(r.Value)})
	} else {
		e.Object, err = decodeObject(r.Key, &keyValue{Value: []byte(r.Value)})
	}
	if e.Object != nil {
		e.Object.Latest = r.Latest
	}
	for i := 0; i < len(r.Parts) && err == nil; i++ {
		var p Part
		p, err = decodePart(&keyValue{Key: []byte(r.Parts[i][0]), Value: []byte(r.Parts[i][1])})
		e.Parts = append(e.Parts, p)
	}
	return err
}

// objectEntry reads an object's record with the parts that belong to it. It gives nil for a key that is absent.
func (g *group) objectEntry(ctx context.Context, revision int64, n Name, kv *keyValue) (*Entry, error) {
	o, err := decodeObject(n.Key, kv)
	if o == nil {
		return nil, err
	}
	e := &Entry{Bucket: n.Bucket, Object: o}
	if o.paged() {
		err = g.addParts(ctx, revision, e)
	}
	return e, err
}

func (g *group) addParts(ctx context.Context, revision int64, e *Entry) error {
	return g.walk(ctx, revision, under(partSpace+e.UploadID()), func(kv *keyValue) error {
		p, err := decodePart(kv)
		if e.Upload != nil || e.Object.hasPart(p.Number) {
			e.Parts = append(e.Parts, p)
		}
		return err
	})
}

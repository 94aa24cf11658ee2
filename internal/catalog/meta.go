package catalog

import (
	"cmp"
	"slices"
	"time"
)

// Properties are what a client asks to have kept with a new version, beside its bytes.
type Properties struct {
	Headers
	Tags Tags `cbor:"20,keyasint,omitempty"`
	Lock Lock `cbor:"21,keyasint,omitzero"`
}

// DescribeAlike says that a version has these headers and tags.
func (p Properties) DescribeAlike(o *Object) bool {
	return encode(p.Headers) == encode(o.Headers.Own()) && slices.Equal(p.Tags, o.Tags)
}

// Meta is what a stripe's label says of its version, so that a restore can bring that back, and a gateway can tell whether it may be
// erased. A label never changes, so it lacks whatever was amended later. With only Headers it is what earlier releases wrote.
type Meta struct {
	Properties
	// The rest is set only in a bucket with Object Lock.
	Version string `cbor:"22,keyasint,omitempty"`
	Default Term   `cbor:"23,keyasint,omitzero"` // the bucket's, since the version's date is not known yet
}

// Encode gives the form that goes in stripe.Label.Meta.
func (m Meta) Encode() []byte { return []byte(encode(m)) }

// ParseMeta undoes Encode.
func ParseMeta(b []byte) (Meta, error) { return decode[Meta](b) }

// LockAt gives the lock that the version began with, if its label was written at this time.
func (m Meta) LockAt(written time.Time) Lock { return m.Lock.withDefault(m.Default, written) }

// Meta is for a copy of the version's bytes.
func (o *Object) Meta() Meta {
	m := Meta{Properties: Properties{o.Headers, o.Tags, o.Lock}}
	if o.Lock != (Lock{}) {
		m.Version = o.id()
	}
	return m
}

// Meta is for the labels of the write that was admitted.
func (a *Admission) Meta(p Properties) Meta { return a.locking.meta(p, a.VersionID) }

// Meta is for the labels of the upload's parts and its trace.
func (u *Upload) Meta() Meta { return u.locking.meta(Properties{u.Headers, u.Tags, u.Lock}, u.ID) }

func (l Locking) meta(p Properties, version string) Meta {
	if !l.Enabled {
		return Meta{Properties: p}
	}
	return Meta{p, version, l.Default}
}

// Adopt has the commit give the id that is in the labels of an earlier try, whose stripes it takes over and which was never committed.
func (a *Admission) Adopt(meta []byte) {
	m, _ := ParseMeta(meta)
	a.drawnID = cmp.Or(m.Version, a.drawnID)
}

// WithoutVersion gives the part of an encoded Meta that is the same for each try of a request.
func WithoutVersion(meta []byte) []byte {
	m, err := ParseMeta(meta)
	if err != nil {
		return meta
	}
	m.Version = ""
	return m.Encode()
}

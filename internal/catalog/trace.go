package catalog

import "github.com/regrow-archive/regrow/internal/cluster/stripe"

// TracePart, as the part number in a stripe.Label, says that the run holds a Trace.
const TracePart = -1

// Trace is written to the archive for an object that its own stripes cannot describe, so that it
// can be recovered from fragments. An empty object has no stripes, and the parts of a multipart
// one do not say whether they were chosen, or whether the upload was ever completed.
type Trace struct {
	MD5      [16]byte     `cbor:"1,keyasint"`
	Checksum Checksum     `cbor:"2,keyasint,omitempty"`
	Parts    []TracedPart `cbor:"3,keyasint,omitempty"`
}

// TracedPart names one of the writes of a part, by where it begins.
type TracedPart struct {
	_      struct{} `cbor:",toarray"`
	Number int
	Size   int64
	Blob   stripe.Blob
	Offset uint32
}

// Traced is how a Trace names p.
func (p *Part) Traced() TracedPart {
	t := TracedPart{Number: p.Number, Size: p.Size}
	if len(p.Extents) > 0 {
		t.Blob, t.Offset = p.Extents[0].Stripe.Blob(), p.Extents[0].Offset
	}
	return t
}

// EncodeTrace describes o, which is about to be made of the chosen parts, or of nothing.
func EncodeTrace(o *Object, chosen []Part) []byte {
	t := Trace{MD5: o.MD5, Checksum: o.Checksum}
	for _, p := range chosen {
		t.Parts = append(t.Parts, p.Traced())
	}
	return []byte(encode(t))
}

// ParseTrace undoes EncodeTrace.
func ParseTrace(b []byte) (Trace, error) { return decode[Trace](b) }

package catalog

import (
	"errors"
	"reflect"
	"testing"

	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func sampleObject() *Object {
	b := stripe.NewBlob(0, time.Now())
	o := &Object{Size: 60e6, Modified: time.Now(), Headers: Headers{ContentType: "image/tiff"}}
	for seq := range uint16(4) {
		o.Extents = append(o.Extents, stripe.Extent{Stripe: b.Stripe(seq), Volume: 9000, PartSize: 8739, Length: 15e6})
	}
	return o
}

func TestATypicalRecordIsSmall(t *testing.T) {
	if n := len(encodeObject(sampleObject())); n > 200 {
		t.Fatalf("a 60 MB image takes %d bytes", n)
	}
}

// FuzzRecords feeds every decoder. Each must refuse the bytes as corrupt, or read something that
// survives being written again.
func FuzzRecords(f *testing.F) {
	upload := uploadKey(bucket, key, "0123456789abcdef0123456789abcdef")
	for _, seed := range []string{
		encodeObject(sampleObject()),
		encodeObject(&Object{Upload: "id", Parts: []PartSize{{1, 5}, {2, 5}, {MaxParts, 1}}}),
		encodePart(&Part{Extents: sampleObject().Extents}),
		encode(uploadRecord{Born: 1, Headers: Headers{User: map[string]string{"a": "b"}}}),
		encode(reference{Bucket: bucket, Key: key}),
		encode(logRecord{Refs: stripe.RefsOf(sampleObject().Extents)}),
		encode(accessRecord{Secret: "s", Grants: map[string]Access{AnyBucket: ReadOnly}}),
		encode([]uint16{1, 300}),
		encodeBundle([]bundled{{Key: []byte(refKey(sampleObject().Extents[0])), Value: []byte(cancelled)}}),
		bucketRecord{Version: 3, State: open}.encode(),
	} {
		f.Add(upload[1:], []byte(seed))
		f.Add(partKey(upload[len(upload)-uploadIDLen:], 1)[1:], []byte(seed))
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		kv := &keyValue{Key: []byte(uploadSpace + key), Value: value}
		o, errObject := decodeObject("", kv)
		if errObject == nil {
			again, err := decodeObject("", &keyValue{Value: []byte(encodeObject(o))})
			if err != nil || encodeObject(again) != encodeObject(o) || !reflect.DeepEqual(again.Parts, o.Parts) {
				t.Fatalf("%+v came back as %+v, error %v", o, again, err)
			}
		}
		b, errBucket := decodeBucket(kv)
		if again, err := decodeBucket(&keyValue{Value: []byte(b.encode())}); err != nil || again.encode() != b.encode() {
			t.Fatalf("%+v came back as %+v, error %v", b, again, err)
		}
		_, errPart := decodePart(kv)
		_, _, errUpload := decodeUpload(kv)
		_, errKey := decodeAccessKey(kv)
		_, errOwner := decode[reference](value)
		_, errTombstone := decodeTombstone(kv)
		_, errLog := decode[logRecord](value)
		_, errBundle := decodeBundle(kv)
		for _, err := range []error{errObject, errBucket, errPart, errUpload, errKey, errOwner, errTombstone, errLog, errBundle} {
			if err != nil && !errors.Is(err, ErrCorrupt) {
				t.Fatalf("%v is not ErrCorrupt", err)
			}
		}
	})
}

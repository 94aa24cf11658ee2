package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"

	"github.com/versity/versitygw/s3err"
)

// maxConfigurationBytes holds 50 of the longest tags, with every character written as a reference.
const maxConfigurationBytes = 256 << 10

func malformed(format string, args ...any) error {
	return refusal(http.StatusBadRequest, "MalformedXML", format, args...)
}

// configuration is a document of which nothing may be dropped. The decoder alone would skip an element that it does not know,
// keep the last of two, and take any root.
type configuration struct {
	root string
	into any
}

// unread is an element of which only its presence matters.
type unread struct{}

// readConfiguration decodes the body into a struct whose fields have the names of the elements.
func (s *server) readConfiguration(r *request, root string, into any) error {
	if r.body.size > maxConfigurationBytes {
		return s3err.GetMaxMessageLengthExceeded(maxConfigurationBytes)
	}
	claim, err := r.claim()
	if err != nil {
		return err
	}
	return s.readXML(r, configuration{root, into}, claim)
}

func (c configuration) decode(document []byte) error {
	if err := decodeXML(document, c.into); err != nil {
		return err
	}
	d := xml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(document, []byte("\uFEFF"))))
	d.CharsetReader = func(_ string, text io.Reader) (io.Reader, error) { return text, nil } // decodeXML has checked it
	whole := reflect.StructOf([]reflect.StructField{{Name: c.root, Type: reflect.TypeOf(c.into)}})
	if err := checkElements(d, "the document", whole); !errors.Is(err, io.EOF) {
		return malformed("The XML cannot be read: %.200s.", err)
	}
	return nil
}

// checkElements reads to the end of an element, and says whether all that is in it has a place in a type.
func checkElements(d *xml.Decoder, parent string, t reflect.Type) error {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	if t == reflect.TypeFor[unread]() {
		return d.Skip()
	}
	seen := make(map[string]bool)
	for {
		token, err := d.Token()
		if err != nil {
			return err
		}
		switch token := token.(type) {
		case xml.EndElement:
			return nil
		case xml.CharData:
			if t.Kind() == reflect.Struct && strings.TrimSpace(string(token)) != "" {
				return fmt.Errorf("%s has text outside its elements", parent)
			}
		case xml.StartElement:
			var field reflect.StructField
			name := token.Name.Local
			if t.Kind() == reflect.Struct {
				field, _ = t.FieldByName(name)
			}
			if field.Type == nil || field.Anonymous {
				return fmt.Errorf("this archive knows no %s in %s", name, parent)
			} else if seen[name] && field.Type.Kind() != reflect.Slice {
				return fmt.Errorf("%s has %s twice", parent, name)
			} else if err := checkElements(d, name, field.Type); err != nil {
				return err
			}
			seen[name] = true
		}
	}
}

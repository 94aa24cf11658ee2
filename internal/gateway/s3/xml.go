package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

const (
	maxXMLBytes  = 7 << 20 // enough for 1,000 of the longest keys, with every byte written as &quot;
	maxXMLMarks  = 1 << 19 // tags and attributes
	bytesPerMark = 128     // of memory, to parse one
)

// readXML decodes the body, which must match its Content-MD5 and the checksum, if there are any.
func (s *server) readXML(r *request, into any, checksum claim) error {
	if r.body.size > maxXMLBytes {
		return s3err.GetMaxMessageLengthExceeded(maxXMLBytes)
	}
	body, err := r.checkedBody(checksum)
	if err != nil {
		return err
	}
	defer body.finish()
	size := int(r.body.size)
	text, release, err := s.readWhole(r, body)
	if err != nil {
		return err
	}
	defer release()
	marks := bytes.Count(text.Bytes(), []byte("<")) + bytes.Count(text.Bytes(), []byte("="))
	if marks > maxXMLMarks {
		return errMalformedXML
	}
	if r.releaseXML, err = s.xmlParsed.Take(r.ctx, admission.Need{Bytes: 2*size + marks*bytesPerMark}); err != nil {
		return err
	}
	document := text.Bytes()
	switch into := into.(type) {
	case *deletions: // which names keys. A condition or an id that was dropped would leave a plain delete
		return configuration{"Delete", into}.decode(shield(document))
	case configuration:
		return into.decode(document)
	}
	return decodeXML(document, into)
}

// readWhole waits for memory, and reads the request's body, or a part of it.
func (s *server) readWhole(r *request, body io.Reader) (_ *bytes.Buffer, release func(), err error) {
	room := int(r.body.size) + bytes.MinRead // with which the buffer never has to grow
	if release, err = s.xmlText.Take(r.ctx, admission.Need{Bytes: room}); err != nil {
		return nil, nil, err
	}
	text := bytes.NewBuffer(make([]byte, 0, room))
	if _, err := text.ReadFrom(body); err != nil {
		release()
		return nil, nil, err
	}
	return text, release, nil
}

// decodeXML reads UTF-8. A document in plain ASCII means the same whichever encoding it declares.
func decodeXML(document []byte, into any) error {
	d := xml.NewDecoder(bytes.NewReader(document))
	ascii := !slices.ContainsFunc(document, func(b byte) bool { return b >= utf8.RuneSelf })
	d.CharsetReader = func(encoding string, text io.Reader) (io.Reader, error) {
		if ascii || strings.EqualFold(encoding, "utf8") {
			return text, nil
		}
		return nil, errors.New("characters beyond ASCII must be in UTF-8")
	}
	if err := d.Decode(into); err != nil {
		return refusal(http.StatusBadRequest, "MalformedXML", "The XML cannot be read: %.200s.", err)
	}
	return nil
}

// writeXML answers with a document whose root has the given name.
func (r *request) writeXML(root string, document any) error {
	r.response.Header.SetContentType("application/xml")
	r.response.SetBodyString(xml.Header)
	e := xml.NewEncoder(r.response.BodyWriter())
	name := xml.Name{Space: "http://s3.amazonaws.com/doc/2006-03-01/", Local: root}
	return errors.Join(e.EncodeElement(document, xml.StartElement{Name: name}), e.Close())
}

// lastDate is the last that a year of four digits can say. Clients fail on an answer with a later one.
var lastDate = time.Date(9999, time.December, 31, 23, 59, 59, 999e6, time.UTC)

// tellable gives a date in UTC, and no later than lastDate.
func tellable(t time.Time) time.Time {
	if t.After(lastDate) {
		return lastDate
	}
	return t.UTC()
}

// xmlTime keeps whole seconds only, so that listings agree with Last-Modified.
func xmlTime(t time.Time) string { return tellable(t).Truncate(time.Second).Format(xmlMillis) }

const (
	xmlMillis = "2006-01-02T15:04:05.000Z"
	xmlMicros = "2006-01-02T15:04:05.000000Z"
)

package notify

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
)

type fields = map[string]any

func stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// message has one record, as S3's do, so a receiver that reads only the first misses nothing.
// A gap has no records, like S3's own s3:TestEvent, which receivers already have to expect.
func message(n catalog.Notice, region string) []byte {
	document := fields{"Records": []fields{record(n, region)}}
	if n.Gap != nil {
		document = fields{"Service": "regrow", "Event": "regrow:Gap", "Until": stamp(time.UnixMilli(n.Gap.Until))}
		if n.Gap.From != 0 {
			document["From"] = stamp(time.UnixMilli(n.Gap.From))
		}
	}
	text, _ := json.Marshal(document) // it has only text and numbers
	return text
}

func record(n catalog.Notice, region string) fields {
	object := fields{"key": strings.ReplaceAll(url.QueryEscape(n.Key), "%2F", "/"), "sequencer": fmt.Sprintf("%016X", n.Revision)}
	if n.ETag != "" {
		object["size"], object["eTag"] = n.Size, n.ETag
	}
	if n.Version != "" {
		object["versionId"] = n.Version
	}
	return fields{
		"eventVersion": "2.1", "eventSource": "aws:s3", "awsRegion": region, "eventTime": stamp(n.Time), "eventName": n.Type,
		"userIdentity": fields{"principalId": n.Author},
		// The catalog keeps neither the address nor the ids, and parsers of S3's schema demand these members.
		"requestParameters": fields{"sourceIPAddress": "0.0.0.0"}, "responseElements": fields{"x-amz-request-id": "", "x-amz-id-2": ""},
		"s3": fields{
			"s3SchemaVersion": "1.0", "configurationId": n.Rule, "object": object,
			"bucket": fields{"name": n.Bucket, "arn": "arn:aws:s3:::" + n.Bucket, "ownerIdentity": fields{"principalId": "regrow"}},
		},
	}
}

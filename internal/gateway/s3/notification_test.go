package s3

import (
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestARuleForEventsIsKeptOrRefused(t *testing.T) {
	t.Parallel()
	f := start(t, func(o *Options) {
		c := o.Cluster()
		c.Webhooks = []topology.Webhook{{Name: "hook"}}
		o.Cluster = func() *topology.Cluster { return c }
	})
	document := func(rules string) []byte {
		return []byte("<NotificationConfiguration>" + rules + "</NotificationConfiguration>")
	}
	const rule = "<QueueConfiguration><Id>a</Id><Queue>arn:regrow:sqs::hook:webhook</Queue><Event>s3:ObjectCreated:Copy</Event>" +
		"<Filter><S3Key><FilterRule><Name>suffix</Name><Value>.tif</Value></FilterRule></S3Key></Filter></QueueConfiguration>"
	with := func(old, new string) string { return strings.ReplaceAll(rule, old, new) }
	f.want(200, "PUT", "?notification", document(with("suffix", "Suffix")))
	for rules, code := range map[string]string{
		rule + rule: "InvalidArgument", with(":hook:", ":other:"): "InvalidArgument", with("arn:regrow:sqs::hook:webhook", "http://localhost"): "InvalidArgument",
		with("suffix", "infix"): "InvalidArgument", with("Filter>", "Filters>"): "MalformedXML", with(".tif", strings.Repeat("x", 5000)): "InvalidRequest",
		with("ObjectCreated:Copy", "ObjectRestore:*"): "NotImplemented", with("Queue", "Topic"): "NotImplemented", "<EventBridgeConfiguration/>": "NotImplemented",
		strings.Repeat(with("<Id>a</Id>", ""), 21): "InvalidRequest",
	} {
		f.tells(code, "", "PUT", "?notification", document(rules))
	}
	if got := string(f.want(200, "GET", "?notification", nil).body); !strings.Contains(got, rule) {
		t.Errorf("the rules are %s", got)
	}
	f.want(200, "PUT", "/a.tif", []byte("scene"))
	f.want(200, "PUT", "/b.tif", nil, copySource, bucket+"/a.tif")
	f.want(200, "PUT", "?notification", document(""))
	f.want(200, "PUT", "/c.tif", nil, copySource, bucket+"/a.tif")
	notices, _, err := f.catalog.Notices(t.Context(), catalog.Outbox{Target: "hook"}, "")
	if err != nil || len(notices) != 1 || notices[0].Key != "b.tif" || notices[0].Size != 5 {
		t.Errorf("the events are %+v: %v", notices, err)
	}
}

func TestEventRulesWorkAsClientsOfS3WriteThem(t *testing.T) {
	t.Parallel()
	f := start(t, func(o *Options) {
		c := o.Cluster()
		c.Webhooks = []topology.Webhook{{Name: "hook"}}
		o.Cluster = func() *topology.Cluster { return c }
	})
	rule := func(id, prefix string) string {
		return "<QueueConfiguration><Id>" + id + "</Id><Queue>arn:regrow:sqs::hook:webhook</Queue><Event>s3:ObjectCreated:*</Event>" +
			"<Filter><S3Key><FilterRule><Name>prefix</Name><Value>" + prefix + "</Value></FilterRule></S3Key></Filter></QueueConfiguration>"
	}
	rules := rule("rule-2", "year%3D2027/") + rule("", "new+scenes/") + rule("", "100%/")
	f.want(200, "PUT", "?notification", []byte("<NotificationConfiguration>"+rules+"</NotificationConfiguration>"))
	for _, key := range []string{"year%3D2027/a", "new%20scenes/b", "100%25/c", "other"} {
		f.want(200, "PUT", "/"+key, nil)
	}
	notices, _, err := f.catalog.Notices(t.Context(), catalog.Outbox{Target: "hook"}, "")
	var heard []string
	for _, n := range notices {
		heard = append(heard, n.Rule+" "+n.Key)
	}
	if slices.Sort(heard); err != nil || strings.Join(heard, ", ") != "rule-2 year=2027/a, rule-3 new scenes/b, rule-4 100%/c" {
		t.Errorf("the events are %q: %v", heard, err)
	}
}

package topology

import (
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/deploy"
)

func withDomains(domains string) (*Cluster, error) {
	text := strings.Replace(string(deploy.ClusterFile), `s3: "10.1.0.{11..14}:9000"`, `s3: "gw{1..4}.harbor.example.org:9000"`, 1)
	return Parse("cluster.yaml", []byte(text+"domains: "+domains))
}

func TestAHostIsReadInOneWayOrNotAtAll(t *testing.T) {
	c, err := withDomains("[S3.example.org]")
	if err != nil {
		t.Fatal(err)
	}
	const path, unknown = "", "?"
	for host, want := range map[string]string{
		"10.1.0.11:9000": path, "[::1]:9000": path, "[::ffff:10.0.0.1]": path, "balancer": path, "localhost:9000": path,
		"s3.example.org": path, "S3.Example.org.:443": path, "gw2.harbor.example.org:9000": path,
		"raw.s3.example.org:443": "raw", "a.b.s3.example.org": "a.b", "raw.localhost:9000": "raw", "s3.example.org.localhost": "s3.example.org",
		"raw.gw2.harbor.example.org": unknown, "raw.balancer": unknown, "raw.10.1.0.11:9000": unknown, "example.org": unknown,
		"raws3.example.org": unknown, ".s3.example.org": unknown, "raw.s3.example.org.evil.org": unknown,
	} {
		got, known := c.BucketOfHost(host)
		if !known {
			got = unknown
		}
		if got != want {
			t.Errorf("%s is read as %q, want %q", host, got, want)
		}
	}
	for _, domains := range []string{"[s3.example.org, east.s3.example.org]", "[harbor.example.org]", "[s3.localhost]", "['*.example.org']"} {
		if _, err := withDomains(domains); err == nil {
			t.Errorf("domains %s were accepted", domains)
		}
	}
}

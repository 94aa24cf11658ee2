package topology

import (
	"net"
	"net/netip"
	"slices"
	"strings"
)

// localDomain is a domain of every cluster. Resolvers send all names under it to loopback (RFC 6761).
const localDomain = "localhost"

// BucketOfHost reads the Host of an S3 request. It gives the bucket of a virtual host, and none for a host that
// leaves the bucket to the path. Any other host is not known: nobody can say whether its first label is a bucket.
func (c *Cluster) BucketOfHost(hostPort string) (bucket string, known bool) {
	host := hostName(hostPort)
	if _, err := netip.ParseAddr(host); err == nil || !strings.Contains(host, ".") {
		return "", true
	}
	for _, domain := range c.allDomains() {
		if bucket, under := strings.CutSuffix(host, "."+domain); under {
			return bucket, bucket != ""
		}
	}
	return "", slices.Contains(c.Domains, host) || slices.Contains(c.gatewayHosts(), host)
}

func (c *Cluster) allDomains() []string { return append(slices.Clip(c.Domains), localDomain) }

func (c *Cluster) gatewayHosts() (hosts []string) {
	for _, s := range c.Sites {
		for _, g := range s.Gateways {
			hosts = append(hosts, hostName(g.S3Addr), hostName(g.Addr))
		}
	}
	return hosts
}

func hostName(hostPort string) string {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = strings.Trim(hostPort, "[]")
	}
	return strings.TrimSuffix(strings.ToLower(host), ".")
}

// domains reads the list, and refuses any name that could also be read as a bucket under another.
func (p *parser) domains(v value) {
	c := &p.cluster
	for _, e := range v.list() {
		domain := strings.ToLower(e.text(""))
		if !hostSyntax.MatchString(domain) || net.ParseIP(domain) != nil {
			e.errorf("%q is not a domain; write it like s3.example.org, with no port and no star", domain)
		}
		c.Domains = append(c.Domains, domain)
	}
	for _, host := range slices.Concat(c.Domains, c.gatewayHosts()) {
		if bucket, _ := c.BucketOfHost(host); bucket != "" {
			v.errorf("%s could also mean the bucket %q at the domain %s; use names that do not lie under one another",
				host, bucket, host[len(bucket)+1:])
		}
	}
}

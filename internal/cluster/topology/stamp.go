package topology

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
)

// ErrStamp marks a cluster file that does not fit what is stored.
var ErrStamp = errors.New("the cluster file has changed in a way that stored data cannot follow")

// Stamp is the part of a cluster file that may never change, but for sites that are added at the end. Stored records name sites
// and catalog groups by their places in these lists, and keys are hashed over the groups. The cluster map, every node's disk and every
// etcd member's folder keep a copy.
type Stamp struct {
	Cluster string
	Sites   []string
	Groups  []string
}

// Stamp gives the cluster's.
func (c *Cluster) Stamp() Stamp {
	s := Stamp{Cluster: c.Name}
	for _, site := range c.Sites {
		s.Sites = append(s.Sites, site.Name)
	}
	for _, g := range c.Groups {
		s.Groups = append(s.Groups, g.Name)
	}
	return s
}

// Check says why a cluster file cannot follow one with this stamp. The zero stamp fits every file.
func (s Stamp) Check(c *Cluster) error {
	differs := func(what string, was, is []string) error {
		if s.Cluster == "" || slices.Equal(was, is) {
			return nil
		}
		return fmt.Errorf("%w: the cluster was made with the %s %s, and the file has %s; put that back as it was",
			ErrStamp, what, strings.Join(was, ", "), strings.Join(is, ", "))
	}
	now := c.Stamp()
	return errors.Join(differs("name", []string{s.Cluster}, []string{now.Cluster}),
		s.checkSites(now.Sites), differs("etcd groups", s.Groups, now.Groups))
}

func (s Stamp) checkSites(now []string) error {
	if len(now) >= len(s.Sites) && slices.Equal(s.Sites, now[:len(s.Sites)]) {
		return nil
	}
	return fmt.Errorf("%w: the cluster was made with the sites %s, and the file has %s; %s",
		ErrStamp, strings.Join(s.Sites, ", "), strings.Join(now, ", "), s.SitesRemedy(now))
}

// SitesRemedy says how to mend a list of sites that does not begin with the stamp's.
func (s Stamp) SitesRemedy(now []string) string {
	for _, name := range s.Sites {
		if !slices.Contains(now, name) {
			return fmt.Sprintf("put %s back in its place. A site leaves by `regrow drain %[1]s`, and its entry then stays as {name: %[1]s, state: retired}", name)
		}
	}
	return "keep their order, and list a new site last"
}

// Agrees is Check for the topology of a process that may not yet have heard of the latest sites.
func (s Stamp) Agrees(c *Cluster) error {
	s.Sites = s.Sites[:min(len(s.Sites), len(c.Sites))]
	return s.Check(c)
}

// Had says that this is the stamp's digest, or was before some sites were added.
func (s Stamp) Had(digest uint32) bool {
	for s.Digest() != digest && len(s.Sites) > 0 {
		s.Sites = s.Sites[:len(s.Sites)-1]
	}
	return s.Digest() == digest
}

// Digest is a stamp in brief, to compare two processes' files.
func (s Stamp) Digest() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendln(nil, s.Cluster, s.Sites, s.Groups))
}

// ClusterID tells a cluster from an earlier one that had the same names and certificates. It is drawn when the first
// volumes are opened, and is in the map, in every label, and beside each node's tokens. Zero says that it is not known,
// as in a cluster that 0.1.0 has founded.
type ClusterID uint64

// NewClusterID has its top bit set, so that it always takes the same room in a label.
func NewClusterID() ClusterID { return ClusterID(rand.Uint64() | 1<<63) }

// Foreign says that other is known to be another cluster's.
func (id ClusterID) Foreign(other ClusterID) bool { return id != 0 && other != 0 && other != id }

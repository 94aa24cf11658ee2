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

// Stamp is the part of a cluster file that may never change. Stored records name sites and catalog groups by
// their places in these lists, and keys are hashed over the groups. The cluster map, every node's disk and every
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

// Check says how a cluster file differs from a stored stamp. The zero stamp fits every file.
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
		differs("sites", s.Sites, now.Sites), differs("etcd groups", s.Groups, now.Groups))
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

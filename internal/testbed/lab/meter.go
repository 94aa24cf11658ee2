package lab

import (
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/link"
)

// Meter is what has crossed between the sites since the lab was made, counted outside the cluster's processes.
type Meter struct {
	Links      []Traffic `json:"links"`
	TotalBytes int64     `json:"total_bytes"`
	MetaBytes  int64     `json:"meta_bytes"` // the part of the total that went to and from etcd members
}

// Traffic is one direction between two sites.
type Traffic struct {
	From      string `json:"from"`
	To        string `json:"to"`
	Bytes     int64  `json:"bytes"`
	MetaBytes int64  `json:"meta_bytes"`
	Cut       bool   `json:"cut"`
}

// Links reads the meter. It works whether or not the lab is up, and adds no traffic.
func (l *Lab) Links() (Meter, error) {
	var m Meter
	err := l.withBoard(func(c *topology.Cluster, board *link.Board) error {
		for _, from := range c.Sites {
			for _, to := range c.Sites {
				if from == to {
					continue
				}
				t := Traffic{From: from.Name, To: to.Name, Cut: board.IsCut(from.ID, to.ID)}
				t.Bytes, t.MetaBytes = board.Carried(from.ID, to.ID)
				m.Links = append(m.Links, t)
				m.TotalBytes += t.Bytes
				m.MetaBytes += t.MetaBytes
			}
		}
		return nil
	})
	return m, err
}

// Package memory divides a gateway's memory among its uses.
//
// Each use has a share of its own, so that none can starve another, and no two gateways can wait for each other
// in a circle. A request that needs several waits for them in one order, and holds no later one meanwhile: XML, then
// uploads, then downloads, then coded stripes. So no requests can wait for each other in a circle either.
//
// A share is a limit: nothing is allocated before it is needed. Together they come to three quarters
// of the setting. The rest is for connections, the rounding of buffers' sizes and the garbage collector.
package memory

import (
	"cmp"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Shares are in bytes.
type Shares struct {
	Uploads      int // clients' bytes until they are stored, for stripes of up to 16 MiB
	LargeUploads int // the same for larger stripes
	SmallUploads int // the same for objects that are kept as whole copies
	Packs        int // parts that wait for their siblings, or are being stored with them
	Coded        int // stripes whose fragments are being stored
	SmallCoded   int // the same for small stripes
	Received     int // other gateways' fragments for this site's nodes, with their local parities

	XMLText, XMLParsed int // requests' documents as they arrive, and what is made of them

	Downloads      int // up to 16 MiB at a time for each client
	LargeDownloads int // more than that, and reading ahead
	SmallDownloads int
	JointReads     int // the rest of a stripe that has lost so much that a range needs all of it
	PeerSmall      int // reads through this gateway's cache, for the site's other gateways
	PeerLarge      int
	MACs           int // of the extents that were read of late

	Sums    int // pieces being added up for other sites' reads
	Answers int // those sums until they are sent

	RepairSums    int
	RepairAnswers int
	RecentPieces  int
	RelayIntake   int // pieces from which another site's fragments are being made
	RelayRecent   int // the latest such pieces, for a batch that is asked for again
	FromRelays    int // those fragments, until they are sent
	ToRelays      int // sums for other sites that do the same
	Recoding      int // its copies
	RecodeSums    int // and the sums for other gateways' copies, until they are sent
}

// Of gives the shares of a cluster's gateways.
func Of(c *topology.Cluster) Shares {
	var s Shares
	weights := map[*int]int{
		&s.Uploads: 12, &s.LargeUploads: 18, &s.SmallUploads: 1, &s.Packs: 12, &s.Coded: 20, &s.SmallCoded: 4, &s.Received: 20,
		&s.Downloads: 11, &s.JointReads: 1, &s.SmallDownloads: 2, &s.LargeDownloads: 20, &s.PeerSmall: 2, &s.PeerLarge: 4,
		&s.XMLText: 1, &s.XMLParsed: 2, &s.Sums: 4, &s.Answers: 7, &s.MACs: 1,
		&s.RepairSums: 4, &s.RepairAnswers: 2, &s.RecentPieces: 2, &s.Recoding: 8, &s.RecodeSums: 2,
		&s.RelayIntake: 7, &s.RelayRecent: 1, &s.FromRelays: 4, &s.ToRelays: 4,
	}
	all := 0
	for _, w := range weights {
		all += w
	}
	for share, w := range weights {
		*share = int(cmp.Or(c.GatewayMemory, topology.DefaultGatewayMemory)) / 4 * 3 / all * w
	}
	return s
}

// ForDiskCache is the most that the disk cache's counts of reads take, at any size. It comes out of the last quarter.
func ForDiskCache(c *topology.Cluster) int64 {
	return cmp.Or(c.GatewayMemory, topology.DefaultGatewayMemory) / 64
}

package schedule

import "github.com/regrow-archive/regrow/internal/cluster/stripe"

const (
	batchBytes     = 16 << 20 // that a node takes in for one batch
	leastBatch     = 64 << 10 // of one position; below it, the calls themselves are much of the bill
	backlogBatches = 16       // at least, unless they are single stripes
)

// Batching is what bounds the size of a batch.
type Batching struct {
	Intake, CrossSite float64 // bytes that a node takes in for each byte of a position: in all, and from other sites
	Backlog           int64   // that may be asked of the links at once, or zero if they have no cap
	MostStripes       int     // that the protocol allows
	MostBytes         int64   // the same, of one position
}

// Take says how many of the stripes make the next batch, which is at least one, and their bytes in one position.
func (b Batching) Take(stripes []stripe.Entry) (n int, size int64) {
	most := min(int64(batchBytes/b.Intake), b.MostBytes)
	enough := most
	if b.Backlog > 0 && b.CrossSite > 0 {
		// A batch shows no progress until it ends, and is lost as a whole, so a small budget gets small ones.
		enough = int64(float64(b.Backlog) / backlogBatches / b.CrossSite)
	}
	for n, size = 1, int64(stripes[0].Length); n < min(len(stripes), b.MostStripes); n++ {
		next := size + int64(stripes[n].Length)
		if next > most || next > enough && size >= leastBatch {
			break
		}
		size = next
	}
	return n, size
}

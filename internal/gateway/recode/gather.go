package recode

import (
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// This file decides which gateway packs what, with no I/O.
//
// A bucket's new stripes are cut into turns, which the gateways have in rotation. A gateway makes all the full packs that its
// own turn gives. What is left of a turn goes to the one gateway that has the bucket, which merges it with the others' rests.
// So a busy bucket is packed by all gateways, a quiet one still gets large packs, and at most two gateways read any stripe.

// turn is the span of a bucket's writes that one gateway packs.
const turn = time.Minute

// mostGlanced is how many stripes and objects of another gateway's turn a bucket's gateway reads, before it leaves that turn for now.
const mostGlanced = 2 * stripe.MaxSharers

// filler cuts a stream of sources into batches.
type filler struct {
	open *batch
}

func newFiller(size int64) filler { return filler{&batch{size: size}} }

// add gives the batches that a source has filled. What did not fit begins the next.
func (f *filler) add(s source) (full []*batch) {
	for f.open.add(s); f.open.full; f.open.add(s) {
		b, rest := f.open, *s.Queued
		f.open = &batch{size: b.size}
		if b.objects == 0 { // no pack has room for its next object
			return full
		}
		rest.Objects = rest.Objects[len(b.last().Objects):]
		full, s.Queued = append(full, b), &rest
	}
	return full
}

// rest ends the open batch.
func (f *filler) rest() *batch {
	b := f.open
	f.open = &batch{size: b.size}
	return b
}

// gatherer makes one gateway's batches from the queue of new stripes, which it is shown in order.
type gatherer struct {
	Shard
	bucket  string
	turn    time.Time
	glanced int
	inTurn  filler
	rests   filler // of the bucket's earlier turns
}

func newGatherer(s Shard, packSize int64) *gatherer {
	return &gatherer{Shard: s, inTurn: newFiller(packSize), rests: newFiller(packSize)}
}

func turnOf(q *catalog.Queued) time.Time { return q.Blob.Time().Truncate(turn) }

// wants says whether a stripe is worth reading. If not, the rest of its turn is not either.
func (g *gatherer) wants(q *catalog.Queued) bool {
	if q.Bucket == g.bucket && turnOf(q).Equal(g.turn) && g.hasLeftTurn() {
		return false
	}
	return g.has(q.Bucket) || g.hasTurn(q.Bucket, turnOf(q))
}

// hasLeftTurn says that the present turn is another gateway's, and has work for that one.
func (g *gatherer) hasLeftTurn() bool {
	return g.glanced >= mostGlanced && !g.hasTurn(g.bucket, g.turn)
}

// add takes a stripe that it wants, and gives the batches that are ready.
func (g *gatherer) add(s source) (ready []*batch) {
	if s.Bucket != g.bucket {
		ready = g.end()
	} else if !turnOf(s.Queued).Equal(g.turn) {
		ready = g.endTurn()
	}
	g.bucket, g.turn = s.Bucket, turnOf(s.Queued)
	g.glanced += 1 + len(s.Objects)
	if s.settled(g.inTurn.open.size) {
		return ready
	}
	full := g.inTurn.add(s)
	if len(full) > 0 && !g.hasTurn(g.bucket, g.turn) {
		g.glanced, full = mostGlanced, nil
	}
	return append(ready, full...)
}

func (g *gatherer) endTurn() (ready []*batch) {
	rest := g.inTurn.rest()
	if g.has(g.bucket) && !g.hasLeftTurn() {
		for _, s := range rest.sources {
			ready = append(ready, g.rests.add(s)...)
		}
	}
	g.glanced = 0
	return ready
}

// end gives what is left of a bucket.
func (g *gatherer) end() []*batch { return append(g.endTurn(), g.rests.rest()) }

// interrupt is end in the midst of a turn. It gives the place from which to gather that turn's open batch again, if there is one.
func (g *gatherer) interrupt() (ready []*batch, place []byte) {
	if open := g.inTurn.rest(); len(open.sources) > 0 && !g.hasLeftTurn() {
		place = open.sources[0].Place()
	}
	return g.end(), place
}

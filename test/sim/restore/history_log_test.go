package restore_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
)

// These stories each take several faults in one order, which random trouble would hardly ever meet. Only their details are drawn.

// fewNodes may be lost together under every profile of the histories.
const fewNodes = 4

func (p *plot) storiesOfTheLog() {
	for _, story := range []func(){p.partialSegment, p.oldWitness, p.secondBackup} {
		if p.t.Failed() {
			return
		}
		p.c.Must(p.c.Sim.Skew(0, "b"))
		p.c.Healed()
		story()
		p.readAll(p.r)
		p.judge()
	}
}

// split gives so many nodes at random, and the others.
func (p *plot) split(n int) (chosen, others []string) {
	nodes := p.names("node")
	p.r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:n], nodes[n:]
}

// restartLedgers keeps their disks. They stop together, or one after another.
func (p *plot) restartLedgers() {
	for some := range slices.Chunk(p.names("ledger"), oneOf(p.r, 1, 5, 5)) {
		p.stop("kill", some...)
		p.mend()
		p.pause(3 * time.Second)
	}
}

// serveFor has clients race for a while, and waits for their answers.
func (p *plot) serveFor(most time.Duration) {
	stop := p.start(p.r.Uint64())
	time.Sleep(most/4 + time.Duration(p.r.Int64N(int64(3*most/4))))
	stop()
}

// partialSegment leaves many changes in a segment on a few holders. The ledgers go on without those, which then return.
func (p *plot) partialSegment() {
	holders, others := p.split(fewNodes)
	stop := p.start(p.r.Uint64())
	defer stop()
	p.pause(3 * time.Second)
	began := time.Now()
	p.c.Lab("pause", others...)
	var deletes sync.WaitGroup
	for i := range storyKeys { // a delete reaches the log without a stripe of its own
		via := oneOf(p.r, p.clients[plainBucket]...)
		deletes.Go(func() { p.delete(via, plainBucket, fmt.Sprint("key", i)) })
	}
	p.pause(8 * time.Second)
	p.c.Lab("kill", p.names("ledger")...)
	p.stop("kill", append(p.names("gateway"), others...)...) // so that no paused node takes it later
	stop()
	deletes.Wait()
	p.c.Lab("kill", holders...)
	p.forget(p.names("ledger")...)
	p.mend()
	time.Sleep(5 * time.Second)
	p.restore(recovery.Options{})
	p.restored(restoring, began)

	p.readAll(p.r)
	p.serveFor(2 * time.Second) // which may leave this history the shorter one
	p.c.Lab("start", holders...)
	p.pause(3 * time.Second)
	p.restartLedgers()
}

// oldWitness has empty ledgers meet a node on an old disk, while any number of the others are off.
func (p *plot) oldWitness() {
	old, others := p.split(1)
	goBack, err := p.c.Sim.Copy(old...)
	p.c.Must(err)
	p.c.Lab("start", old...)
	p.c.Healed()
	p.serveFor(5 * time.Second)

	began, ledgers := time.Now(), p.names("ledger")
	p.c.Lab("destroy", ledgers...)
	p.stop("kill", others[:oneOf(p.r, len(others), len(others)-1, 1+p.r.IntN(len(others)))]...)
	p.c.Note("%s goes back to an old disk", old[0])
	p.c.Must(goBack())
	p.c.Lab("start", append(ledgers, old...)...)
	p.serveFor(4 * time.Second) // they may be refused, but whatever they are told must stand
	p.mend()
	time.Sleep(5 * time.Second)
	p.restore(recovery.Options{})
	p.restored(restoring, began)
	p.restartLedgers()
}

// secondBackup loads one backup twice. Nodes then return with the history that lay between, which is the longer one.
// No client of the story changes anything from the backup to its second load, so none of their changes is given up.
func (p *plot) secondBackup() {
	ctx, client, file := p.t.Context(), p.c.Clients[0], filepath.Join(p.t.TempDir(), "backup")
	time.Sleep(unansweredFor)
	began := time.Now()
	p.c.Run("backup", file)
	p.loadBackup(file)
	for i := range 30 + p.r.IntN(50) {
		p.c.Eventually("", func() error { return client.Put(ctx, load.Object{Key: fmt.Sprint("given-up/", i)}) })
	}
	old, _ := p.split(1 + p.r.IntN(fewNodes))
	goBack, err := p.c.Sim.Copy(old...)
	p.c.Must(err)
	p.c.Lab("start", old...)
	p.c.Healed()
	p.loadBackup(file)
	p.restored(restoring, began)

	p.serveFor(2 * time.Second)
	p.c.Note("%v go back to the disks that they had between the two loads", old)
	p.c.Must(goBack())
	p.c.Lab("start", old...)
	p.pause(3 * time.Second)
	p.restartLedgers()
	p.c.Eventually("a listing", func() error {
		keys, err := client.List(ctx, "given-up/")
		if len(keys) > 0 {
			p.t.Errorf("%d objects of the history that was given up are back", len(keys))
		}
		return err
	})
}

// loadBackup first loses the ledgers' disks, and all of their files on the nodes.
func (p *plot) loadBackup(file string) {
	p.stop("destroy", p.names("ledger")...)
	time.Sleep(5 * time.Second)                            // for any segment that is under way
	for astray := 1; astray > 0; time.Sleep(time.Second) { // a move may be copying them
		astray = fixture.FreeTheLog(p.t, p.c)
		p.c.Note("%d of the log's fragments were on other nodes than their holders", astray)
	}
	_, err := fixture.LoadBackup(p.t, p.c, file)
	p.c.Must(err)
	p.mend()
	p.restore(recovery.Options{})
	fixture.EditCatalog(p.c, func(cat *catalog.Catalog) error {
		buckets, err := cat.Buckets(p.t.Context())
		for _, b := range buckets {
			if err == nil && b.Name != lockedBucket {
				err = cat.ConfirmBucket(p.t.Context(), b.Name)
			}
		}
		return err
	})
	p.c.Eventually("deletes are allowed again", func() error { return p.c.Clients[0].Delete(p.t.Context(), "absent") })
}

package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Generation says which history a file is of. The files of generation zero have the zero value.
type Generation struct {
	// Epoch is the latest in its writer's log.
	Epoch consensus.Epoch `cbor:"1,keyasint"`
	// Root is that of the log: see consensus.Prefix.
	Root consensus.Epoch `cbor:"2,keyasint,omitempty"`
}

// GenerationOf gives the one of a ledger that has reached an epoch.
func GenerationOf(e, root consensus.Epoch) Generation {
	if !e.IsGeneration() {
		return Generation{}
	}
	return Generation{e, root}
}

func (g Generation) isZero() bool { return g.Epoch == 0 }

// tag is as much of a generation as a name has room for: the low bits of its epoch's round.
type tag [3]byte

func (g Generation) tag() tag {
	return tag{byte(g.Epoch >> 32), byte(g.Epoch >> 24), byte(g.Epoch >> 16)}
}

func (t tag) number() uint64 { return uint64(t[0])<<16 | uint64(t[1])<<8 | uint64(t[2]) }

// nameIn names a segment or a checkpoint.
func (a *Archive) nameIn(g Generation, k kind, at consensus.Position, entries int) name {
	if g.isZero() {
		return a.newName(k, markOf(at), entries)
	}
	return a.signedIn(g, a.newName(k, mark{at.Index, g.tag()}, entries))
}

// signedIn never gives a tagged name that also passes for one of generation zero.
func (a *Archive) signedIn(g Generation, n name) name {
	if g.isZero() {
		return a.signed(n)
	}
	for n = a.tagged(n); n == a.signed(n); n = a.tagged(n) {
		n[13]++
	}
	return n
}

func (a *Archive) tagged(n name) name {
	copy(n[14:], a.mac("tagged name", n[:14]))
	return n
}

// generations remembers what the tags that this process has met stand for.
type generations struct{ known sync.Map }

func (m *generations) learn(g Generation) {
	if !g.isZero() {
		m.known.Store(g.tag(), g)
	}
}

func (m *generations) of(t tag) (_ Generation, known bool) {
	g, known := m.known.Load(t)
	if !known {
		return Generation{}, false
	}
	return g.(Generation), true
}

// byTag gives the tagged segments and checkpoints, with the one that reaches furthest last.
func (l listing) byTag() map[tag][]file {
	all := make(map[tag][]file)
	for _, f := range slices.Concat(l.segments, l.checkpoints) {
		if f.tagged {
			all[f.tag()] = append(all[f.tag()], f)
		}
	}
	for _, files := range all {
		slices.SortFunc(files, byLast)
	}
	return all
}

// parts is a listing as one history sees it.
type parts struct {
	listing        // its own files, and those of earlier generations whose root is not known
	void    []file // of the histories that it has superseded
	later   []file // of another root and a higher generation, or perhaps so
}

// divide sorts the files for a history that has reached an index in some generation.
func (a *Archive) divide(l listing, own Generation, reached uint64) parts {
	p := parts{listing: l}
	// Without a higher claim there is no higher generation, even among the files that cannot be read.
	highest := !own.isZero() && !slices.ContainsFunc(l.claims, func(f file) bool { return f.claimed() > own.Epoch })
	keep := func(files []file) (kept []file) {
		for _, f := range files {
			if f.tagged {
				var known bool
				if f.of, known = a.generations.of(f.tag()); !known {
					f.of.Root = own.Root
				}
			}
			switch {
			case f.unplaced() && !highest, f.of.Root != own.Root && f.of.Epoch > own.Epoch:
				p.later = append(p.later, f)
			// An entry of this generation comes after all those of earlier ones.
			case f.of.Root != own.Root || f.of.Epoch < own.Epoch && f.last() >= reached:
				p.void = append(p.void, f)
			default:
				kept = append(kept, f)
			}
		}
		return kept
	}
	p.segments, p.checkpoints = keep(l.segments), keep(l.checkpoints)
	return p
}

// unplaced says that no file with its tag could be read.
func (f file) unplaced() bool { return f.tagged && f.of.isZero() }

// listFor is list for a ledger. It reads a file of each generation that this process has not met.
func (a *Archive) listFor(ctx context.Context, own Generation, reached uint64) (parts, error) {
	files, err := a.list(ctx, stripe.ForTidying)
	a.generations.learn(own)
	for t, its := range files.byTag() {
		if _, known := a.generations.of(t); !known {
			_, _, _ = a.newReader(firstRelist).furthest(ctx, its) // or else they stay unplaced
		}
	}
	p := a.divide(files, own, reached)
	for _, files := range [][]file{p.segments, p.checkpoints} {
		for i, f := range files {
			if f.unplaced() { // so it may be of another root, and must take no other file's place
				files[i].Sure, files[i].Whole = false, false
			}
		}
	}
	return p, err
}

// overtaken fails if a ledger must leave the files alone. It could otherwise prune the pieces of a later history's checkpoint.
func (p parts) overtaken() error {
	for _, f := range those(p.later, isSure) {
		if !f.unplaced() || f.kind() == checkpointKind {
			return fmt.Errorf("nothing is tidied, because %v may be of a later history than this ledger's", f)
		}
	}
	return nil
}

// A claim's name has its epoch's round in the place of an index, and a longer MAC, since nobody reads it.
func (a *Archive) claimName(e consensus.Epoch, id [2]byte) name {
	n := a.newName(claimKind, mark{index: uint64(e >> 16)}, 0)
	copy(n[7:12], a.mac("claim", n[:7]))
	copy(n[12:14], id[:])
	return a.signed(n)
}

func (n name) claimed() consensus.Epoch { return consensus.Epoch(n.index() << 16) }

func (a *Archive) isClaim(n name) bool { return n == a.claimName(n.claimed(), [2]byte(n[12:])) }

// Claim reserves an epoch, so that whoever surveys the archive from now on opens a higher one. It must be stored and confirmed
// before any segment of that generation is begun. By itself it supersedes nothing.
func (a *Archive) Claim(ctx context.Context, e consensus.Epoch) error {
	return a.putClaim(ctx, a.claimName(e, [2]byte{}))
}

func (a *Archive) putClaim(ctx context.Context, n name) error {
	_, err := a.store(ctx, n, n.claimed(), stripe.Need{OrTwoSites: true})
	return err
}

// ErrOvertaken means that two operators are replacing the log at once, or that ledgers have opened it meanwhile.
var ErrOvertaken = errors.New("nothing was given up, because another run or the ledgers have begun a log meanwhile. Run this again")

// claimAlone is Claim for one who has no majority to confirm it. It fails unless that is the one highest claim.
func (a *Archive) claimAlone(ctx context.Context, e consensus.Epoch) error {
	var id [2]byte
	for id == [2]byte{} {
		rand.Read(id[:])
	}
	own := a.claimName(e, id)
	if err := a.putClaim(ctx, own); err != nil {
		return err
	}
	files, err := a.list(ctx, stripe.ForSurvey)
	if err == nil && slices.ContainsFunc(files.claims, func(f file) bool { return f.name != own && f.index() >= own.index() }) {
		return ErrOvertaken
	}
	return err
}

// deleteVoid frees what superseded histories have left, with the pieces of their checkpoints, and the claims before a generation.
// A segment that may also have some entries of this history stays until that has passed its end.
func (a *Archive) deleteVoid(ctx context.Context, files parts, own Generation, reached uint64) error {
	void := those(files.void, func(f file) bool { return f.of.Root != own.Root || f.index() >= reached })
	if !slices.ContainsFunc(files.checkpoints, isWhole) && own.Root != 0 {
		void = nil // they may be all that is left of the catalog
	}
	pieces, needless := byName(files.pieces), those(files.claims, func(f file) bool { return f.index() < uint64(own.Epoch>>16) })
	for _, f := range void {
		if f.kind() != checkpointKind || !f.Sure {
			continue
		}
		if c, err := a.getCheckpoint(ctx, f, pieces); err == nil {
			for _, p := range c.pieces() {
				needless = append(needless, pieces[p.Name]...)
			}
		}
	}
	if err := a.delete(ctx, append(needless, void...)); err != nil {
		return fmt.Errorf("delete the files of superseded histories: %w", err)
	}
	return nil
}

package archive

import (
	"sync"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// leftover remembers the pieces of this process's last checkpoint, if that has failed. The next uses them or deletes them, so
// that tries which keep failing neither pile pieces up nor begin from nothing. Those of a process that has ended go with prune.
type leftover struct {
	mu           sync.Mutex
	before, used map[name]piece // by the last try, and by this one
}

// begin gives the pieces that may be used again.
func (o *leftover) begin(files listing) map[consensus.Hash]piece {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.before, o.used = o.used, make(map[name]piece)
	good, pieces := files.goodPieces(), make(map[consensus.Hash]piece)
	for n, p := range o.before {
		if len(files.checkpoints) > 0 && n.index() <= files.checkpoints[len(files.checkpoints)-1].index() {
			delete(o.before, n) // a checkpoint may have it, even that of a try which seemed to fail
		} else if good[n] != nil {
			pieces[p.MAC] = p
		}
	}
	return pieces
}

func (o *leftover) use(p piece, isNew bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, left := o.before[p.Name]; o.used != nil && (isNew || left) {
		o.used[p.Name] = p
	}
}

// abandon gives the files of this try. The next uses none of them, and deletes any that are left.
func (o *leftover) abandon(files listing) []file {
	o.mu.Lock()
	defer o.mu.Unlock()
	for n := range o.used {
		o.used[n] = piece{Name: n} // which no content matches
	}
	return those(files.pieces, func(f file) bool {
		_, used := o.used[f.name]
		return used
	})
}

// end gives the files that only the last try has needed.
func (o *leftover) end(files listing, stored bool) []file {
	o.mu.Lock()
	defer o.mu.Unlock()
	needless := those(files.pieces, func(f file) bool {
		_, before := o.before[f.name]
		_, used := o.used[f.name]
		return before && !used
	})
	if o.before = nil; stored {
		o.used = nil
	}
	return needless
}

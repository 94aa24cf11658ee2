package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
)

// Archived is the directory of a backup that is a copy of the archive's files. Those are as the nodes have them, and so are
// encrypted under pki/archive-key.
type Archived struct {
	KeyID  uint32
	Listed []stripe.File
	Copies []Copy
}

// Copy says where one of the archive's files lies in the backup.
type Copy struct {
	Of             stripe.Ref
	Offset, Length int64
	Sum            uint64 // XXH3, so that a backup can be checked without the key
}

// writeArchived writes the files, and then a header that lists them.
func writeArchived(ctx context.Context, w io.Writer, h *Header, from *archive.Archive, progress func(files int)) (err error) {
	out, kept := newCountingWriter(w, magic), make(map[stripe.Ref]bool)
	h.Archived = &Archived{KeyID: from.KeyID()}
	var mu sync.Mutex
	h.Archived.Listed, err = from.Copy(ctx, func(f stripe.File, content []byte) error {
		mu.Lock()
		defer mu.Unlock()
		if kept[f.Ref] {
			return nil
		}
		c := Copy{f.Ref, out.n, int64(len(content)), xxh3.Hash(content)}
		if _, err := out.Write(content); err != nil {
			return err
		}
		kept[f.Ref], h.Archived.Copies = true, append(h.Archived.Copies, c)
		progress(len(kept))
		return nil
	})
	if err != nil {
		return fmt.Errorf("copying the catalog's log, for which the nodes and a gateway must be running: %w", err)
	}
	return out.finish(h)
}

// ErrOtherArchiveKey means that nothing in a backup can be decrypted.
var ErrOtherArchiveKey = errors.New("the backup is encrypted under another pki/archive-key")

// Archive gives the catalog's checkpoint and log as they were, if the Header has Archived. like is any archive that has their key.
func (b *File) Archive(like *archive.Archive) (*archive.Archive, error) {
	if like.KeyID() != b.Header.Archived.KeyID {
		return nil, ErrOtherArchiveKey
	}
	copies := make(map[stripe.Ref]Copy, len(b.Header.Archived.Copies))
	for _, c := range b.Header.Archived.Copies {
		copies[c.Of] = c
	}
	return like.OfCopy(b.Header.Archived.Listed, func(ref stripe.Ref) ([]byte, error) {
		if c, copied := copies[ref]; copied {
			return b.content(c)
		}
		return nil, nil
	}), nil
}

func (b *File) content(c Copy) ([]byte, error) {
	content, err := io.ReadAll(io.NewSectionReader(b.file, c.Offset, c.Length))
	if err != nil {
		return nil, err
	} else if xxh3.Hash(content) != c.Sum {
		return nil, errDamaged
	}
	return content, nil
}

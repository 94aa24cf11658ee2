package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A copy is tried again if the ledgers merge or prune the files that it has listed before it reads them.
const copyTries, copyAgainAfter = 5, time.Second

// Copy gives keep the files that empty ledgers would read: the last checkpoint with its pieces, and the segments after it. They have
// every change that was acknowledged before the call. keep must be safe for concurrent use, and may be given a file twice.
//
// It returns the names of all the archive's files, since a survey goes by those of the others too.
func (a *Archive) Copy(ctx context.Context, keep func(stripe.File, []byte) error) (listed []stripe.File, err error) {
	for try := 1; ; try++ {
		r := &recorder{Storage: a.storage, keep: keep}
		survey, err := a.on(r).Remains(ctx)
		if err == nil {
			err = survey.Doubt
		}
		if err == nil {
			err = survey.Rehearse(ctx)
		}
		if err == nil || try == copyTries || errors.Is(err, errNotKept) || pace.Sleep(ctx, copyAgainAfter) != nil {
			return r.listed, err
		}
	}
}

// OfCopy gives the archive that a Copy has made. It can only be read. get gives nil for a file that was only listed.
func (a *Archive) OfCopy(listed []stripe.File, get func(stripe.Ref) ([]byte, error)) *Archive {
	return a.on(copied{listed, get})
}

func (a *Archive) on(s Storage) *Archive {
	return &Archive{storage: s, cipher: a.cipher, macKey: a.macKey, keyID: a.keyID}
}

var errNotKept = errors.New("the copy cannot be written")

// recorder passes on what is read from a storage.
type recorder struct {
	Storage
	keep   func(stripe.File, []byte) error
	listed []stripe.File
}

func (r *recorder) List(ctx context.Context, reason stripe.ListFor) (stripe.Files, error) {
	files, err := r.Storage.List(ctx, reason)
	r.listed = files.All
	return files, err
}

func (r *recorder) Get(ctx context.Context, f stripe.File) ([]byte, error) {
	content, err := r.Storage.Get(ctx, f)
	if err != nil {
		return nil, err
	} else if err := r.keep(f, content); err != nil {
		return nil, fmt.Errorf("%w: %w", errNotKept, err)
	}
	return content, nil
}

var errOnlyRead = errors.New("a copy of the archive cannot be changed")

// copied is a Storage.
type copied struct {
	listed []stripe.File
	get    func(stripe.Ref) ([]byte, error)
}

func (c copied) List(context.Context, stripe.ListFor) (stripe.Files, error) {
	return stripe.Files{All: c.listed}, nil
}

// Get calls any failure ErrUnreadable, so that nobody waits to try again.
func (c copied) Get(_ context.Context, f stripe.File) ([]byte, error) {
	content, err := c.get(f.Ref)
	if err != nil || content == nil {
		return nil, errors.Join(ErrUnreadable, err)
	}
	return content, nil
}

func (copied) Put(context.Context, stripe.Blob, []byte, stripe.Need) (stripe.Stored, error) {
	return stripe.Stored{}, errOnlyRead
}
func (copied) Delete(context.Context, []stripe.Ref) error { return errOnlyRead }
func (copied) Failed() []stripe.Ref                       { return nil }

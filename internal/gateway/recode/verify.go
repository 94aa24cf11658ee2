package recode

import (
	"bytes"
	"context"
	"crypto/md5"
	"hash"
	"io"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// partSums are found by the first of an object's copies, while the others wait.
type partSums struct {
	turn   chan struct{}
	byPart map[int][md5.Size]byte
	err    error
}

// sums gives the MD5 of each of an object's writes but its trace, by Part, as its record bears them out.
func (r *Recoder) sums(ctx context.Context, e catalog.Entry) (map[int][md5.Size]byte, error) {
	o := e.Object
	var sums [][md5.Size]byte
	for _, p := range e.Parts {
		sums = append(sums, p.MD5)
	}
	if len(o.Parts) > 0 && !o.HasPartSums(sums) {
		var err error
		if sums, err = r.readSums(ctx, e); err != nil {
			return nil, err
		}
	}
	byPart := map[int][md5.Size]byte{0: o.MD5}
	for i, p := range o.Parts {
		byPart[p.Number] = sums[i]
	}
	return byPart, nil
}

func (r *Recoder) readSums(ctx context.Context, e catalog.Entry) ([][md5.Size]byte, error) {
	digest := catalog.NewDigest(e.Object)
	for _, w := range e.Writes() {
		if w.Part == catalog.TracePart {
			continue
		}
		if err := r.readInto(stripe.Hashed(ctx), digest, w); err != nil {
			return nil, err
		}
	}
	if err := digest.Check(); err != nil {
		return nil, err
	}
	return digest.PartSums(), nil
}

func (r *Recoder) readInto(ctx context.Context, to io.Writer, w catalog.Write) error {
	body, err := r.Archive.Read(ctx, w.Extents, 0, w.Size())
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(to, body)
	return err
}

// open gives a write's bytes, which end in an error if they are wrong. So a wrong copy never gets its last stripe,
// and no restore can take it for a whole one.
func (r *Recoder) open(ctx context.Context, e catalog.Entry, w catalog.Write, sums *partSums) (io.ReadCloser, error) {
	if w.Part == catalog.TracePart {
		var trace bytes.Buffer
		if err := r.readInto(ctx, &trace, w); err != nil {
			return nil, err
		}
		return io.NopCloser(&trace), e.CheckTrace(trace.Bytes())
	}
	sums.turn <- struct{}{}
	if sums.byPart == nil && sums.err == nil {
		sums.byPart, sums.err = r.sums(ctx, e)
	}
	<-sums.turn
	if sums.err != nil {
		return nil, sums.err
	}
	body, err := r.Archive.Read(stripe.Hashed(ctx), w.Extents, 0, w.Size())
	if err != nil {
		return nil, err
	}
	return &verified{body, md5.New(), sums.byPart[w.Part]}, nil
}

type verified struct {
	io.ReadCloser
	hash hash.Hash
	want [md5.Size]byte
}

func (v *verified) Read(p []byte) (int, error) {
	n, err := v.ReadCloser.Read(p)
	v.hash.Write(p[:n])
	if err == io.EOF && [md5.Size]byte(v.hash.Sum(nil)) != v.want {
		err = catalog.ErrWrongBytes
	}
	return n, err
}

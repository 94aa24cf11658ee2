package code

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// Numbers are unsigned varints, masks among them. Weights are bytes.
//
//	Helper: version, position, mask of parts, rows of Combine (0 for none), each row's weight for each part
//	Source: version, profile, sites + 16 × extra parities, fragments per site, word, site, mask of erased nodes,
//	        number of runs of plain parts, for each: the gap before it, its length
//	        number of mixes, for each: mask of planes, a weight for each symbol of the site
const (
	wireVersion = 1

	maxParts       = 64
	maxCombined    = 3        // parts that a helper may be asked to combine
	maxMessageSize = 16 << 10 // above the largest order, which has a mix for each part of a site
)

var (
	parsedHelpers = newCache[string, result[*Helper]](512)
	parsedSources = newWeighedCache[string](8<<20, func(r result[*Source]) int {
		if r.err != nil {
			return maxMessageSize
		}
		return r.value.footprint()
	})

	errMalformed = errors.New("malformed")
)

// MarshalBinary returns the helper as ParseHelper reads it. The caller must not change the bytes.
func (h *Helper) MarshalBinary() ([]byte, error) {
	h.once.Do(func() { h.wire = resultOf(h.marshal()) })
	return h.wire.value, h.wire.err
}

func (h *Helper) marshal() ([]byte, error) {
	var parts mask
	for i, part := range h.Parts {
		if part < 0 || part >= maxParts || i > 0 && part <= h.Parts[i-1] {
			return nil, fmt.Errorf("code: a helper's parts must ascend, from 0 to %d: %v", maxParts-1, h.Parts)
		}
		parts |= 1 << part
	}
	b := binary.AppendUvarint(appendNumbers(nil, wireVersion, int(h.Position)), uint64(parts))
	if h.Combine == nil {
		return slices.Clip(appendNumbers(b, 0)), nil
	}
	weights := gf.NewMatrix(h.Rows(), len(h.Parts))
	h.Combine.Run(weights, gf.Identity(len(h.Parts)))
	return slices.Concat(appendNumbers(b, h.Rows()), slices.Concat(weights...)), nil
}

// maxHelperPosition lies beyond MaxFragments, so that a store can give spare parities positions of their own.
const maxHelperPosition = 255

// ParseHelper reads what Helper.MarshalBinary wrote. The result is shared, and must not be changed.
func ParseHelper(b []byte) (*Helper, error) {
	return parse("helper", parsedHelpers, b, func(r *reader) (*Helper, error) {
		h := &Helper{Position: Position(r.number(maxHelperPosition)), Parts: r.mask(maxParts).list()}
		rows := r.number(maxCombined)
		r.require(len(h.Parts) > 0 && (rows == 0 || len(h.Parts) <= maxCombined))
		var m gf.Matrix
		for range rows {
			m = append(m, r.weights(len(h.Parts)))
		}
		if !r.finished() {
			return nil, errMalformed
		}
		if rows > 0 {
			h.Combine = matrixProgram(m)
		}
		return h, nil
	})
}

// MarshalBinary returns the source as ParseSource reads it. The caller must not change the bytes.
func (s *Source) MarshalBinary() ([]byte, error) {
	if s.wire == nil {
		return nil, errors.New("code: this source is not from a plan")
	}
	return s.wire, nil
}

func (o order) marshal() []byte {
	c := o.code
	var runs []int
	next := c.address(c.position(o.site, 0), 0)
	for _, a := range o.plain {
		if a != next || runs == nil {
			runs = append(runs, int(a-next), 0)
		}
		runs[len(runs)-1]++
		next = a + 1
	}
	b := appendNumbers(make([]byte, 0, 16), wireVersion, slices.Index(profiles, c.shape.Profile),
		c.shape.Sites+16*c.shape.Extra, c.shape.PerSite, int(c.shape.Across()), o.site, int(o.erased), len(runs)/2)
	b = appendNumbers(appendNumbers(b, runs...), len(o.mixes))
	for _, m := range o.mixes {
		b = append(binary.AppendUvarint(b, uint64(m.planes)), m.weights...)
	}
	return slices.Clip(b)
}

// ParseSource reads what Source.MarshalBinary wrote. The result is shared, and must not be changed.
func ParseSource(b []byte) (*Source, error) {
	return parse("source", parsedSources, b, func(r *reader) (*Source, error) {
		profile, sites := profiles[r.number(len(profiles)-1)], r.number(math.MaxUint8)
		shape := Shape{Profile: profile, Sites: sites % 16, Extra: sites / 16, PerSite: r.number(MaxFragments)}.WithAcross(byte(r.number(math.MaxUint8)))
		if r.bad {
			return nil, errMalformed
		}
		c, err := New(shape)
		if err != nil {
			return nil, err
		}
		o := order{code: c, site: r.number(shape.Sites - 1), erased: r.mask(c.width)}
		r.require(o.erased == 0 || c.design.parities && o.erased.len() <= c.design.spare)

		siteParts := c.width * c.Parts()
		next, end := c.address(c.position(o.site, 0), 0), c.address(c.position(o.site+1, 0), 0)
		for range r.number(siteParts) {
			next += address(r.number(int(end - next)))
			for range r.number(int(end - next)) {
				o.plain = append(o.plain, next)
				next++
			}
		}
		rows := len(o.plain)
		for range r.number(siteParts) {
			m := mix{r.mask(c.planes), r.weights(c.outer.siteSymbols())}
			r.require(m.planes != 0)
			o.mixes, rows = append(o.mixes, m), rows+m.planes.len()
		}
		if !r.finished() || rows == 0 || rows > 2*siteParts {
			return nil, errMalformed
		}
		return o.source(), nil
	})
}

func parse[T any](what string, known *cache[string, result[*T]], b []byte,
	read func(*reader) (*T, error)) (*T, error) {
	if len(b) == 0 || len(b) > maxMessageSize {
		return nil, fmt.Errorf("code: a %s of %d bytes is %w", what, len(b), errMalformed)
	}
	if b[0] != wireVersion {
		return nil, fmt.Errorf("code: a %s has format %d, and this program knows only %d", what, b[0], wireVersion)
	}
	r := known.get(string(b), func() result[*T] { return resultOf(read(&reader{rest: b[1:]})) })
	if r.err != nil {
		return nil, fmt.Errorf("code: reading a %s: %w", what, r.err)
	}
	return r.value, nil
}

func appendNumbers(b []byte, numbers ...int) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

// reader takes a message apart. After anything out of bounds it is bad, and returns zeros.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) require(ok bool) { r.bad = r.bad || !ok }

func (r *reader) finished() bool { return !r.bad && len(r.rest) == 0 }

func (r *reader) varint(most uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	r.require(n > 0 && v <= most)
	if r.bad {
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) number(most int) int { return int(r.varint(uint64(most))) }

func (r *reader) mask(bits int) mask { return mask(r.varint(uint64(below(bits)))) }

// weights reads a row that is not all zero.
func (r *reader) weights(n int) []byte {
	r.require(len(r.rest) >= n && gf.Leading(r.rest[:n]) >= 0)
	if r.bad {
		return nil
	}
	row := slices.Clone(r.rest[:n])
	r.rest = r.rest[n:]
	return row
}

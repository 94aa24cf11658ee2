package catalog

import (
	"math/big"
	"slices"
	"strings"
)

// A Permit is one statement of an S3 policy that allows something. In its patterns, * stands for any text and ? for one character.
type Permit struct {
	Actions   []string `cbor:"1,keyasint"` // patterns, such as s3:Get*
	Resources []string `cbor:"2,keyasint"` // patterns of BUCKET or BUCKET/KEY
	// If there is either of these, it permits only listings, and their prefix must be like one, and equal to one.
	PrefixLike   []string `cbor:"3,keyasint,omitempty"`
	PrefixEquals []string `cbor:"4,keyasint,omitempty"`
}

// Permits narrow a key to what one of them permits. They add nothing to its grants, and nil narrows nothing.
type Permits []Permit

// The actions that can be public.
const (
	GetObject   = "s3:GetObject"
	ListBucket  = "s3:ListBucket"
	GetLocation = "s3:GetBucketLocation"
)

// Allow says whether an action may be taken on a resource. Only a listing has a prefix.
func (ps Permits) Allow(action, resource string, prefix *string) bool {
	if ps == nil {
		return true
	}
	named, listed := &subject{text: resource}, new(subject)
	if prefix != nil {
		listed.text = *prefix
	}
	return slices.ContainsFunc(ps, func(p Permit) bool {
		switch {
		case p.PrefixLike != nil && (prefix == nil || !listed.matchesAny(p.PrefixLike)):
			return false
		case p.PrefixEquals != nil && (prefix == nil || !slices.Contains(p.PrefixEquals, *prefix)):
			return false
		}
		return p.Names(action) && named.matchesAny(p.Resources)
	})
}

// Names says whether an action is one of the permit's. Their case does not count.
func (p Permit) Names(action string) bool {
	asked := &subject{text: strings.ToLower(action)}
	return slices.ContainsFunc(p.Actions, func(a string) bool { return asked.matches(strings.ToLower(a)) })
}

func (p Permit) equal(q Permit) bool {
	return slices.Equal(p.Actions, q.Actions) && slices.Equal(p.Resources, q.Resources) &&
		slices.Equal(p.PrefixLike, q.PrefixLike) && slices.Equal(p.PrefixEquals, q.PrefixEquals)
}

// A subject is a text that patterns are matched against. Users choose both, so a match never goes back: it keeps the set of all
// places in the text that the pattern so far can end at, and takes a step of one bit for each place and character of the pattern.
type subject struct {
	text   string
	length int               // in characters
	places map[rune]*big.Int // of each character; nil until a pattern needs them
}

func (s *subject) matchesAny(patterns []string) bool { return slices.ContainsFunc(patterns, s.matches) }

// matches is not path.Match, whose * stops at a slash, and which has classes and escapes.
func (s *subject) matches(pattern string) bool {
	switch at := strings.IndexAny(pattern, "*?"); {
	case at < 0:
		return pattern == s.text
	case pattern[at:] == "*":
		return strings.HasPrefix(s.text, pattern[:at])
	case s.places == nil:
		s.index()
	}
	ends, one, beyond := big.NewInt(1), big.NewInt(1), new(big.Int).Lsh(big.NewInt(2), uint(s.length))
	lowest := new(big.Int)
	for _, c := range pattern {
		switch {
		case c == '*':
			ends.Sub(beyond, lowest.Lsh(one, ends.TrailingZeroBits()))
		case c == '?':
			ends.SetBit(ends, s.length, 0).Lsh(ends, 1)
		case s.places[c] == nil:
			return false
		default:
			ends.And(ends, s.places[c]).Lsh(ends, 1)
		}
		if ends.Sign() == 0 {
			return false
		}
	}
	return ends.Bit(s.length) == 1
}

func (s *subject) index() {
	s.places = map[rune]*big.Int{}
	for _, c := range s.text {
		if s.places[c] == nil {
			s.places[c] = new(big.Int)
		}
		s.places[c].SetBit(s.places[c], s.length, 1)
		s.length++
	}
}

package catalog

import (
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
	return ps == nil || slices.ContainsFunc(ps, func(p Permit) bool {
		switch {
		case p.PrefixLike != nil && (prefix == nil || !matchesAny(p.PrefixLike, *prefix)):
			return false
		case p.PrefixEquals != nil && (prefix == nil || !slices.Contains(p.PrefixEquals, *prefix)):
			return false
		}
		return p.Names(action) && matchesAny(p.Resources, resource)
	})
}

// Names says whether an action is one of the permit's. Their case does not count.
func (p Permit) Names(action string) bool {
	return slices.ContainsFunc(p.Actions, func(a string) bool { return matches(strings.ToLower(a), strings.ToLower(action)) })
}

func (p Permit) equal(q Permit) bool {
	return slices.Equal(p.Actions, q.Actions) && slices.Equal(p.Resources, q.Resources) &&
		slices.Equal(p.PrefixLike, q.PrefixLike) && slices.Equal(p.PrefixEquals, q.PrefixEquals)
}

func matchesAny(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return matches(pattern, text) })
}

// matches is not path.Match, whose * stops at a slash, and which has classes and escapes.
func matches(pattern, text string) bool {
	p, t := []rune(pattern), []rune(text)
	i, star, resume := 0, -1, 0
	for j := 0; j < len(t); {
		switch {
		case i < len(p) && p[i] == '*':
			i, star, resume = i+1, i, j
		case i < len(p) && (p[i] == '?' || p[i] == t[j]):
			i, j = i+1, j+1
		case star < 0:
			return false
		default: // the last star takes one more character
			resume++
			i, j = star+1, resume
		}
	}
	return strings.Trim(string(p[i:]), "*") == ""
}

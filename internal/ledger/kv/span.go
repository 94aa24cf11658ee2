package kv

import (
	"strings"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
)

// span is a range of keys as etcd's requests write it: from alone if there is no end, and all from there on if the end
// is endless.
type span struct{ from, end string }

const endless = "\x00"

var everything = span{"", endless}

func spanOf(from, end []byte) span { return span{string(from), string(end)} }

// under is the span of all keys with a prefix.
func under(prefix string) span {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return span{prefix, prefix[:i] + string([]byte{prefix[i] + 1})}
		}
	}
	return span{prefix, endless}
}

func (s span) single() bool { return s.end == "" }

func (s span) contains(key string) bool {
	if s.single() {
		return key == s.from
	}
	return key >= s.from && (s.end == endless || key < s.end)
}

// covers takes a span that is not single.
func (s span) covers(inner span) bool {
	endsWithin := s.end == endless || inner.end != endless && inner.end <= s.end
	return s.contains(inner.from) && endsWithin
}

func (s span) bounds(space string) *pebble.IterOptions {
	end := space + s.end
	switch {
	case s.single():
		end = space + s.from + "\x00"
	case s.end == endless:
		end = under(space).end
	}
	return &pebble.IterOptions{LowerBound: []byte(min(space+s.from, end)), UpperBound: []byte(end)}
}

func (s span) upper() btreemap.UpperBound[string] {
	switch {
	case s.single():
		return btreemap.LE(s.from)
	case s.end == endless:
		return btreemap.Max[string]()
	}
	return btreemap.LT(s.end)
}

// tree holds rows in order. A copy costs nothing until one of the two changes. The zero value can be read.
type tree struct {
	*btreemap.BTreeMap[string, *row]
}

func newTree() tree { return tree{btreemap.New[string, *row](8, strings.Compare)} }

func (t tree) get(key string) (r *row, found bool) {
	if t.BTreeMap != nil {
		_, r, found = t.Get(key)
	}
	return r, found
}

// each visits a span's rows for as long as visit says.
func (t tree) each(s span, visit func(string, *row) bool) {
	if t.BTreeMap != nil {
		t.AscendFunc(btreemap.GE(s.from), s.upper(), visit)
	}
}

func (t tree) collect(s span) (keys []string, rows []*row) {
	t.each(s, func(key string, r *row) bool {
		keys, rows = append(keys, key), append(rows, r)
		return true
	})
	return keys, rows
}

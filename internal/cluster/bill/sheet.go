package bill

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// MostNames is how many buckets, and how many keys, a sheet is sure to keep apart.
	MostNames = 1000
	// Others stands for the rest. No bucket or key can have this name.
	Others = "(others)"
)

// Kind is a way to divide the bill. Every byte is in one line ByLink, and clients' bytes are in one of each other kind too.
type Kind uint8

// The kinds. They are stored, so a new one goes at the end.
const (
	ByLink Kind = iota
	ByBucket
	ByKey
)

// Line is what one sum is of.
type Line struct {
	Kind  Kind   `cbor:"1,keyasint,omitzero"`
	Name  string `cbor:"2,keyasint,omitzero"` // of the bucket, the key, or the site that sent
	To    string `cbor:"3,keyasint,omitzero"` // the site that received
	Cause Cause  `cbor:"4,keyasint,omitzero"`
}

// Sum has each byte at the price that its link had then.
type Sum struct {
	Bytes int64 `cbor:"1,keyasint,omitzero" json:"cross_site_bytes"`
	// Dollars are not whole nanodollars, since a heartbeat costs less than one.
	Dollars float64 `cbor:"2,keyasint,omitzero" json:"dollars"`
}

func (s Sum) plus(t Sum) Sum { return Sum{s.Bytes + t.Bytes, s.Dollars + t.Dollars} }

// Sheet is what one process has counted, or several.
type Sheet map[Line]Sum

// Plus gives a new sheet.
func (s Sheet) Plus(t Sheet) Sheet {
	both := make(Sheet, len(s))
	maps.Copy(both, s)
	for line, sum := range t {
		both[line] = both[line].plus(sum)
	}
	return both
}

// Total is of all links.
func (s Sheet) Total() (total Sum) {
	for line, sum := range s {
		if line.Kind == ByLink {
			total = total.plus(sum)
		}
	}
	return total
}

// Top gives a new sheet with the n dearest buckets and keys, and the rest as Others.
func (s Sheet) Top(n int) Sheet {
	kept := make(map[Line]bool)
	for _, kind := range []Kind{ByBucket, ByKey} {
		named := slices.DeleteFunc(s.items(kind), func(i Item) bool { return i.Name == Others })
		for _, item := range named[:min(n, len(named))] {
			kept[Line{Kind: kind, Name: item.Name}] = true
		}
	}
	top := make(Sheet)
	for line, sum := range s {
		if line.Kind != ByLink && !kept[Line{Kind: line.Kind, Name: line.Name}] {
			line.Name = Others
		}
		top[line] = top[line].plus(sum)
	}
	return top
}

// Statement is a sheet as it is shown, with the dearest items first. The JSON names are a public interface.
type Statement struct {
	Sum
	Causes  []Item `json:"causes"`
	Buckets []Item `json:"buckets"`
	Keys    []Item `json:"keys"`
	Links   []Item `json:"links"`
	// Silent are the sites whose counts are left out, in whole or perhaps in part, because the gateways in Unheard do not answer.
	Silent  []string `json:"silent_sites"`
	Unheard []string `json:"silent_gateways"`
}

// Item is one cause, bucket, key or link.
type Item struct {
	Name string `json:"name"`
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`
	Sum
	Causes map[Cause]Sum `json:"causes,omitempty"`
}

// Statement arranges the sheet.
func (s Sheet) Statement() *Statement {
	causes := make(map[Line]Item)
	for line, sum := range s {
		if of := (Line{Cause: line.Cause}); line.Kind == ByLink {
			causes[of] = Item{Name: string(line.Cause), Sum: causes[of].plus(sum)}
		}
	}
	return &Statement{s.Total(), ranked(causes), s.items(ByBucket), s.items(ByKey), s.items(ByLink), []string{}, []string{}}
}

func (s Sheet) items(kind Kind) []Item {
	items := make(map[Line]Item)
	for line, sum := range s {
		if line.Kind != kind {
			continue
		}
		of := Line{Name: line.Name, To: line.To}
		item, known := items[of]
		if !known {
			item = Item{Name: line.Name, Causes: make(map[Cause]Sum)}
		}
		if kind == ByLink {
			item.Name, item.From, item.To = line.Name+" to "+line.To, line.Name, line.To
		}
		item.Sum, item.Causes[line.Cause] = item.plus(sum), sum
		items[of] = item
	}
	return ranked(items)
}

func ranked(items map[Line]Item) []Item {
	all := slices.AppendSeq([]Item{}, maps.Values(items))
	slices.SortFunc(all, func(a, b Item) int {
		return cmp.Or(cmp.Compare(b.Dollars, a.Dollars), cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name))
	})
	return all
}

// Causes has the bytes of each.
type Causes map[Cause]int64

// Causes is of all links.
func (s Sheet) Causes() Causes {
	causes := make(Causes)
	for line, sum := range s {
		if line.Kind == ByLink {
			causes[line.Cause] += sum.Bytes
		}
	}
	return causes
}

// Total is of all causes.
func (c Causes) Total() (total int64) {
	for _, bytes := range c {
		total += bytes
	}
	return total
}

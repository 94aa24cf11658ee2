package topology

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const (
	maxProblems = 20
	maxValues   = 1 << 19 // aliases let a small file stand for a huge one
)

// document gathers the problems of one file, so that reading goes on and reports several at once.
type document struct {
	path     string
	signed   bool // see parseSigned
	problems []error
	doubts   []string // of settings that are taken, but may not mean what their author thinks
	values   int
}

func (d *document) failed() bool { return len(d.problems) > 0 }
func (d *document) err() error   { return errors.Join(d.problems...) }

// value is a place in the file. A setting that was left out has no node, and its parent's line.
type value struct {
	doc  *document
	node *yaml.Node
	key  string
	line int
}

func (v value) present() bool { return v.node != nil }

func (v value) errorf(format string, args ...any) {
	d := v.doc
	if len(d.problems) == maxProblems {
		return
	}
	err := fmt.Errorf("%s:%d: %s", d.path, v.line, fmt.Sprintf(format, args...))
	if !slices.ContainsFunc(d.problems, func(e error) bool { return e.Error() == err.Error() }) {
		d.problems = append(d.problems, err)
	}
}

// slipf refuses what a person is unlikely to have meant, unless a cluster runs by it already.
func (v value) slipf(format string, args ...any) {
	if !v.doc.signed {
		v.errorf(format, args...)
	}
}

func (v value) child(key string, n *yaml.Node) value {
	c := value{doc: v.doc, key: key, line: n.Line}
	if n.Kind == yaml.AliasNode {
		n = n.Alias
	}
	v.doc.values += 1 + len(n.Content)
	if v.doc.values > maxValues {
		c.errorf("the file is too large; list nodes with ranges such as node{001..300}")
	} else if n.ShortTag() != "!!null" {
		c.node = n
		c.merge()
	}
	return c
}

// merge puts in the place of YAML's merge key, <<, the settings that it stands for. The mapping's own come first.
func (v *value) merge() {
	at := -1
	for i := 0; v.node.Kind == yaml.MappingNode && i < len(v.node.Content) && at < 0; i += 2 {
		if v.node.Content[i].ShortTag() == "!!merge" {
			at = i
		}
	}
	if at < 0 {
		return
	}
	merged, from := *v.node, v.node.Content[at+1]
	merged.Content = slices.Delete(slices.Clone(merged.Content), at, at+2)
	sources := []*yaml.Node{from}
	if from.Kind == yaml.SequenceNode {
		sources = from.Content
	}
	for _, n := range sources {
		source := v.child("<<", n)
		if !source.present() || source.node.Kind != yaml.MappingNode {
			source.errorf("<< must name other settings, as in <<: *node")
			continue
		}
		for pair := range slices.Chunk(source.node.Content, 2) {
			if valueOf(&merged, pair[0].Value) == nil {
				merged.Content = append(merged.Content, pair...)
			}
		}
	}
	v.node = &merged
}

// only checks that v is a mapping with no keys but these.
func (v value) only(keys ...string) value {
	if !v.present() {
		return v
	}
	if v.node.Kind != yaml.MappingNode {
		v.errorf("%s must hold settings of the form key: value; the keys are %s", v.key, strings.Join(keys, ", "))
		v.node = nil
		return v
	}
	seen := make([]bool, len(keys))
	for i := 0; i < len(v.node.Content); i += 2 {
		key := v.node.Content[i]
		at := value{doc: v.doc, line: key.Line}
		switch k := slices.Index(keys, key.Value); {
		case k < 0 && i > 0 && strings.IndexAny(key.Value, "0123456789") == 0:
			at.errorf("the comma in %s,%s ends the value of %s; write decimals with a point, and thousands with no comma",
				v.node.Content[i-1].Value, key.Value, v.node.Content[i-2].Value)
		case key.ShortTag() == "!!merge":
			at.errorf("<< is set twice; list what both name, as in <<: [*one, *other]")
		case k < 0:
			at.errorf("unknown setting %q in %s; use one of %s", key.Value, v.key, strings.Join(keys, ", "))
		case seen[k]:
			at.errorf("%s is set twice; remove one", key.Value)
		default:
			seen[k] = true
		}
	}
	return v
}

// get returns a setting of a mapping that has passed only.
func (v value) get(key string) value {
	for i := 0; v.present() && i+1 < len(v.node.Content); i += 2 {
		if v.node.Content[i].Value == key {
			return v.child(key, v.node.Content[i+1])
		}
	}
	return value{doc: v.doc, key: key, line: v.line}
}

// need is get for a setting that has no default.
func (v value) need(key, example string) value {
	c := v.get(key)
	if !c.present() {
		c.errorf("%s has no %s; add one, such as %s: %s", v.key, key, key, example)
	}
	return c
}

func (v value) list() []value {
	if !v.present() {
		return nil
	}
	if v.node.Kind != yaml.SequenceNode {
		v.errorf("%s must be a list; start each entry with a dash", v.key)
		return nil
	}
	entries := make([]value, len(v.node.Content))
	for i, n := range v.node.Content {
		entries[i] = v.child("an entry of "+v.key, n)
	}
	return entries
}

func (v value) text(otherwise string) string {
	if !v.present() {
		return otherwise
	}
	if v.node.Kind != yaml.ScalarNode {
		v.errorf("%s must be a single value; put it in quotes if it has braces", v.key)
		return otherwise
	}
	return v.node.Value
}

// read gives a setting's value, or false if it is left out or cannot be read.
func (q quantity[T]) read(v value) (x T, ok bool) {
	if !v.present() {
		return x, false
	}
	x, err := q.typed(v.text(""))
	if err != nil && v.doc.signed {
		x, err = q.signed(v.text(""))
	}
	if err != nil {
		v.errorf("%s: %v", v.key, err)
	}
	return x, err == nil
}

func (q quantity[T]) or(v value, otherwise T) T {
	if x, ok := q.read(v); ok {
		return x
	}
	return otherwise
}

func (v value) size(otherwise int64) int64       { return sizes.or(v, otherwise) }
func (v value) speed(otherwise int64) int64      { return speeds.or(v, otherwise) }
func (v value) number(otherwise float64) float64 { return numbers.or(v, otherwise) }

func (v value) integer(otherwise, least, most int) int {
	n := integers.or(v, otherwise)
	if n < least || n > most {
		v.errorf("%s is %q; use a whole number from %d to %d", v.key, v.text(""), least, most)
		return otherwise
	}
	return n
}

func (v value) duration(otherwise time.Duration) time.Duration {
	d, ok := durations.read(v)
	if !ok {
		return otherwise
	}
	if d <= 0 {
		v.errorf("%s is %q; use a time above zero, such as 30s, 15m or 6h", v.key, v.text(""))
	}
	return d
}

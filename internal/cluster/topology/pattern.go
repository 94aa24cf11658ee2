package topology

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var rangeSyntax = regexp.MustCompile(`\{(\d{1,6})\.\.(\d{1,6})\}`)

// pattern is a text whose ranges advance together, as in 10.0.0.{1..40}:{7001..7040}.
// A range that starts with a zero keeps its width.
type pattern struct {
	value
	count  int // 0 if there is no range
	ranges []numberRange
	tail   string
}

type numberRange struct {
	before       string
	first, width int
}

func (v value) pattern() pattern {
	text := v.text("")
	p := pattern{value: v, tail: text}
	done := 0
	for _, m := range rangeSyntax.FindAllStringSubmatchIndex(text, 4) {
		first, _ := strconv.Atoi(text[m[2]:m[3]])
		last, _ := strconv.Atoi(text[m[4]:m[5]])
		if last < first || p.count != 0 && p.count != last-first+1 {
			v.errorf("the ranges in %q must count upwards and be equally long", text)
			return pattern{value: v, tail: text}
		}
		r := numberRange{before: text[done:m[0]], first: first}
		if text[m[2]] == '0' {
			r.width = m[3] - m[2]
		}
		p.count, p.ranges, done = last-first+1, append(p.ranges, r), m[1]
	}
	p.tail = text[done:]
	if strings.ContainsAny(p.at(0), "{}") {
		v.errorf("%q has braces that are no range; write one like {1..40}, with two dots and no spaces", text)
	}
	return p
}

// at gives the i-th text.
func (p pattern) at(i int) string {
	var b strings.Builder
	for _, r := range p.ranges {
		fmt.Fprintf(&b, "%s%0*d", r.before, r.width, r.first+i)
	}
	return b.String() + p.tail
}

// together gives the number of things that an entry stands for: as many as its name does.
// Each other pattern that is present must then give as many different texts.
func together(name pattern, others ...pattern) int {
	n := max(name.count, 1)
	for _, p := range others {
		if p.present() && !everyInterface(p.text("")) && max(p.count, 1) != n {
			p.errorf("%q stands for %d and %s %q for %d; give them ranges of the same length",
				name.text(""), n, p.key, p.text(""), max(p.count, 1))
			return 0
		}
	}
	return n
}

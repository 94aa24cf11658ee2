package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

const (
	mostListed = 100 // objects of each grade, in the register
	mostQuoted = 5   // of those, in the text of a problem

	listKey = "check/objects"
)

// Register keeps the objects that are in danger or worse. It is in the
// map's group, so it outlasts restarts, and a status reads it without crossing a link.
type Register struct{ clustermap.Records }

type entry struct {
	_     struct{} `cbor:",toarray"`
	Name  catalog.Name
	Grade Grade
}

// regrade gives the list with these grades in it, as far as there is room. complete says that every
// unreadable object found some.
func regrade(list []entry, grades map[catalog.Name]Grade) (next []entry, complete bool) {
	count, fresh := make(map[Grade]int), maps.Clone(grades)
	complete = true
	add := func(name catalog.Name, grade Grade) {
		if grade >= InDanger && count[grade] < mostListed {
			next, count[grade] = append(next, entry{Name: name, Grade: grade}), count[grade]+1
		} else if grade == Unreadable {
			complete = false
		}
	}
	for _, e := range list {
		if grade, known := grades[e.Name]; !known || grade == e.Grade {
			add(e.Name, e.Grade)
			delete(fresh, e.Name)
		}
	}
	byName := func(a, b catalog.Name) int { return strings.Compare(a.String(), b.String()) }
	for _, name := range slices.SortedFunc(maps.Keys(fresh), byName) {
		add(name, fresh[name])
	}
	return next, complete
}

func (r Register) list(ctx context.Context) (list []entry, err error) {
	err = r.Read(ctx, listKey, &list)
	return list, err
}

// enter writes only if the list changes.
func (r Register) enter(ctx context.Context, grades map[catalog.Name]Grade) (complete bool, err error) {
	if len(grades) == 0 {
		return true, nil
	}
	err = clustermap.UpdateRecord(ctx, r.Records, listKey, func(list []entry) (next []entry) {
		next, complete = regrade(list, grades)
		return next
	})
	return complete, err
}

// Report adds the register to a status that has its jobs.
func (r Register) Report(ctx context.Context, s *report.Status) error {
	s.Check = report.Check{Unreadable: []string{}, InDanger: []string{}, Unreachable: []string{}}
	list, err := r.list(ctx)
	if err != nil {
		return err
	}
	for _, e := range list {
		switch e.Grade {
		case Unreadable:
			s.Check.Unreadable = append(s.Check.Unreadable, e.Name.String())
		case Unreachable:
			s.Check.Unreachable = append(s.Check.Unreachable, e.Name.String())
		default:
			s.Check.InDanger = append(s.Check.InDanger, e.Name.String())
		}
	}
	if names := s.Check.Unreadable; len(names) > 0 {
		s.Add(report.Problem{
			Kind: report.Unreadable, Severity: report.Error, Text: "These objects cannot be read: " + quote(names),
			Action: "Run `regrow check` for the full list, and `regrow explain BUCKET/KEY` for what is missing. " +
				"Start any node that still has its disk. Only when no such node is left, upload the objects again, or delete them.",
		})
	}
	if names := s.Check.Unreachable; len(names) > 0 {
		s.Add(report.Problem{
			Kind: report.Unreachable, Severity: report.Error,
			Text: "These objects are not known to be lost, but too many of their nodes do not answer: " + quote(names),
			Action: "Bring back the nodes and sites that are out of reach, or lighten their load. Leave the objects as they are. " +
				"Replace or remove any node whose disk is gone for good, and the status then says what is lost.",
		})
	}
	if names := s.Check.InDanger; len(names) > 0 {
		s.Add(report.Problem{
			Kind: report.InDanger, Severity: report.Warning, Text: "These objects may not survive two more losses: " + quote(names),
			Action: "Take nothing down, and start any node that still has its disk. `regrow check` gives the full list.",
		})
	}
	for _, site := range s.ShardsOf(JobName) {
		s.Check.Passes = append(s.Check.Passes, report.Pass{Site: site.Name, Checked: site.Done, Finished: site.Finished})
	}
	return nil
}

// quote escapes the names, since clients chose them and they go to a terminal.
func quote(names []string) string {
	var quoted []string
	for _, name := range names[:min(len(names), mostQuoted)] {
		quoted = append(quoted, fmt.Sprintf("%q", name))
	}
	switch text, more := strings.Join(quoted, ", "), len(names)-len(quoted); {
	case len(names) >= mostListed:
		return fmt.Sprintf("%s, and at least %d more.", text, more)
	case more > 0:
		return fmt.Sprintf("%s, and %d more.", text, more)
	default:
		return text + "."
	}
}

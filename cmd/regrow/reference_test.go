package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/regrow-archive/regrow/test/reference"
)

func TestTheReferenceHasEveryCommand(t *testing.T) {
	parser, err := kong.New(&commands{}, append(slices.Clip(quantities), kong.Name("regrow"), kong.ExplicitGroups(groups))...)
	if err != nil {
		t.Fatal(err)
	}
	leaves := parser.Model.Leaves(true)
	// Many commands take all the flags of one of these. The longest lists come first.
	var models []*kong.Node
	for _, name := range []string{"regrow lab up", "regrow node", "regrow topology", "regrow lab ps"} {
		i := slices.IndexFunc(leaves, func(n *kong.Node) bool { return n.FullPath() == name })
		if i < 0 {
			t.Fatalf("there is no command %s", name)
		}
		models = append(models, leaves[i])
	}
	var page strings.Builder
	for _, group := range groups {
		fmt.Fprintf(&page, "\n## %s\n", strings.TrimSuffix(group.Title, ":"))
		for _, command := range leaves {
			if command.ClosestGroup().Key == group.Key {
				describeCommand(&page, command, models)
			}
		}
	}
	reference.Check(t, "../../docs/commands.md", page.String())
}

func describeCommand(page *strings.Builder, command *kong.Node, models []*kong.Node) {
	fmt.Fprintf(page, "\n### %s\n\n%s\n", command.FullPath(), command.Help)
	rows := rowsOfCommand(command)
	for _, model := range models {
		if model == command {
			break
		}
		shared := rowsOfCommand(model)
		own := slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return slices.Contains(shared, row) })
		if len(own)+len(shared) == len(rows) {
			fmt.Fprintf(page, "It takes %s.\n", flagsInBrief(model))
			rows = own
			break
		}
	}
	if len(rows) > 0 {
		page.WriteString(reference.Header("argument or flag", "default", "meaning") + strings.Join(rows, ""))
	}
}

func flagsInBrief(command *kong.Node) string {
	if name := command.FullPath(); len(command.Flags) > 3 {
		return fmt.Sprintf("the flags of [`%s`](#%s)", name, strings.ReplaceAll(name, " ", "-"))
	}
	var names []string
	for _, flag := range command.Flags {
		names = append(names, reference.Code("--"+flag.Name))
	}
	last := len(names) - 1
	return strings.Join(names[:last], ", ") + " and " + names[last]
}

func rowsOfCommand(command *kong.Node) (rows []string) {
	add := func(name string, v *kong.Value) {
		usual := reference.Code(v.Default)
		if v.Required && v.Flag != nil && len(v.Flag.Xor) > 0 {
			usual = "one is required"
		} else if v.Required {
			usual = "required"
		}
		rows = append(rows, reference.Row(reference.Code(name), usual, v.Help))
	}
	for _, argument := range command.Positional {
		add(argument.Summary(), argument)
	}
	for _, flag := range command.Flags {
		if !flag.Hidden {
			add(strings.TrimSpace("--"+flag.Name+" "+flag.PlaceHolder), flag.Value)
		}
	}
	return rows
}

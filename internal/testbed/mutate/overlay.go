package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	gobuild "go/build"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	aliveVariable   = "MUTANT"          // the number of the mutant that is alive
	reachedVariable = "MUTANTS_REACHED" // a folder, which gets a file for each mutant that would have made a difference
)

// support is added to the package. Its verbs are the package's name, and the number of mutants.
const support = `package %s

import ("os"; "sync")

var mutantAlive, mutantsReached = os.Getenv("` + aliveVariable + `"), os.Getenv("` + reachedVariable + `")
var mutantOnce [%d]sync.Once

func mutant(n int, name string) bool {
	if mutantsReached != "" {
		mutantOnce[n].Do(func() { os.WriteFile(mutantsReached+"/"+name, nil, 0o600) })
	}
	return name == mutantAlive
}
`

// A mutant is a condition that is false, or a sync that does nothing.
type mutant struct {
	at   token.Position
	text string
}

func (m mutant) String() string {
	return fmt.Sprintf("%s:%d: %s", m.at.Filename, m.at.Line, strings.Join(strings.Fields(m.text), " "))
}

// writeOverlay writes into work the named files of a package, or all of them, with their mutants in them.
func writeOverlay(dir string, files []string, work string) (mutants []mutant, overlay string, err error) {
	pkg, err := gobuild.ImportDir(dir, 0)
	if err != nil {
		return nil, "", err
	}
	if files == nil {
		files = pkg.GoFiles
	}
	texts := map[string]string{}
	for _, name := range files {
		path := filepath.Join(dir, name)
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, "", err
		}
		texts[name], mutants, err = instrument(path, string(source), mutants)
		if err != nil {
			return nil, "", err
		}
	}
	texts["mutants.go"] = fmt.Sprintf(support, pkg.Name, len(mutants))
	replace := map[string]string{}
	for name, text := range texts {
		replace[filepath.Join(dir, name)] = filepath.Join(work, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(work, name), []byte(text), 0o600))
	}
	overlay = filepath.Join(work, "overlay.json")
	list, _ := json.Marshal(map[string]any{"Replace": replace})
	return mutants, overlay, errors.Join(err, os.WriteFile(overlay, list, 0o600))
}

// instrument adds a file's mutants to those so far. Every line keeps its number.
func instrument(path, source string, mutants []mutant) (string, []mutant, error) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, source, 0)
	if err != nil {
		return "", nil, err
	}
	type insertion struct {
		offset int
		text   string
	}
	var opening, closing []insertion
	wrap := func(e ast.Expr, before, after string) {
		from, to := positions.Position(e.Pos()), positions.Position(e.End())
		alive := strings.NewReplacer("ALIVE", fmt.Sprintf(`mutant(%d, "%[1]d")`, len(mutants)))
		opening, closing = append(opening, insertion{from.Offset, alive.Replace(before)}), append(closing, insertion{to.Offset, alive.Replace(after)})
		mutants = append(mutants, mutant{from, source[from.Offset:to.Offset]})
	}
	ast.Inspect(file, func(n ast.Node) bool {
		for _, condition := range conditions(n) {
			wrap(condition, "(", ") && !ALIVE")
		}
		if call, ok := n.(*ast.CallExpr); ok && isSync(call) {
			wrap(call, "func() error { if ALIVE { return nil }; return ", " }()")
		}
		return true
	})
	slices.Reverse(closing) // the inner ones close first
	insertions := append(closing, opening...)
	slices.SortStableFunc(insertions, func(a, b insertion) int { return cmp.Compare(a.offset, b.offset) })
	var out strings.Builder
	copied := 0
	for _, i := range insertions {
		out.WriteString(source[copied:i.offset] + i.text)
		copied = i.offset
	}
	return out.String() + source[copied:], mutants, nil
}

// conditions are those of an if, or of a switch that has no tag.
func conditions(n ast.Node) (all []ast.Expr) {
	switch n := n.(type) {
	case *ast.IfStmt:
		return []ast.Expr{n.Cond}
	case *ast.SwitchStmt:
		for _, clause := range n.Body.List {
			if n.Tag == nil {
				all = append(all, clause.(*ast.CaseClause).List...)
			}
		}
	}
	return all
}

func isSync(call *ast.CallExpr) bool {
	method, ok := call.Fun.(*ast.SelectorExpr)
	return ok && len(call.Args) == 0 && slices.Contains([]string{"Sync", "SyncData", "sync", "Flush"}, method.Sel.Name)
}

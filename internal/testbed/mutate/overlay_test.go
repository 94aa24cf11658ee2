package main

import "testing"

func TestConditionsAndSyncsAreInstrumented(t *testing.T) {
	got, mutants, err := instrument("p.go", `package p
func f() {
	if a || d.Sync() != nil {}
	switch { case b: default: }
	switch c { case 1: }
}`, nil)
	want := `package p
func f() {
	if (a || func() error { if mutant(1, "1") { return nil }; return d.Sync() }() != nil) && !mutant(0, "0") {}
	switch { case (b) && !mutant(2, "2"): default: }
	switch c { case 1: }
}`
	if err != nil || got != want || len(mutants) != 3 || mutants[2].String() != "p.go:4: b" {
		t.Errorf("got the mutants %v, %v, and:\n%s", mutants, err, got)
	}
}

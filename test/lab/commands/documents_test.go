package commands_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
)

func tour(t *testing.T) string { return fixture.LabLines(t, "README.md") }

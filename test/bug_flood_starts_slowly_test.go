package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestTheFirstWritesOfAFloodAreQuickOrRefused(t *testing.T) {
	bug.Known(t, "flood_starts_slowly")
	floodWithWrites(t, 0)
}

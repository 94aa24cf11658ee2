// Package test checks the product's promises on whole clusters of real processes. See package labtest.
package test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

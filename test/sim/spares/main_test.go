package spares_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

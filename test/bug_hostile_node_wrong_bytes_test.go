package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

func TestAHostileNodeChangesNoRangeThatIsRead(t *testing.T) {
	bug.Known(t, "hostile_node_wrong_bytes")
	const first, last = forgedAt - 50, forgedAt + 50
	header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", first, last)}}
	readPastAHostileNode(t, header, func(load.Object) (offset, length int64) { return first, last - first + 1 })
}

package meta

import (
	"net"
	"syscall"
	"testing"

	"github.com/regrow-archive/regrow/internal/rpc/route"
)

// A client whose link is cut during its handshake leaves such a connection.
func TestAMemberStopsBesideAConnectionThatSaysNothing(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	silent := must(net.Dial("tcp", route.Local(g.members[1].Addr)))
	defer silent.Close()
	g.awaitServing(1) // so it has accepted the connection
	g.signal(syscall.SIGTERM, 1)
	g.await("the member exits", g.processes[1].gone)
}

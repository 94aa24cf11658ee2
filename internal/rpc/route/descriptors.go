package route

import (
	"math"
	"syscall"
)

// Descriptors is how many files and connections the process may have open. A gateway that has none left cannot reach a node that
// restarts. So whatever keeps connections that may lie idle takes only a share: S3 clients half, and each pool of lines an eighth.
func Descriptors() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

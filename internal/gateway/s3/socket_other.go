//go:build !linux

package s3

// poll cannot tell here, so only a connection's watch finds that its client has gone.
func poll(uintptr) (readable, closed bool) { return false, false }

func limitUnsent(uintptr, int) {}

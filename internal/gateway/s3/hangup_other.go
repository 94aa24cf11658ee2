//go:build !linux

package s3

// peerClosed cannot tell here, so only a connection's watch finds that its client has gone.
func peerClosed(uintptr) bool { return false }

//go:build !linux

package buffer

func wantHugePages([]byte) {}

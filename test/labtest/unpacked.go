package labtest

import (
	"slices"
	"strings"
)

// unpackedUnlessAsked gives each object a stripe of its own, coded above 128 KiB, unless a flag speaks of packing. Most tests
// build their premise from that with little data, and which objects share a stripe depends on the order of goroutines.
func unpackedUnlessAsked(flags []string) []string {
	if slices.ContainsFunc(flags, func(flag string) bool { return strings.HasPrefix(flag, "--pack-") }) {
		return flags
	}
	return append([]string{"--pack-up-to", "0", "--copies-up-to", "128KiB"}, flags...) // a later flag wins
}

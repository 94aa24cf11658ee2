// Package release says which regrow this is, and which others it can work with.
package release

import (
	"runtime/debug"
	"sync"

	"golang.org/x/mod/semver"
)

// Version is that of the first release in CHANGELOG.md. It is a variable so that a test can link a later one.
var Version = "0.3.1"

// Published are the releases that have gone out, the oldest first. The tests keep a recording of each.
var Published = []string{"0.1.0", "0.1.1", "0.2.0", "0.2.1", "0.3.0"}

// Commit is what the program was built from, with "-dirty" if files had changed. Outside a clone it is "unknown".
var Commit = sync.OnceValue(func() string {
	commit, dirty := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				commit = s.Value[:min(len(s.Value), 12)]
			} else if s.Key == "vcs.modified" && s.Value == "true" {
				dirty = "-dirty"
			}
		}
	}
	return commit + dirty
})

// Follows says that this program is of a later release than the given one.
func Follows(version string) bool { return semver.Compare("v"+Version, "v"+version) > 0 }

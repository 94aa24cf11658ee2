package census

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// Ten holders have the log's last segment, and are off. The other two are back on copies of their disks from before it.
func TestTwoHoldersOnOldDisksDoNotEndTheLog(t *testing.T) {
	bug.Known(t, "old_witnesses_end_the_log")
	judgeStory(t, "-ss-ssssssss", "unknown")
}

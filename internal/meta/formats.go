package meta

import (
	"errors"
	"fmt"

	"github.com/regrow-archive/regrow/internal/release"
)

// incompatible is the refusal by a peer with which the asker has no format in common.
type incompatible struct {
	peer        string
	own, theirs release.Formats
}

func (i *incompatible) Error() string {
	return fmt.Sprintf("member %s: %v", i.peer, release.Check(i.own, i.theirs))
}

func (i *incompatible) Unwrap() error { return refusal(i.Error()) }

// barred gives the failure, if any, for which a member must not start: its group is at too late a format, or is still run
// by a release before 0.2.0. That one would go on taking Raft's messages, and serve clients that this one refuses.
func barred(failures []error) error {
	for _, err := range failures {
		if i, is := errors.AsType[*incompatible](err); is && (i.theirs == release.Formats{} || i.own.Newest < i.theirs.Oldest) {
			return err
		}
	}
	return nil
}

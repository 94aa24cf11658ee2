package meta

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/regrow-archive/regrow/internal/release"
)

// A program that does not know the cluster's format would drop fields from the records that it rewrites, and one that
// is too new would write what the others cannot read. So a client states its formats in its user agent, which adds no
// byte to a call, and a member states its own in the answer to each probe. Either refuses the other by release.Check.

const agentPrefix = "regrow/"

func stating(formats release.Formats) grpc.DialOption {
	return grpc.WithUserAgent(agentPrefix + formats.String())
}

// checkFormats refuses a member by the header of its answer to a probe. The user's own etcd is no release of regrow.
func (r *router) checkFormats(e *endpoint, header metadata.MD) error {
	if !e.member {
		return nil
	}
	own := release.Supported
	if latest := r.latest.Load(); latest != nil {
		own = (*latest)().Edition.Formats()
	}
	return release.Check(own, release.ParseFormats(strings.Join(header[release.Header], " ")))
}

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

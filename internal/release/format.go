package release

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Format is a version of all that a cluster's processes store and send. A cluster is at one format, which only rises.
// A program stores and sends nothing of a later format than the cluster's, even if it could.
type Format uint16

const (
	FirstFormat  Format = 1 // is that of 0.2.0. Earlier releases state none
	SecondFormat Format = 2 // is that of 0.2.1
	ThirdFormat  Format = 3 // is that of 0.3.0
)

// Formats is a range of formats, with both ends. The zero value is that of a release before 0.2.0.
type Formats struct {
	Oldest Format `json:"oldest" cbor:"1,keyasint"`
	Newest Format `json:"newest" cbor:"2,keyasint"`
}

// supported is a string so that a test can link a later release's.
var supported = "3-3"

// Supported are the formats at which this program can work. It reads what was stored at any earlier one.
var Supported = ParseFormats(supported)

// Header names the header in which an etcd member states its Formats.
const Header = "regrow-formats"

// ErrIncompatible marks a program that cannot work with another, or in a cluster.
var ErrIncompatible = errors.New("incompatible releases of regrow")

// ErrOldFormat marks a cluster that is at an earlier format than this program works at.
var ErrOldFormat = fmt.Errorf("%w: the cluster has not been migrated", ErrIncompatible)

// ParseFormats undoes String. Anything else gives the zero value.
func ParseFormats(text string) Formats {
	from, to, _ := strings.Cut(text, "-")
	oldest, err := strconv.ParseUint(from, 10, 16)
	newest, errNewest := strconv.ParseUint(to, 10, 16)
	if err != nil || errNewest != nil || oldest > newest {
		return Formats{}
	}
	return Formats{Format(oldest), Format(newest)}
}

func (f Formats) String() string {
	return strconv.Itoa(int(f.Oldest)) + "-" + strconv.Itoa(int(f.Newest))
}

// From is what is left of a range once the cluster has reached a format.
func (f Formats) From(reached Format) Formats { return Formats{max(f.Oldest, reached), f.Newest} }

// Check is nil if a caller and the process that it calls have a format in common. Each states its range From the
// cluster's format as it knows that. So they may hear of a rise at different times, and yet neither works with a program
// that is too old for it.
func Check(caller, callee Formats) error {
	const fullStop = "%w: %s runs a release before 0.2.0, which works with no later one; stop it and install the later one, as CHANGELOG.md says"
	const tooOld = "%w: %s knows cluster formats up to %d, and %s needs format %d or later; upgrade the former"
	switch {
	case caller == Formats{}:
		return fmt.Errorf(fullStop, ErrIncompatible, "the caller")
	case callee == Formats{}:
		return fmt.Errorf(fullStop, ErrIncompatible, "the process that was called")
	case caller.Newest < callee.Oldest:
		return fmt.Errorf(tooOld, ErrIncompatible, "the caller", caller.Newest, "the process that was called", callee.Oldest)
	case callee.Newest < caller.Oldest:
		return fmt.Errorf(tooOld, ErrIncompatible, "the process that was called", callee.Newest, "the caller", caller.Oldest)
	}
	return nil
}

// CheckCluster is nil if this program can work in a cluster that is at the given format.
func CheckCluster(at Format) error {
	switch {
	case at > Supported.Newest:
		return fmt.Errorf("%w: the cluster is at format %d, and this program, %s, works at %d to %d; install the release that the cluster runs",
			ErrIncompatible, at, Version, Supported.Oldest, Supported.Newest)
	case at < Supported.Oldest:
		return fmt.Errorf("%w: it is at format %d, and this program, %s, needs format %d. Stop all its processes, run `regrow migrate` "+
			"where pki/authority is kept, and copy pki/trust from there to this machine", ErrOldFormat, at, Version, Supported.Oldest)
	}
	return nil
}

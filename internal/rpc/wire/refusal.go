package wire

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/regrow-archive/regrow/internal/release"
)

// Code says why a call was refused. Test for one with errors.Is. Codes are sent, so a new one goes at the end.
type Code uint8

// The codes.
const (
	// noFormats is how releases before 0.2.0 send every refusal, and the only one whose text they show.
	noFormats Code = iota + 1

	Failed       // the handler gave an error with no code
	Incompatible // the two programs have no format in common
	UnknownCall  // the process has no such endpoint
	Denied       // to this certificate
	Malformed    // the question cannot be decoded
	NotFound     // what the question names is not there
	Mismatch     // the question was made for another state than the process has
)

func (c Code) Error() string { return fmt.Sprint("refusal ", uint8(c)) }

// Over HTTP, a code is added to a status from which on no standard has any.
const firstStatus, lastStatus = 520, 599

func codeOfStatus(status int) Code {
	switch {
	case status == http.StatusNotFound: // it knows no address with formats
		return noFormats
	case status > firstStatus && status <= lastStatus:
		return Code(status - firstStatus)
	}
	return Failed
}

// RemoteError is a refusal by a process that was reached.
type RemoteError struct {
	Call, Process string
	Code          Code
	Text          string
}

func (e *RemoteError) Error() string { return e.Call + " on " + e.Process + ": " + e.Text }

// Is matches the refusal's code.
func (e *RemoteError) Is(target error) bool { return target == e.Code }

// Refused says that a process was reached, and said no.
func Refused(err error) bool {
	_, is := errors.AsType[*RemoteError](err)
	return is
}

// Refuse gives a handler's error a code. A RemoteError that a handler passes on loses its own, which was about another call.
func Refuse(code Code, err error) error { return coded{err, code} }

type coded struct {
	error
	code Code
}

func (c coded) Unwrap() error { return c.error }

// refusal is as it travels. It is this call's own, while a RemoteError may be another's, as the cause that ended a context.
type refusal struct {
	code Code
	text string
}

func (r refusal) Error() string { return r.text }

func refusalOf(err error) refusal {
	r := refusal{Failed, err.Error()}
	if c, ok := errors.AsType[coded](err); ok {
		r.code = c.code
	}
	r.text = r.text[:min(len(r.text), maxError)]
	return r
}

func (r refusal) remote(call, process string) *RemoteError {
	if r.code == noFormats { // its own text says only that it has no such call
		r = refusal{Incompatible, release.Check(release.Supported, release.Formats{}).Error()}
	}
	return &RemoteError{call, process, r.code, r.text}
}

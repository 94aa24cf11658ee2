package stripe

import "errors"

// Why a stripe could not be written or read. Each is wrapped with the reason in plain words.
var (
	ErrNoPlacement = errors.New("the write cannot be placed safely")
	ErrNoSpace     = errors.New("the archive is full")
	ErrUnreadable  = errors.New("too few fragments can be reached")
)

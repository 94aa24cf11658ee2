package catalog

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// An object in many parts has only its trace in its record. So a trace is encrypted only once all the parts are, and speaks for them.

// Encrypted says whether all of an object's bytes are.
func (o *Object) Encrypted() bool {
	return len(o.Extents)+len(o.Trace) > 0 && stripe.AllEncrypted(o.Extents) && stripe.AllEncrypted(o.Trace)
}

// PartsEncrypted says whether a trace of these may be.
func PartsEncrypted(parts []Part) bool {
	return !slices.ContainsFunc(parts, func(p Part) bool { return !stripe.AllEncrypted(p.Extents) })
}

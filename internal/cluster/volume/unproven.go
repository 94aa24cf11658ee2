package volume

import "github.com/regrow-archive/regrow/code"

// Nothing refers to the last segment of the ledgers' log, so a repair whose lists may lack it first has the ledgers store a later
// one. If no volume takes writes, they cannot. The swap then goes on, and marks its positions as Unproven. No later swap takes
// those for verified, and empty ledgers take the Heirs among them for no witnesses. model/swap.pml checks the rules.

// Proven clears the marks of all sites. The ledgers must have stored a later end since the volume was seen at the given epoch.
func (v *Volume) Proven(seen Epoch) *Volume {
	if v.Epoch != seen { // a later swap may have marked it again
		return v
	}
	next := *v
	next.Unproven, next.Heirs = code.Set{}, code.Set{}
	return &next
}

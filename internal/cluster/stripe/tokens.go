package stripe

import "github.com/regrow-archive/regrow/internal/cluster/volume"

// LogToken is a random number in a node's memory, which the node draws anew when it starts and when a survey of the ledgers' log
// asks it. So whoever is given the same one twice knows that no survey came between. Zero is none.
type LogToken uint64

// SumOfTokens changes if any of them does. It is zero if one is missing.
func SumOfTokens(tokens []LogToken) (sum LogToken) {
	for _, t := range tokens {
		if t == 0 {
			return 0
		}
		sum += t
	}
	return sum
}

// Tokens stand for those that all holders of a volume have given, each once it could list a file. The volume and its epoch
// belong to them, since a survey asks only the holders of the volumes that there are when it begins.
type Tokens struct {
	Volume volume.ID    `cbor:"1,keyasint,omitzero"`
	Epoch  volume.Epoch `cbor:"2,keyasint,omitzero"`
	Sum    LogToken     `cbor:"3,keyasint,omitzero"`
}

// Stored is how a file of the ledgers has become durable.
type Stored struct {
	TwoSites bool // its volume has no more
	Tokens   Tokens
}

// ListFor says why the ledgers' files are listed.
type ListFor bool

// The reasons. Ledgers may go on from a survey, so the nodes draw new tokens for one.
const (
	ForSurvey  ListFor = false
	ForTidying ListFor = true
)

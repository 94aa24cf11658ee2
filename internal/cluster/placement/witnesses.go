package placement

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// LeastWitnesses of the log's end are needed, since any one node may be on an old copy of its disk. Any ten nodes leave so many.
const LeastWitnesses = 2

// ShowsLog says that some clean holders are enough to list every file of the ledgers that a volume has had in full.
func ShowsLog(v *volume.Volume, clean code.Set) bool {
	return clean.Len() >= LeastWitnesses && v.Code().Decodable(v.Everywhere().Minus(clean))
}

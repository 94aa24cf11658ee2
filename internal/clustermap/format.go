package clustermap

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Version 2 is that of 0.1.0 and 0.1.1.
var format = versioned.Format{Version: 3, Earlier: versioned.Migrations{2: fromVersion2}}

func fromVersion2(value []byte, into any) error {
	if err := versioned.Positional(value, into); err != nil {
		return err
	}
	switch v := into.(type) {
	case *volume.Volume:
		separateGuesses(v)
	case **volume.Volume:
		separateGuesses(*v)
	}
	return nil
}

// FromVersion2 completes the migration of a map that versioned.Positional has read from a backup of 0.1.0 or 0.1.1.
func (s *Saved) FromVersion2() {
	s.Cluster = lineage.ClusterOf(0, s.Era)
	for _, v := range s.Volumes {
		separateGuesses(v)
	}
}

// separateGuesses finds the guessed positions where 0.1.1 kept them: among the former holders, with no node.
func separateGuesses(v *volume.Volume) {
	if v == nil { // which its reader refuses
		return
	}
	stored := v.Former
	v.Former = nil
	for _, f := range stored {
		if f.Node != 0 {
			v.Former = append(v.Former, f)
		} else if f.Position >= 0 && int(f.Position) < min(len(v.Nodes), code.MaxFragments) {
			v.Guessed = v.Guessed.With(f.Position)
		}
	}
}

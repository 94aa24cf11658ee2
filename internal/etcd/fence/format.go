package fence

import "github.com/regrow-archive/regrow/internal/base/versioned"

var (
	// etcd compares stored tokens, eras and nonces with their encodings, so those bytes cannot change.
	format = versioned.Format{Version: 1}
	// A fence is compared only by the restore that has written it.
	fenceFormat = versioned.Format{Version: 2, Earlier: versioned.Migrations{1: versioned.Positional}}
)

func formatOf(record any) versioned.Format {
	switch record.(type) {
	case fenceRecord, *fenceRecord:
		return fenceFormat
	}
	return format
}

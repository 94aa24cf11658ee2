package bench

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

// Verified is the outcome of reading back the writes of an earlier run.
type Verified struct {
	Acknowledged load.Summary `json:"acknowledged"`
	// InDoubt covers the writes that had failed. Each must be whole, or else Absent.
	InDoubt load.Summary `json:"in_doubt"`
	Absent  int          `json:"absent"`

	err error
}

// Err is nil only if every object was as it may be.
func (v *Verified) Err() error { return v.err }

// Verify reads each object once, and checks every byte.
func Verify(
	ctx context.Context, clients load.Clients, acknowledged, inDoubt []load.Object, workers int, progress Progress,
) *Verified {
	sure := clients.GetAll(ctx, acknowledged, batch(progress, "reading acknowledged writes", acknowledged, workers))
	present := slices.DeleteFunc(
		clients.GetAll(ctx, inDoubt, batch(progress, "reading failed writes", inDoubt, workers)),
		func(s load.Sample) bool { return load.StatusOf(s.Err) == http.StatusNotFound })
	return &Verified{
		Acknowledged: sure.Summary(), InDoubt: present.Summary(), Absent: len(inDoubt) - len(present),
		err: errors.Join(sure.Err(), present.Err()),
	}
}

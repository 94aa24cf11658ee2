package gather

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Fetched is one cut's output, with all that a Result says of it. So whatever tests a result can test it again in a later task.
type Fetched struct {
	Out []byte

	manifest     []byte
	giver        topology.SiteID
	lacks, asked code.Set
	spares       code.SpareSet
	lone         bool
	loneGiver    code.Position
}

// Fetched is for a cut that has no error.
func (r Result) Fetched(cut int, out []byte) Fetched {
	f := Fetched{Out: out, manifest: r.Manifests[cut], giver: r.Givers[cut], lacks: r.Lacks[cut], asked: r.Asked, spares: r.Spares[cut]}
	f.loneGiver, f.lone = r.lone[cut]
	return f
}

// Resume fills a task's outputs from those that are in hand, by cut, and has run fill the rest.
func Resume(t Task, inHand map[int]Fetched, run func(Task) Result) Result {
	if len(inHand) == 0 {
		return run(t)
	}
	all, rest, places := newResult(len(t.Out)), t, []slice(nil)
	rest.Batch.Cuts, rest.Out = []protocol.Cut(nil), nil
	for i, cut := range t.Batch.Cuts {
		f, has := inHand[i]
		if !has {
			rest.Batch.Cuts, rest.Out = append(rest.Batch.Cuts, cut), append(rest.Out, t.Out[i])
			places = append(places, slice{cut, i, len(t.Out[i]) / int(cut.Length)})
			continue
		}
		copy(t.Out[i], f.Out)
		all.Manifests[i], all.Givers[i], all.Lacks[i], all.Spares[i], all.Asked = f.manifest, f.giver, f.lacks, f.spares, all.Asked.Union(f.asked)
		if f.lone {
			all.lone[i] = f.loneGiver
		}
	}
	if len(places) > 0 {
		all.take(t, rest, places, run(rest))
	}
	return all
}

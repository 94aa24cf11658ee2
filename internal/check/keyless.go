package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

// An object whose key no gateway has is whole on the nodes, so it has no Grade, and nothing is repaired. But it cannot be read.

const keylessKey = "check/keyless"

// witness is an object that needs a key which is missing. One for each key keeps the status from being healthy.
type witness struct {
	_    struct{} `cbor:",toarray"`
	Key  stripe.KeyID
	Name catalog.Name
}

// keyless gives a witness for each key that each object needs in vain.
func (c *Checker) keyless(ctx context.Context, objects []catalog.Stored) (found []witness) {
	if c.Keys == nil {
		return nil
	}
	find, missing := c.Keys(ctx), make(map[stripe.KeyID]bool)
	for _, o := range objects {
		for _, e := range o.Extents {
			if e.Framing != stripe.Encrypted {
				continue
			} else if _, asked := missing[e.Key]; !asked {
				_, err := find(e.Key)
				missing[e.Key] = errors.Is(err, stripe.ErrNoKey)
			}
			if missing[e.Key] {
				found = append(found, witness{Key: e.Key, Name: o.Name})
			}
		}
	}
	return slices.Compact(found)
}

// enterKeyless keeps the latest witness of each key, since an earlier one may have been deleted.
func (r Register) enterKeyless(ctx context.Context, found []witness) error {
	if len(found) == 0 {
		return nil
	}
	return clustermap.UpdateRecord(ctx, r.Records, keylessKey, func(listed []witness) (next []witness) {
		byKey := make(map[stripe.KeyID]witness)
		for _, w := range slices.Concat(listed, found) {
			byKey[w.Key] = w
		}
		for _, id := range slices.Sorted(maps.Keys(byKey)) {
			next = append(next, byKey[id])
		}
		return next[:min(len(next), mostListed)]
	})
}

// ReportKeyless adds to a status the listed keys that are still missing, and still needed by their witnesses.
func (p *Patrol) ReportKeyless(ctx context.Context, has func(stripe.KeyID) bool, s *report.Status) error {
	var listed []witness
	if err := p.Register.Read(ctx, keylessKey, &listed); err != nil {
		return err
	}
	var ids, names []string
	for _, w := range slices.DeleteFunc(listed, func(w witness) bool { return has(w.Key) }) {
		current, err := p.Catalog.Current(ctx, []catalog.Name{w.Name})
		if err != nil || slices.ContainsFunc(current[w.Name].Extents, func(e stripe.Extent) bool { return e.Key == w.Key }) {
			ids, names = append(ids, w.Key.String()), append(names, w.Name.String())
		}
	}
	if len(ids) > 0 {
		s.Add(report.Problem{
			Kind: "key-lost", Severity: report.Error,
			Text: fmt.Sprintf("Objects cannot be read, since the gateways' key ring lacks their keys: %s.%s", report.Some(ids), among(names)),
			Action: "Put the latest copy of pki/keyring in the pki folder, and run `regrow keyring sync`. Or start a gateway that still has its folder. " +
				"Leave the objects as they are: they are whole. `regrow check` names them all.",
		})
	}
	return nil
}

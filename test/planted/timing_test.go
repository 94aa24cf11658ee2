package planted

import "slices"

// catchers gives one bug for each of the tests in ./test that must catch it, as pairs of a test and what it says.
func catchers(name, file, old, new string, pairs ...string) (all []bug) {
	for i := 0; i < len(pairs); i += 2 {
		all = append(all, bug{name: name + "/" + pairs[i], file: file, old: old, new: new, pkg: "test", test: pairs[i], says: pairs[i+1]})
	}
	return all
}

// timingBugs break an order, a rate or a timeout. The tests in virtual time must catch them.
var timingBugs = slices.Concat(
	catchers("each gateway takes the whole budget", "internal/gateway/relay/peers.go",
		"l.budget.SetRate(share(m.Budget(", "l.budget.SetRate((m.Budget(",
		"TestRepairKeepsToABudgetThatChangesLive", "busiest 5 s: .*, want at most",
		"TestAnErasedSiteIsRebuiltWithinTheBudget", "busiest 5 s: .*, want at most"),
	catchers("half of the budget goes unused", "internal/gateway/relay/relay.go",
		"l.budget.Wait(ctx, pace.Repair, n)", "l.budget.Wait(ctx, pace.Repair, 2*n)",
		"TestRepairKeepsToABudgetThatChangesLive", "left unused: .*, want at most"),
	catchers("repair fetches its pieces twice", "internal/gateway/relay/relay.go",
		"		pieces, err = protocol.Sum.Call(ctx, r.Client, lane, gateway, q)\n",
		`		if q.Batch.Class == pace.Repair {
			protocol.Sum.Call(ctx, r.Client, lane, gateway, q)
		}
		pieces, err = protocol.Sum.Call(ctx, r.Client, lane, gateway, q)
`,
		"TestCrossSiteBytes/mbr", "cross-site bytes per byte rebuilt: .*, want at most",
		"TestSeveralLossesCostWhatWasPlanned/mbr/rack", "cross-site bytes per byte rebuilt: .*, want at most",
		"TestRepairOutlivesAnyProcess/healer/killed", "bytes wasted.*, want at most"),
	catchers("a late gateway's pieces are thrown away", "internal/gateway/relay/peers.go",
		"gone := late > holdLimit && !p.answers", "gone := late > lateAfter",
		"TestAGatewayThatStallsForSecondsWastesNoBytes", "for each one planned: .*, want at most"),
	catchers("only a site's first gateway is called", "internal/gateway/relay/peers.go",
		"gateways := r.Cluster().Sites[site].Gateways\n", "gateways := r.Cluster().Sites[site].Gateways[:1]\n",
		"TestLosingAGatewayDoesNotCutItsSiteOff", "503 ServiceUnavailable"),
	catchers("a late site is not waited for", "internal/gateway/relay/peers.go",
		"time.AfterFunc(graceLimit+extraWait, ", "time.AfterFunc(graceLimit/100, ",
		"TestReadsOutlastAStallInASiteThatTheyNeed", "503 ServiceUnavailable"),
	catchers("a write is refused late", "internal/gateway/object/place.go",
		"waited := time.Since(start)\n", "waited := time.Since(start) - 20*time.Second\n",
		"TestTwoSitesOutRefuseWrites", "want a prompt 503"),
	catchers("a full archive is called unavailable", "internal/cluster/placement/placement.go",
		"stripe.ErrNoSpace, h.Sites()", "stripe.ErrNoPlacement, h.Sites()",
		"TestFullDisks", "want 507 from a full cluster"),
	catchers("a site that is cut off reads its own catalog", "internal/meta/catalog/object.go",
		"c.readInBucket(ctx, linearizable, bucket, key, one(objectKey(bucket, key)))",
		"c.readInBucket(ctx, local, bucket, key, one(objectKey(bucket, key)))",
		"TestOneSiteCutOff", "read of a new key: got 404"),
)

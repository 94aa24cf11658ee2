package planted

import "slices"

// catchers gives one bug for each of the cluster tests that must catch it, as pairs of a test and what it says.
func catchers(name, file, old, new string, pairs ...string) (all []bug) {
	for i := 0; i < len(pairs); i += 2 {
		all = append(all, bug{name: name + "/" + pairs[i], file: file, old: old, new: new, pkg: clusters, test: pairs[i], says: pairs[i+1]})
	}
	return all
}

// timingBugs break an order, a rate or a timeout. The tests in virtual time must catch them.
var timingBugs = slices.Concat(
	catchers("each gateway takes the whole budget", "internal/gateway/relay/budget.go",
		"owner != nil && owner.Name == r.Name", "owner != nil",
		"TestRepairOfShortStripes/budget", "busiest 5 s: .*, want at most", // with images, one gateway may carry all of a link
		"TestAnErasedSiteIsRebuiltWithinTheBudget", "busiest 5 s: .*, want at most"),
	catchers("half of the budget goes unused", "internal/gateway/relay/budget.go",
		"budget.Fill(ctx, q.Bytes,", "budget.Fill(ctx, 2*q.Bytes,",
		"TestRepairKeepsToABudgetThatChangesLive", "left unused: .*, want at most"),
	catchers("repair fetches its pieces twice", "internal/gateway/relay/relay.go",
		"		pieces, err = protocol.Sum.Call(ctx, r.Client, lane, gateway, q.Trimmed())\n",
		`		if q.Batch.Class == pace.Repair {
			protocol.Sum.Call(ctx, r.Client, lane, gateway, q.Trimmed())
		}
		pieces, err = protocol.Sum.Call(ctx, r.Client, lane, gateway, q.Trimmed())
`,
		"TestCrossSiteBytes/mbr", "cross-site bytes per byte rebuilt: .*, want at most",
		"TestSeveralLossesCostWhatWasPlanned/mbr/rack", "cross-site bytes per byte rebuilt: .*, want at most",
		"TestRepairOutlivesAnyProcess/healer/killed", "bytes wasted.*, want at most"),
	catchers("a late gateway's pieces are thrown away", "internal/gateway/relay/peers.go",
		"gone := late > awaitLimit && !r.Answers(asker)", "gone := late > lateAfter",
		"TestAGatewayThatStallsForSecondsWastesNoBytes", "for each one planned: .*, want at most"),
	catchers("only a site's first gateway is called", "internal/gateway/relay/peers.go",
		"range r.Cluster().Sites[site].Gateways {", "range r.Cluster().Sites[site].Gateways[:1] {",
		"TestLosingAGatewayDoesNotCutItsSiteOff", "503 ServiceUnavailable"),
	catchers("a late site is not waited for", "internal/gateway/relay/peers.go",
		"r.table.Gone(time.Now(), p.Name, began, extraWait)", "r.table.Gone(time.Now(), p.Name, began.Add(-time.Hour), 0)",
		"TestReadsOutlastAStallInASiteThatTheyNeed", "503 ServiceUnavailable"),
	catchers("a write is refused late", "internal/gateway/object/place.go",
		"waited := time.Since(start)\n", "waited := time.Since(start) - 20*time.Second\n",
		"TestTwoSitesOutRefuseWrites", "want a prompt 503"),
	catchers("a full archive is called unavailable", "internal/cluster/placement/placement.go",
		"stripe.ErrNoSpace, h.Sites()", "stripe.ErrNoPlacement, h.Sites()",
		"TestFullDisks", "want 507 from a full cluster"),
	catchers("a site that is cut off reads its own catalog", "internal/catalog/version.go",
		"c.readInBucket(ctx, linearizable, bucket, key, one(objectKey(bucket, key)))",
		"c.readInBucket(ctx, local, bucket, key, one(objectKey(bucket, key)))",
		"TestOneSiteCutOff", "read of a new key: got 404"),
	catchers("the safest volume goes first", "internal/healer/schedule/schedule.go",
		"a.Margin-b.Margin, b.Missing.Len()-a.Missing.Len())", "b.Margin-a.Margin)",
		"TestTheMostEndangeredStripesGoFirst", "runs while .* waits"),
	catchers("a dead node stays dead", "internal/cluster/health/health.go",
		"(p.state != Dead || !p.Flapping() || p.absence <= deadAfter/2)", "p.state != Dead",
		"TestNodesThatReturnAreUsedAndTheirRepairIsCancelled", "never saw: healthy|rack's bytes that was rebuilt: .*, want at most"),
	catchers("a flapping node is trusted", "internal/cluster/health/health.go",
		"return len(p.deaths) >= flaps", "return false",
		"TestAFlappingNodeDoesNotCauseRepairWithoutEnd", "still cause repair|trusted with"),
	catchers("a node counts before it has caught up", "internal/healer/core/inspect.go",
		" || c.markOf(v.ID, v.Nodes[p]) != (mark{})", "",
		"TestAnOldOrEmptyDiskCatchesUpBeforeItCounts", "first called healthy: .*, want at most"),
	catchers("a very slow node is called missing", "internal/healer/report.go",
		" && w.took < rollCallLimit/2", "",
		"TestANodeThatIsVerySlowIsNotReportedMissing", "never saw: healthy, with a slow node"),
	catchers("a move is a repair", "internal/healer/schedule/schedule.go",
		"case dead || v.Emptied.Has(p):", "case dead || v.Emptied.Has(p) || !stays:",
		"TestANodeAndARackAreAdded", "no fragment was lost",
		"TestANodeIsDrainedAndRemoved", "no fragment was lost"),
	catchers("a late helper is given up", "internal/stripeio/gather/site.go",
		"health.Run, extraWait+runWaitPerByte*time.Duration(size)", "health.Run, 300*time.Millisecond-s.Peers.Patience(health.Run)",
		"TestSlowNodesCostFewCrossSiteBytes/local", "over the plan.*, want at most|never saw: healthy",
		"TestHelpersThatQueueForTheirDisksAreNotTakenForStalled", "per byte rebuilt: .*, want at most|never saw: (healthy|repair limited by the disks)"),
	catchers("the scrub never comes", "internal/node/scrub.go",
		"ScrubRate; rate > 0", "ScrubRate; rate < 0",
		"TestTheScrubFindsRot", "never saw: the rotten fragments rebuilt"),
	catchers("recoding ignores the budget", "internal/gateway/relay/budget.go",
		"budget.Fill(ctx, q.Bytes,", "budget.Fill(ctx, q.Bytes/2,",
		"TestThreeSiteWritesAreRecodedToFour", "busiest 5 s: .*, want at most"),
)

package planted

// inSimulator is a bug in the healer's decisions, which a few hundred simulated faults must bring out.
func inSimulator(name, file, old, new, says string) bug {
	return bug{
		name: name, file: "internal/" + file, old: old, new: new,
		pkg: "internal/testbed/simulate", test: "TestTheCoreWithstandsFaults", says: says,
	}
}

var schedulingBugs = []bug{
	inSimulator("scheduling: the safest volume first", "healer/schedule/schedule.go",
		"a.Margin-b.Margin, b.Missing.Len()-a.Missing.Len()", "b.Margin-a.Margin", "out of order: "),
	{ // the simulator's seeds catch this one only by luck
		name: "scheduling: no wait for an absent helper", file: "internal/healer/schedule/plans.go",
		old: "return nil, ForHelper", new: `return plan, ""`,
		pkg: "internal/healer/core", test: "TestScripts/a_helper_goes_absent_in_mid_repair", says: `(?s)found:.*rebuild v1 .* without a1 b1`,
	},
	inSimulator("scheduling: a hung disk counts as present", "cluster/health/health.go",
		"case o.Stalled >= patience:", "case false:", `a hung disk is replaced.* the repair does not end`),
	inSimulator("scheduling: each answer clears a node's absence", "cluster/health/health.go",
		"p.silent = !o.Answered\n", "p.silent = !o.Answered\nif p.misses == 0 {\np.absence = 0\n}\n", `crashes in a loop.* the repair does not end`),
	inSimulator("scheduling: each leader starts the clock again", "cluster/health/health.go",
		"fault: Silent, absence: was.Absence}", "fault: Silent}", `leaders keep changing.* the repair does not end`),
	inSimulator("scheduling: a cancelled batch counts as done", "healer/core/stop.go",
		"j.pass.rewind(k.batch.after)", "", "nobody knows that"),
	inSimulator("scheduling: a postponed batch counts as done", "healer/core/batch.go",
		"case len(e.Postponed) > 0:", "case false:", "nobody knows that"),
	{ // random faults seldom restart a node twice within one job
		name: "scheduling: a job clears a mark that is newer than its listing", file: "internal/healer/core/job.go",
		old: "stood := c.unmark(j.id, m)", new: "stood := m.node != nil && c.unmark(j.id, c.markOf(j.id, m.node.ID))",
		pkg: "internal/healer/core", test: "TestScripts/a_node_restarts", says: `release swap\s+output didn't match`,
	},
	{ // it takes seven emptied holders of twelve
		name: "scheduling: emptied holders verify each other", file: "internal/healer/core/witnesses.go",
		old: "boot.Disk() == last.Disk() ||", new: "true ||",
		pkg: "internal/healer/core", test: "TestScripts/emptied_holders_wait", says: `\+ +10.5s  swap v1`,
	},
	inSimulator("scheduling: no copy from a former holder", "healer/core/salvage.go",
		"c.wantSalvage(v, at, n)", "_, _ = at, n", `a bad stripe.* the repair does not end`),
	{ // the simulator's seeds catch this one only by luck
		name: "scheduling: a drain leaves too few nodes to list", file: "internal/healer/schedule/moves.go",
		old: "return job.from.Code().Decodable(unlisted)", new: "return true",
		pkg: "internal/healer/core", test: "TestADrainGivesWayToARepairThatCannotList", says: "the dead node still has its slot",
	},
	inSimulator("scheduling: a failing target is kept", "healer/schedule/moves.go",
		"!slices.Contains(v.GivenUp, n.ID) && ", "", `other faults last.* could be rebuilt`),
	inSimulator("scheduling: empty disks elsewhere do not count", "healer/schedule/schedule.go",
		".Union(v.UnverifiedElsewhere)", "", `in two sites.* the pause holds`),
	inSimulator("scheduling: rebalancing without a gain", "healer/schedule/rebalance.go",
		"imbalance = 0.7", "imbalance = 2", "still being sealed|the repair does not end"),
}

// Package planted shows that the tests can fail. Each bug is a replacement in the text of one file, which the
// compiler is given as an overlay, so none is ever in the tree or in the shipped binary.
//
// Every run of the tests checks that the bugs can still be planted. To see which are caught, in a few minutes:
//
//	go test -tags planted -v ./test/planted
package planted

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	root     = "../.."
	clusters = "test/*/*"
)

type bug struct {
	name           string
	file, old, new string
	// The test that must fail, and a pattern of what it must say. A failure for any other reason proves nothing.
	pkg, test, says string
}

var bugs = []bug{{
	name: "an acknowledgement before the last fragment",
	file: "internal/gateway/object/place.go",
	old:  "	for i, outcome := range outcomes {\n",
	new: `	for i, outcome := range outcomes {
		if outcome != protocol.Durable && slices.Index(outcomes, outcome) == i {
			continue
		}
`,
	pkg: clusters, test: "TestNoWriteIsAcknowledgedWithoutItsLastFragment", says: "were acknowledged with a node dead",
}, {
	name: "a missing fsync",
	file: "internal/node/store/tail.go",
	old:  "err = t.file.SyncData()",
	new:  "err = nil",
	pkg:  "internal/node/store", test: "TestPowerCutAtEveryStep", says: "confirmed fragment",
}, {
	name: "no fsync for a run of over 4 MiB",
	file: "internal/node/store/tail.go",
	old:  "case at == end:",
	new:  "case at == end && end-t.end <= 4<<20:",
	pkg:  "internal/node/store", test: "TestARunOfSeveralFullSlicesIsSynced", says: "no such fragment",
}, {
	name: "no fsync for a run of several slices",
	file: "internal/node/store/tail.go",
	old:  "case at == end:",
	new:  "case at == end && end-t.end <= int64(t.log.folder.slice()):",
	pkg:  "internal/node/store", test: "TestPowerCutBetweenTinySlices", says: `confirmed fragment|, confirmed \d`,
}, {
	name: "no fsync for what repair installs",
	file: "internal/node/store/tail.go",
	old:  "case at == end:",
	new:  "case at == end && t.stream.writer != repair:",
	pkg:  clusters, test: "TestRepairInTinyStepsThroughPowerCuts", says: "fragments are missing",
}, {
	name: "a swap after the first page of a listing",
	file: "internal/healer/list.go",
	old:  "Boots: page.Boots, Through: page.Through, Last: page.Through == listing.End",
	new:  "Boots: page.Boots, Through: page.Through, Last: true",
	pkg:  clusters, test: "TestRepairInTinyStepsThroughPowerCuts", says: "fragments are missing",
}, {
	name: "a stale catalog read",
	file: "internal/catalog/version.go",
	old:  "c.readInBucket(ctx, linearizable, bucket, key, one(objectKey(bucket, key)))",
	new:  "c.readInBucket(ctx, local, bucket, key, one(objectKey(bucket, key)))",
	pkg:  clusters, test: "TestPromisesHoldUnderFaults/mbr", says: "linearizable: no order explains",
}, {
	name: "a node that hides its hung disk",
	file: "internal/node/disk.go",
	old:  "= s.Stalled, ",
	new:  "= 0, ",
	pkg:  clusters, test: "TestPromisesHoldUnderFaults/ailing", says: "heals: after 3m0s",
}, {
	name: "repair without the seal",
	file: "internal/node/node.go",
	old:  "return n.store.Seal(q.Slot.Volume, q.Epoch)",
	new:  "return nil",
	pkg:  "test/races", test: "TestAPausedGatewayWakesAtEachStageOfARepair", says: "was acknowledged, but positions",
}, {
	name: "an install without verification",
	file: "internal/node/node.go",
	old:  "if !test(m, code.Position(slot.Position), data) {",
	new:  "if false && !test(m, code.Position(slot.Position), data) {",
	pkg:  "test/races", test: "TestARepairGoesRoundAHelperThatComputesWrongly", says: "wrong pieces, positions",
}, {
	name: "a leader that stops without a handover",
	file: "internal/meta/run.go",
	old:  "m.handOver(run)",
	new:  "",
	pkg:  "internal/meta", test: "TestPlannedRestartsFailNoCall", says: `\d+ calls failed`,
}, {
	name: "a handover with writes under way",
	file: "internal/meta/clientport.go",
	old:  "if p.run.writes.Acquire(ctx, 1) != nil {\n\t\treturn nil, rpctypes.ErrGRPCNoLeader\n\t}\n\tdefer p.run.writes.Release(1)",
	new:  "",
	pkg:  "internal/meta", test: "TestAHushedMemberHoldsWritesBack", says: "while the member was hushed",
}, {
	name: "reclaim of a live stripe",
	file: "internal/healer/reclaim/free.go",
	old:  "dead, spared, err := r.settle(ctx, slices.Collect(maps.Keys(homes)), spareRenewedAfter, why)",
	new:  "dead, spared, err := slices.Collect(maps.Keys(homes)), []stripe.ID(nil), error(nil)",
	pkg:  clusters, test: "TestAReleaseOfLiveStripesErasesNothing", says: "too few fragments",
}}

// plant gives the file's text with the bug in it.
func (b bug) plant(t *testing.T) string {
	text, err := os.ReadFile(filepath.Join(root, b.file))
	if err != nil {
		t.Fatal(err)
	}
	if n := strings.Count(string(text), b.old); n != 1 {
		t.Fatalf("%s has %q %d times, not once; plant %s anew", b.file, b.old, n, b.name)
	}
	return strings.Replace(string(text), b.old, b.new, 1)
}

// folder finds the package of the bug's test, among those that match its pkg.
func (b bug) folder(t *testing.T) string {
	name, _, _ := strings.Cut(b.test, "/")
	files, _ := filepath.Glob(filepath.Join(root, b.pkg, "*_test.go"))
	for _, file := range files {
		if text, _ := os.ReadFile(file); strings.Contains(string(text), "func "+name+"(") {
			return "." + strings.TrimPrefix(filepath.Dir(file), root)
		}
	}
	t.Fatalf("%s has no %s to say %q about %s", b.pkg, name, b.says, b.name)
	return ""
}

func TestEveryBugHasItsPlaceAndItsTest(t *testing.T) {
	for _, b := range slices.Concat(bugs, timingBugs, schedulingBugs) {
		b.plant(t)
		b.folder(t)
	}
}

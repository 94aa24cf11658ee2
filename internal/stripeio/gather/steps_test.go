package gather

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestStepsMakeWhatOneRunWould(t *testing.T) {
	const rows, spoiled = 3, 2
	errRot := errors.New("the middle of this stripe is lost")
	run := func(t Task) Result {
		result := newResult(len(t.Batch.Cuts))
		for i, cut := range t.Batch.Cuts {
			for row, out := range buffer.Rows(t.Out[i], rows) {
				for at := range out {
					out[at] = byte((int(cut.Offset)+at)%251+row) + cut.Stripe[0]
				}
			}
			if t.Batch.Manifests && (t.Batch.InFull || cut.Whole()) {
				result.Manifests[i] = cut.Stripe[:1]
			}
			if cut.Stripe[0] == spoiled && cut.Offset <= 500 && 500 < cut.Offset+cut.Length {
				result.Errs[i] = errRot
			}
		}
		return result
	}
	task := func() (t Task) {
		t.Batch.Manifests = true
		for i, length := range []uint32{1, 1001, 1000, 7, 7, 17, 5003, 2} {
			cut := protocol.Cut{PartSize: length, Length: length}
			cut.Stripe[0] = byte(i)
			t.Batch.Cuts, t.Out = append(t.Batch.Cuts, cut), append(t.Out, make([]byte, rows*length))
		}
		return t
	}
	whole := task()
	want := run(whole)
	for i, step := range slices.Repeat([]int{0, 1, 10, 100, 1000, 1e6}, 2) {
		stepped := task()
		got := InSteps(stepped, step, time.Duration(i/6)*time.Second, run)
		for i := range whole.Out {
			sameBytes := i == spoiled || bytes.Equal(stepped.Out[i], whole.Out[i])
			if got.Errs[i] != want.Errs[i] || !bytes.Equal(got.Manifests[i], want.Manifests[i]) || !sameBytes {
				t.Errorf("cut %d differs in steps of %d", i, step)
			}
		}
	}
}

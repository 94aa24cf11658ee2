package main

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/regrow-archive/regrow/internal/base/units"
)

// bars shows each stage of a long command on standard error: as a bar on a terminal, and otherwise as a line.
type bars struct {
	stage    stage
	progress *mpb.Progress // nil between stages, and without a terminal
	bar      *mpb.Bar
	done     atomic.Int64
}

type stage struct {
	Name  string
	Bytes bool // its progress counts bytes
}

const barSteps = 1000

// begin starts a stage of unknown length.
func (b *bars) begin(format string, args ...any) {
	b.advance(stage{Name: fmt.Sprintf(format, args...)}, 0, 0)
}

// count shows a stage whose progress is not in bytes.
func (b *bars) count(name string, done, total int) {
	b.advance(stage{Name: name}, int64(done), int64(total))
}

func (b *bars) advance(stage stage, done, total int64) {
	if stage != b.stage {
		b.end()
		b.start(stage)
	}
	b.done.Store(done)
	if b.bar != nil && total > 0 {
		b.bar.SetCurrent(min(done*barSteps/total, barSteps-1))
	}
}

func (b *bars) start(stage stage) {
	b.stage = stage
	b.done.Store(0)
	if info, err := os.Stderr.Stat(); err != nil || info.Mode()&os.ModeCharDevice == 0 {
		fmt.Fprintln(os.Stderr, stage.Name)
		return
	}
	began := time.Now()
	figures := func(decor.Statistics) string {
		text := fmt.Sprintf(" %5.1f s", time.Since(began).Seconds())
		if stage.Bytes {
			text += fmt.Sprintf(" %9s", units.Bytes(b.done.Load()))
		}
		return text
	}
	b.progress = mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(20))
	b.bar = b.progress.New(barSteps, mpb.BarStyle().Lbound("").Filler("━").Tip("━").Padding("·").Rbound(""),
		mpb.PrependDecorators(decor.OnComplete(decor.Spinner(nil), "✓"), decor.Name(fmt.Sprintf(" %-36s", stage.Name))),
		mpb.AppendDecorators(decor.Any(figures)))
}

// end completes the current stage, so that something else can be printed.
func (b *bars) end() { b.finish(func() { b.bar.SetCurrent(barSteps) }) }

// abandon leaves the current stage as it stands.
func (b *bars) abandon() { b.finish(func() { b.bar.Abort(false) }) }

func (b *bars) finish(settle func()) {
	if b.progress != nil {
		settle()
		b.progress.Wait()
	}
	b.stage, b.progress, b.bar = stage{}, nil, nil
}

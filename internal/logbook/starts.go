package logbook

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/pace"
)

// A folder cannot show what it has lost. So it counts the gateway's starts, and a Witness keeps that count elsewhere too.
// A folder that is behind the witness was erased, has gone back, or could not be written during some run.

const (
	runningFile    = "running" // is there at the start only after a crash
	startFile      = "start"
	markAgainAfter = time.Second
)

// A Witness keeps the number of a gateway's last start. It may forget that, and then gives zero.
type Witness interface {
	LastStart(context.Context) (int, error)
	NoteStart(context.Context, int) error
}

// start is the content of startFile.
type start struct {
	Number int    `json:"number"`
	Began  string `json:"began"` // as in TimeLayout
}

// lastStart is number zero, at the beginning of time, if the folder does not say.
func (b *Book) lastStart() start {
	var last start
	if text, err := os.ReadFile(filepath.Join(b.Dir, startFile)); err != nil || json.Unmarshal(text, &last) != nil {
		return start{Began: time.Unix(0, 0).UTC().Format(TimeLayout)}
	}
	return last
}

// mark has the folder say that a run has begun.
func (b *Book) mark(this start) error {
	text, _ := json.Marshal(this) // which has only a number and a string
	err := cmp.Or(atomicfile.MkdirAll(b.Dir, 0o700), atomicfile.Write(filepath.Join(b.Dir, runningFile), nil, 0o600))
	if err == nil { // or the next start would miss both the crash and the run
		err = atomicfile.Write(filepath.Join(b.Dir, startFile), text, 0o600)
	}
	if err != nil {
		b.lose(0, err)
	}
	return err
}

// vouch tries until both the folder and the witness know of this start. Neither waits for the other to succeed.
func (b *Book) vouch(ctx context.Context, last, this start, marked bool) {
	compared, noted := b.Witness == nil, b.Witness == nil
	for {
		if !compared {
			witnessed, err := b.Witness.LastStart(ctx)
			if compared = err == nil; compared && witnessed > last.Number {
				for _, kind := range []Kind{Changes, Reads, Commands} {
					b.Add(kind, Entry{Op: Gap, Since: last.Began, Result: "the gateway's folder was erased, went back or took no writes, so " + string(kind) + " may be missing"})
				}
				this.Number, marked = witnessed+1, false
			}
		}
		marked = marked || b.mark(this) == nil
		noted = noted || compared && b.Witness.NoteStart(ctx, this.Number) == nil
		if marked && noted || pace.Sleep(ctx, markAgainAfter) != nil {
			return
		}
	}
}

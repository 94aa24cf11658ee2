package ledger

import (
	"context"
	"time"
)

// deleteFailedAttempts frees what is left of the tries before a file was stored. No healer can tell those from the log, so
// repair would complete them across sites. Any that it misses go with the file itself.
//
// A survey that began before the file was stored could miss both it and them. So they wait until a majority has vouched for
// this log since, after which none can go on from such a survey.
func (l *Ledger) deleteFailedAttempts(ctx context.Context) error {
	for ctx.Err() == nil {
		_, stored, _ := l.archiver.progress()
		_ = l.config.Archive.DeleteFailed(ctx, l.confirmHistory)
		select {
		case <-stored: // with which they are named. A site that is back at once would otherwise be the first to find them
		case <-time.After(time.Second / 2):
		case <-ctx.Done():
		}
	}
	return nil
}

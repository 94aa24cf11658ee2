package edition

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEditionIsTakenWhileTheDiskHangsAndKeptOnceItWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys, dir := found(t), filepath.Join(t.TempDir(), "own")
		h := open(keys, dir)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go h.Keep(ctx)

		h.keeping <- struct{}{} // as a write that hangs does
		must(0, h.Take(must(Sign(keys, version(1).Next(small)))))
		must(0, h.Take(must(Sign(keys, version(2).Next(small)))))
		must(0, os.WriteFile(dir, nil, 0o600)) // so that writes fail
		<-h.keeping
		time.Sleep(time.Minute + time.Millisecond)
		must(0, os.Remove(dir))
		time.Sleep(retryAfter)
		synctest.Wait()
		if got := open(keys, dir).Cluster().Edition.Version; got != 3 {
			t.Errorf("a restart begins with version %d", got)
		}
	})
}

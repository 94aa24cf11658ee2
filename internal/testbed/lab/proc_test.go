package lab

import (
	"os"
	"testing"
)

func TestAProcessWhosePidIsAnothersHasEnded(t *testing.T) {
	l := &Lab{Dir: t.TempDir()}
	if err := l.stop([]*Process{{Name: "link", PID: os.Getpid(), State: Running}}, 0); err != nil {
		t.Error(err)
	}
}

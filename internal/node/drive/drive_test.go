package drive

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

func TestADiskIsFoundUnderPartitionsAndMappings(t *testing.T) {
	link := func(to string) *fstest.MapFile { return &fstest.MapFile{Mode: fs.ModeSymlink, Data: []byte(to)} }
	sys := t.TempDir()
	if err := os.CopyFS(sys, fstest.MapFS{
		"sdb/device/vpd_pg80":   {Data: []byte("\x00\x80\x00\x0e      ZL2A4K7Q")},
		"sdb/sdb1/partition":    {Data: []byte("1\n")},
		"dm-0/slaves/sdb1":      link("../../sdb/sdb1"),
		"nvme0n1/device/serial": {Data: []byte("S5GX0123    \n")},
		"md0/slaves/sdb":        link("../../sdb"),
		"md0/slaves/nvme0n1":    link("../../nvme0n1"),
	}); err != nil {
		t.Fatal(err)
	}
	sata := report.Drive{Device: "/dev/sdb", Serial: "ZL2A4K7Q"}
	for name, want := range map[string]report.Drive{
		"sdb": sata, "sdb/sdb1": sata, "dm-0": sata, "nvme0n1": {Device: "/dev/nvme0n1", Serial: "S5GX0123"}, "md0": {Device: "/dev/md0"}, "absent": {},
	} {
		if got := describe(filepath.Join(sys, name)); got != want {
			t.Errorf("%s is %+v", name, got)
		}
	}
}

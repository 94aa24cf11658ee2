package main

import (
	"fmt"
	"io"

	"github.com/regrow-archive/regrow/internal/release"
)

type versionCmd struct{ outputFlags }

func (*versionCmd) Help() string {
	return "`regrow status` shows what the cluster's processes run.\n\n" + example("regrow version --json")
}

func (c *versionCmd) Run() error {
	return c.print(map[string]any{"version": release.Version, "commit": release.Commit(), "formats": release.Supported}, func(w io.Writer) {
		fmt.Fprintf(w, "regrow %s, commit %s, cluster formats %v\n", release.Version, release.Commit(), release.Supported)
	})
}

package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/regrow-archive/regrow/internal/ops/admin"
)

type reclaimCmd struct {
	Resume reclaimResumeCmd `cmd:"" help:"Accept that the unreferenced data now in quarantine is not wanted."`
}

func (*reclaimCmd) Help() string {
	return "Data that nothing refers to stays in quarantine for the cluster file's grace_period. If there is an unusual amount, " +
		"or it is of a write-once bucket, it is not erased until you say so. `regrow status` shows how much there is.\n\n" +
		example("regrow reclaim resume --cluster cluster.yaml")
}

type reclaimResumeCmd struct {
	Site string `help:"Only in this site."`
	clusterFlags
}

func (*reclaimResumeCmd) Help() string {
	return "First make sure that no objects are missing: until the data is erased, `regrow restore` can bring them back. " +
		"Each part is still kept until its grace period ends, and what is found later may stop the erasing again.\n\n" +
		example("regrow reclaim resume --cluster cluster.yaml")
}

func (c *reclaimResumeCmd) Run(ctx context.Context) error {
	cluster, err := admin.Connect(ctx, c.keys())
	if err != nil {
		return err
	}
	resumed, err := cluster.ResumeErasing(ctx, c.Site)
	if err != nil {
		return err
	}
	return c.print(map[string]any{"resumed": resumed}, func(w io.Writer) {
		if len(resumed) == 0 {
			fmt.Fprintln(w, "Nothing in quarantine could be an object, so no erasing had stopped.")
			return
		}
		fmt.Fprintf(w, "Erasing goes on in %s, as each grace period ends.\n", strings.Join(resumed, ", "))
	})
}

package main

import (
	"context"

	"github.com/regrow-archive/regrow/internal/admin"
)

type statusCmd struct {
	Detail bool `help:"Include every node, and the repair queue."`
	clusterFlags
}

func (c *statusCmd) Run(ctx context.Context) error {
	cluster, err := admin.Open(c.path())
	if err != nil {
		return err
	}
	s, err := cluster.Status(ctx, c.Detail)
	if err != nil {
		return err
	}
	return outputFlags{JSON: true}.print(s, nil)
}

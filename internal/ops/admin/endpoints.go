package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
)

// checkEndpoints refuses a new endpoint that is not a member of its group's etcd. Processes keep their endpoints until they restart,
// so the cluster would run on two etcds. If the old etcd does not answer, the change may be the way to get one back.
func (c *Client) checkEndpoints(ctx context.Context, was *topology.Cluster, r *Reviewed) {
	for _, old := range was.GroupsInUse() {
		i := slices.IndexFunc(r.next.Groups, func(g *topology.Group) bool { return g.Name == old.Name })
		if i < 0 || len(old.Endpoints) == 0 {
			continue
		}
		added := slices.DeleteFunc(slices.Clone(r.next.Groups[i].Endpoints), func(url string) bool { return slices.Contains(old.Endpoints, url) })
		if len(added) == 0 {
			continue
		}
		known, err := c.etcdAt(ctx, was, old, old.Endpoints...)
		if err != nil {
			r.Notes = append(r.Notes, fmt.Sprintf("The etcd of group %s does not answer, so its new endpoints are not checked. "+
				"If they are of another etcd, restart every gateway, healer and ledger, and run `regrow restore`.", old.Name))
			continue
		}
		for _, url := range added {
			found, err := c.etcdAt(ctx, was, old, url)
			if err == nil && (found.ClusterId != known.ClusterId || found.Revision < known.Revision) {
				err = errors.New("it is of another etcd")
			}
			if err != nil {
				r.Refusals = append(r.Refusals, fmt.Sprintf("Group %s cannot use %s: %v. To move to new machines, "+
					"add them to the present etcd as members, start them, and apply this then.", old.Name, url, err))
				return
			}
		}
	}
}

// etcdAt says which etcd answers at some endpoints, and how far it has come.
func (c *Client) etcdAt(ctx context.Context, cluster *topology.Cluster, g *topology.Group, endpoints ...string) (*pb.ResponseHeader, error) {
	there := *g
	there.Endpoints = endpoints
	etcd, err := etcdclient.ConnectEtcd(cluster, &there, 0, c.identity, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	defer etcd.Close()
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	got, err := etcd.Get(ctx, "any")
	if err != nil {
		return nil, fmt.Errorf("it does not answer (%w)", err)
	}
	return got.Header, nil
}

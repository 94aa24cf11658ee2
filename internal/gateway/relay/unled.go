package relay

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A view that lists nobody says that every node is well. So while no healer tells a gateway what is wrong in its
// site, the gateway finds out for itself. Otherwise all sites would go on writing to that site's dead nodes.

const (
	viewLife    = 5 * time.Second // of a healer's word
	ownLookFrom = viewLife / 2    // so that the probes have ended when that runs out
	refusalLife = time.Minute     // for which a node that has refused a write is sent no other
)

// probeNodes asks each of the site's nodes how it is, unless a healer does.
func (r *Relay) probeNodes(ctx context.Context, started time.Time) {
	r.mu.Lock()
	unled := min(time.Since(r.toldAt), time.Since(started)) >= ownLookFrom
	r.mu.Unlock()
	if unled {
		for _, n := range r.Cluster().Sites[r.Site].Nodes {
			r.probeNode(ctx, n.ID)
		}
	}
}

// noteRefusal takes in that a node did not store a fragment. One with a full or a failed disk still answers probes.
func (r *Relay) noteRefusal(node topology.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Cluster().Node(node) != nil {
		r.refusals[node] = time.Now()
	}
}

// ownView is what this gateway has seen of the site's nodes since a healer's last word. It needs the mutex.
func (r *Relay) ownView(site *topology.Site) (v placement.View) {
	now := time.Now()
	for _, id := range r.near.LateNodes() {
		v.Set(id, health.Node{Slow: true})
	}
	for _, n := range site.Nodes {
		wasDown := r.told.View.Nodes[n.ID].Absent && !r.Answers(n.Name)
		switch refused := r.refusals[n.ID]; {
		case wasDown || r.table.Gone(now, n.Name, r.toldAt, 0):
			v.Set(n.ID, health.Node{Absent: true})
		case refused.After(r.toldAt) && now.Sub(refused) < refusalLife:
			v.Set(n.ID, health.Node{Refused: true}) // it is read from, and written to only as a last resort
		}
	}
	return v
}

// AwaitView is for a gateway that has just started, and so takes every node to be up. It returns once a healer has said
// which are, or the gateway has had the time to find out for itself.
func (r *Relay) AwaitView(ctx context.Context) error {
	for began := time.Now(); time.Since(began) < 2*viewLife; {
		r.mu.Lock()
		led := r.led()
		r.mu.Unlock()
		// One more round of probes brings the other sites' views.
		if err := pace.Sleep(ctx, probeEvery); led || err != nil {
			return err
		}
	}
	return nil
}

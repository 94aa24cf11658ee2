package clustermap

import (
	"fmt"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// mostCreated is more volumes than fit one transaction.
const mostCreated = 128

// HealerRules are what a site's healer may do in the map's group: found it, and change what concerns its own site.
// outdated is true of an edition that is not signed, or is earlier than the member's own. hasty is for the volumes' records.
func HealerRules(c *topology.Cluster, site topology.SiteID, outdated func(topology.Edition) bool, hasty func(key string) bool) []access.Rule {
	h, open := healerOf{c, site, outdated}, unfenced(nil)
	opening := append(unfenced(nil), unchanged(nextKey, 0))
	return append(FenceOf(nil).HealerRules(c, site), []access.Rule{
		{May: access.Read, On: access.Prefix(prefix)},
		{May: access.Read, On: access.Prefix(leaderKeys)},
		{May: access.Read, On: access.Prefix(recordKeys)},
		{May: access.PutLeased, On: access.Key(fmt.Sprint(leaderKeys, site))},
		{May: access.Put | access.Delete, On: access.Prefix(SiteRecords(nil, site).prefix)},
		{May: access.Put, On: access.Key(totalsKey(site)), Valid: readable},
		{May: access.Put, On: access.Prefix(standingPrefix), Valid: h.ownStanding},
		{May: access.Put, On: access.Prefix(volumePrefix), Follows: h.mayOpenOrChangeVolume, If: opening, Hasty: hasty},
		{May: access.Put, On: access.Prefix(volumePrefix), Follows: h.mayChangeVolume, If: open, Hasty: hasty},
		{May: access.Put, On: access.Key(nextKey), Follows: countsOn, If: opening},
		{May: access.Put, On: access.Key(stampKey), Valid: readable, If: append(unfenced(nil), unchanged(stampKey, 0))},
		{May: access.Put, On: access.Key(editionKey), Follows: h.bringsNews},
		{May: access.Put, On: access.Key(tickKey)},
	}...)
}

// readable says that a record would not keep the map from being loaded.
func readable(key string, value []byte) bool {
	return newSnapshot().apply(&mvccpb.KeyValue{Key: []byte(key), Value: value}, false) == nil
}

// countsOn keeps a volume's id from being used again.
func countsOn(_ string, old, next []byte) bool {
	var from, to volume.ID
	if old != nil && format.Decode(old, &from) != nil {
		return false
	}
	return format.Decode(next, &to) == nil && from <= to && to-from <= mostCreated
}

type healerOf struct {
	cluster  *topology.Cluster
	site     topology.SiteID
	outdated func(topology.Edition) bool
}

// bringsNews keeps a healer from writing the edition at will, which would void every opening of volumes.
func (h healerOf) bringsNews(_ string, old, next []byte) bool {
	var was, is topology.Edition
	_ = format.Decode(old, &was) // junk is to be replaced
	return format.Decode(next, &is) == nil && !is.Same(was) && !h.outdated(is)
}

func (h healerOf) ownStanding(key string, value []byte) bool {
	id, _ := strconv.ParseUint(strings.TrimPrefix(key, standingPrefix), 10, 32)
	node := topology.NodeID(id)
	return key == standingKey(node) && h.mayBeIn(h.site, node) && readable(key, value)
}

// mayBeIn is true of a node that the topology lacks. It has left, or the etcd member has yet to hear of it.
func (h healerOf) mayBeIn(site topology.SiteID, node topology.NodeID) bool {
	n := h.cluster.Node(node)
	return int(site) < len(h.cluster.Sites) && (n == nil || n.Site == site)
}

func (h healerOf) mayChangeVolume(key string, old, next []byte) bool {
	return old != nil && h.mayOpenOrChangeVolume(key, old, next) && !h.intrudes(decodeVolume(old), decodeVolume(next))
}

// intrudes says that the site begins a takeover that the volume is Reserved against.
func (h healerOf) intrudes(was, v *volume.Volume) bool {
	if !was.Reserved() || was.Touches(h.site) || !v.TakenBy(h.site) {
		return false
	}
	donor, _, _ := v.Takeover()
	return int(donor) >= len(h.cluster.Sites) || h.cluster.Sites[donor].State == topology.Active
}

func (h healerOf) mayOpenOrChangeVolume(key string, old, next []byte) bool {
	v := decodeVolume(next)
	if v == nil || key != volumeKey(v.ID) || !h.placed(v) {
		return false
	} else if old == nil {
		return v.Unused()
	}
	was := decodeVolume(old)
	return was != nil && v.Follows(was, h.site) && !v.Seizes(was, h.cluster)
}

// decodeVolume gives nil for a record that makes no sense.
func decodeVolume(value []byte) *volume.Volume {
	var v *volume.Volume
	if format.Decode(value, &v) != nil || v == nil || v.Check() != nil {
		return nil
	}
	return v
}

// placed says that each position has a node of its own in the right site, and will have after the healer's swap.
func (h healerOf) placed(v *volume.Volume) bool {
	destined, seen := v.Destined(h.site), v.SeenBy(h.site)
	for p := range v.Everywhere().All() {
		if !h.mayBeIn(v.SiteOf(p), v.Nodes[p]) || !h.mayBeIn(seen.SiteOf(p), destined[p]) {
			return false
		}
	}
	return !v.Doubled()
}

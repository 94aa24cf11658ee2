package simulate

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

const listLimit = 15 * time.Second

// list seals each node and takes its list, at whatever moment the request gets there. It does without the last
// quarter of the nodes, unless they are needed.
func (h *leader) list(k *call, q core.List) {
	w, v := h.w, q.Volume
	holders := slices.Clone(q.Holders)
	for _, id := range q.Sites {
		for p := range v.Positions(id).All() {
			if !w.sites[id].view.Nodes[v.Nodes[p]].Absent {
				holders = append(holders, core.Holder{Position: p, Node: v.Nodes[p]})
			}
		}
	}
	var pending, reached code.Set
	lists, boots, over := make([]set, len(v.Nodes)), make(map[code.Position]health.Boot), false
	finish := func() {
		if !over {
			over = true
			e := h.page(q, reached, lists)
			e.Boots = boots
			k.answer(e)
			lists = nil
		}
	}
	w.limit(listLimit, finish)
	for _, holder := range holders {
		n, p := w.nodes[holder.Node], holder.Position
		pending = pending.With(p)
		var list set
		var boot health.Boot
		n.call(h.site, func(reply func(bool)) {
			n.seals[v.ID] = max(n.seals[v.ID], q.Epoch)
			if s := n.slots[v.Slot(p)]; s != nil {
				list = s.copy().has
			}
			if n.damage[v.ID] == 0 && (q.Thorough || n.site() == h.site) {
				boot = n.boot
			}
			reply(true)
		}, func(ok bool) {
			pending = pending.Without(p)
			if ok && !over {
				reached, lists[p], boots[p] = reached.With(p), list, boot
			}
			if pending.Empty() {
				finish()
			} else if !q.Thorough && 4*pending.Len() <= len(holders) && pending.Intersect(q.Needed).Empty() {
				w.after(4*w.far, finish)
			}
		})
	}
}

// page is the start of the union of the lists.
func (h *leader) page(q core.List, reached code.Set, lists []set) core.Listed {
	v, lengths := q.Volume, h.w.catalog[q.Volume.ID].lengths
	e, here := core.Listed{Call: q.Call, Reached: reached, Last: true}, reached.Intersect(v.Positions(h.site.ID))
	var asked code.Set
	for _, holder := range q.Holders {
		asked = asked.With(holder.Position)
	}
	for n, listed := number(q.After)+1, 0; n < len(lengths); n++ {
		if !slices.ContainsFunc(lists, func(s set) bool { return s.has(n) }) {
			continue
		}
		listed++
		if listed > h.w.page {
			e.Last = false
			return e
		}
		s := core.Stripe{Entry: stripe.Entry{ID: stripeID(v.ID, n), Length: lengths[n]}}
		for p := range here.All() {
			if lists[p].has(n) {
				s.Has = s.Has.With(p)
			}
		}
		e.Through = s.ID
		if q.Thorough || s.Has != asked {
			e.Stripes = append(e.Stripes, s)
		}
	}
	e.Through = stripeID(v.ID, 1<<31)
	return e
}

// listSurplus takes each of the two lists at whatever moment the request gets there.
func (h *leader) listSurplus(k *call, q core.ListSurplus) {
	var lists [2]set
	pending := len(lists)
	for i, n := range []*node{h.w.nodes[q.From], h.w.nodes[q.To]} {
		n.call(h.site, func(reply func(bool)) {
			lists[i] = n.stripes(q.Slot).clone()
			reply(true)
		}, func(ok bool) {
			pending--
			if !ok {
				k.answer(core.SurplusListed{Call: q.Call, Err: errRefused})
			} else if pending == 0 {
				k.answer(h.surplus(q, lists[0], lists[1]))
			}
		})
	}
}

func (h *leader) surplus(q core.ListSurplus, from, to set) core.SurplusListed {
	e, v, listed := core.SurplusListed{Call: q.Call}, q.Slot.Volume, 0
	lengths := h.w.catalog[v].lengths
	n := number(q.After) + 1
	for ; n < len(lengths) && listed < h.w.page; n++ {
		if from.has(n) || to.has(n) {
			listed++
		}
		if from.has(n) && !to.has(n) {
			e.Stripes = append(e.Stripes, stripe.Entry{ID: stripeID(v, n), Length: lengths[n]})
		}
	}
	e.Through, e.Last = stripeID(v, n-1), n >= len(lengths)
	return e
}

package main

import (
	"fmt"
	"io"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/ops/forecast"
)

func printRisk(w io.Writer, r *forecast.Risk) {
	if r == nil {
		return
	}
	chances := func(c forecast.Chances) string {
		return fmt.Sprintf("%s in a year, and %s if a rack dies while another site is gone", oneIn(c.Yearly), oneIn(c.RackBesideSite))
	}
	facts := []string{"It is " + chances(r.Chances) + "."}
	if r.Spares > 0 {
		facts = append(facts, fmt.Sprintf("That counts on the %s spare parities that a volume has room for, with which the disks hold %.2f×. Without them it is %s.",
			units.Figure(r.Spares), r.HeldPerStored, chances(r.WithoutSpares)))
	}
	printList(w, "The chance of losing any object, with this file's code", append(facts, r.Assumptions...))
}

// oneIn writes a chance with two figures, which is more than its assumptions have.
func oneIn(chance float64) string {
	switch {
	case chance >= 0.01:
		return units.Percent(chance)
	case chance < 1e-12:
		return "under 1 in a trillion"
	}
	odds, scale := 1/chance, 1.0
	for odds >= 100 {
		odds, scale = odds/10, scale*10
	}
	return "1 in " + units.Count(float64(int(odds+0.5))*scale)
}

func printNeeds(w io.Writer, n *forecast.Needs) {
	if n == nil {
		return
	}
	gigabits := func(rate float64) string { return units.Figure(rate*8/1e9) + " Gbit/s" }
	printList(w, "What a rack's heal needs of the machines", []string{
		fmt.Sprintf("For each disk, %s of network each way, and %s cores beside what the kernel takes for that.", gigabits(n.NetworkPerDisk), units.Figure(n.CoresPerDisk)),
		fmt.Sprintf("For each rack, an uplink of %s each way. Give every machine its share, since a few slow ones hold up all.", gigabits(n.RackUplink)),
	})
}

# Machines are failure domains

**Problem.** A real machine holds 12 to 60 disks, and placement knew only racks. In a site of three racks, a stripe has four fragments in each, and nothing kept those off one machine.
Its loss would then send repair between sites, although the site had twelve machines. Nothing said so either.

A machine is the host in a node's `addr`, which maintenance already went by. So there is no new setting, and stored topologies get it too.

| option | |
|---|---|
| The machine with the fewest fragments, always | Not built. With machines of 30 and 10 disks, the small one's nodes would fill three times as fast. |
| A term in `placement.Score` | Not built. The count of growing slots comes first there, and would overrule it. |
| **A rack's share is shared out among its machines**, by the rule that shares a site's among its racks | Shares follow the sizes, but do not pass what the site rebuilds by itself if equal shares would not. |

Racks come first, so no rack's loss gets dearer. A rack with one machine has no rule at all, which covers the labs. Rebalancing mends stored volumes while the site is calm.

**Computed** by the real placement and schedule on 48 nodes (`go test ./internal/healer/schedule -run Machines`):

| the most fragments of a volume on one machine | without the rule | with it |
|---|---|---|
| three racks of two machines | 3 or more | 2, after rebalancing |
| three racks of four machines | | 1: when new, after a repair, and after rebalancing |
| one rack of six | | 2, likewise |
| pairs, on racks of two machines | | 1, likewise |

**Left open.** A machine that is listed in several racks counts as one in each, and only gets a warning. A machine with several addresses counts as several.
The status's `crowded-racks` does not look at machines, and `apply` does not repeat the warnings of `init` and `plan`.

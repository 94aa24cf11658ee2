# One struct for a node's state

## The problem

A node's state had six forms between its disk and the operator: fields of its answer to a poll, of the core's event, of the core's own record, five lists in a site's view, and the status's one word with five flags beside it.
The view could not gain a field, so facts were spelled as combinations of lists. A node that took no byte was "full and leaving", and a read-only one was also "in maintenance".

That gave wrong answers:

- A disk that was really full and really in maintenance was decoded as read-only, so a refusal of writes blamed the disks and not the lack of room.
- A node was on one list only. One that was slow and draining could get new slots, and one that was full and slow was not avoided by reads.
- `regrow explain` and the console judged by the word, so a drained node that was off counted as answering. `regrow maintenance` took any word but "up" to mean that the healer knew of the window.

## The choice

`health.Node` holds the facts. The node fills in `Disk`, the healer's core adds the rest, and the view and the status carry the same struct. `Word` makes the word, for display only. The JSON keeps its names, and gains the other facts.

| option | judgement |
|---|---|
| Two more lists in the view | The least change, and the fewest bytes. But every new fact would again need a list, a flag and a translation between them. |
| A set of bits everywhere | As small as the lists, but it needs its own JSON code to keep the public names. |
| **A struct, sent only for nodes that are not well** | Chosen. By CBOR's sizes an absent node takes 8 bytes of a probe's answer, where it took 5, and a well site takes 1 in place of 8. |

Placement still turns each node's facts into bits, in one function, since it takes the union over a volume's 48 nodes for every choice. A view leaves out the facts that no request goes by, so that it changes no more often than before.

## A disk with no inodes

It showed as "full" at 3%, since the kernel gives the same error as for want of space. The store now asks `statfs` after such an error. A node that is full under 90% of its capacity is the problem
`file-system-full`, which names inodes, space or a quota. The test is `TestANodeWithNoInodesLeftSaysSo`, and a lab's node on a tmpfs of 200 inodes gave the same.

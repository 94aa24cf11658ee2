# What repair may bury, and what it must survive

## Slow writes

Repair buried every uncommitted stripe that some holder lacked, so that it could skip it. A node that came back on an old or empty disk lacks
stripes that were written whole, and so slow PUTs failed with 503. A test even demanded that: "the repair cannot tell a rolled-back disk from a write
that the seal cut short".

It can. Sparing blobs whose gateway has said that it is still going was the first idea, but a gateway says that only after an hour, and doing so at once
costs a transaction for each large PUT. Rebuilding everything uncommitted would send torn writes over the links. The healer already knows which nodes it
doubts. If a node that it does *not* doubt was sealed and lacks the stripe, that attempt can never be acknowledged, and is buried. Otherwise the stripe is
rebuilt like a live one. No clock is involved, and the model needed no change: it had always allowed both.

## Malformed entries

A fragment whose id named a catalog group that does not exist made `Settle` fail, and with it every repair of that volume in every site that listed it.
We wrote forgeries of other kinds before fixing anything. Three stopped a repair for good: the bad group, a list that never ends, and a helper that sends
rubbish for a manifest. Impossible lengths were survived, and so was a wrong length for a real stripe, but that was luck: the first list read decided it.

| entry | now |
|---|---|
| No such group | Dead, since no commit can name it. The group's stamp is read first, or a process with an outdated cluster file would condemn a whole group. |
| An impossible length | Buried unless it is committed. |
| Nodes differ on a length | The majority's counts, other sites vote too, and the odd node is taken to lack the stripe. |
| A list out of order, or not past its start | Sorted and cut, so that every page moves on. |
| A manifest that does not parse | A wrong piece, so the helper is left out. |
| A catalog record that does not parse | Its stripes count as alive, and the log, the audit and pruning step over it. |
| In a restore | The shape that most slots give wins. Foreign stripes, and unknown volumes that only one site has, are counted and left out. |

The test of the restore found one more. Two nodes with a forged slot in a volume that the map had never given out made their site object to the map's
history. Repair waited for that history to be confirmed before it skipped any dead stripe, so it stopped in all four sites. Slots are no longer
evidence against the map, and repair now skips torn writes without confirmation, since a sound node already shows that they were never acknowledged.

# An old object that has lost its reference too may be set aside

**Fixed** only in the manual: this is a [stated limit](../docs/recovery.md#limits), since no rows of a bounded size can do better, and setting aside is the safe answer. If an object loses both its record and its reference, and is older than the keys' own marks, only the shared cells can vouch for it. Another key's delete then has it come back in `regrow-set-aside`. No bytes are lost.

- **Found by** working out the limits of [the keys' own marks](bug-neighbours-delete-sets-object-aside.md).
- **Cause:** the catalog then has no trace of the object. It looks like a failed write whose key a client has since written and deleted.
- **Test:** `TestAnOldObjectWithoutItsReferenceIsSetAsideAfterANeighboursDelete` in internal/catalog holds the limit. Before, a marked test asked for the key.
- **What a fix needs:** marks that are kept for ever, or a complete list of every node's stripes before each mark goes.
- **Why today's rows cannot do it:** `TestAnOldDeleteOfALostObjectLooksLikeItsNeighbours` loses an object twice. In one history a client then deletes its key, and in the other a key of the same cell. Once the marks have gone, the lasting rows are equal, byte for byte. The first must be set aside, so the second is too.
  Neither delete reaches a node. More cells would only make it rarer: rows of a bounded size cannot tell apart all sets of deleted keys.

| attempt, which gives the object its key | why it was dropped |
|---|---|
| Trust that a key has no mark, also without the reference | It undoes a delete: `TestADeleteAfterTheLossOutlivesEveryPass` fails. |
| Never remove a mark | The catalog grows with every deleted key: `TestALostObjectGetsItsKeyAfterOtherKeysMarksHaveGone` fails. |

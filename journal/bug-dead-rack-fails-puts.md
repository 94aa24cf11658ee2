# The death of a large rack failed PUTs

**Fixed.**

- **How it showed:** in a lab with six racks of 40 in one site, killing a rack failed 1 to 4 PUTs at other sites in 3 runs of 8, with "12 volumes were tried".
- **Cause:** every open volume has nodes in every rack, and an attempt learns only of its own. With many volumes there was always one more with no known fault, and a dead node refuses at once.
  So a write spent all its attempts, one round trip each, before the healer had said which nodes were down. Each also sent the stripe over the links. With small racks, a few attempts find all the dead nodes, and the write then waits.
- **Fix:** while two volumes that have refused a stripe still count as writable, the gateway takes its list for outdated, and waits for news before the next attempt. It is the same wait, of at most 1.5 s, as when no volume is left to try.

| option (on paper) | |
|---|---|
| More attempts | It pays for more stripes on the links, and a shorter round trip uses them up again. |
| A pause that doubles | About seven attempts fit in the news's three seconds, and the last pause outlasts it. |
| Blame a failed node's whole rack | One dead disk would then hold up every write. A dead switch need not follow the racks. |
| **Wait for news after two refusals** | Taken. One dead node still costs no wait. |

- **Result:** in virtual time, with a rack of 16 and four seeds, three PUTs that began at its death were acknowledged within 0.7 to 1.1 s. Each made 3 to 5 attempts in vain on average, counting those for its verdict.
- **Test:** `TestNoWriteFailsWhenALargeRackDies`.

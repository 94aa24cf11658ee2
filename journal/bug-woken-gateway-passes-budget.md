# A gateway that woke from a pause passed its links' budget

**Fixed.** It went on handing out a link's whole budget, and so did its stand-in until that had probed it again.

- **How it showed:** On real processes, with a site's gateways paused and resumed in turn, a link carried 1.09 times its budget over 5 s.
- **Found by:** reading the code, and then that run.
- **Cause:** Only a gateway that had just started waited for the others' probes.
- **Fix:** One whose clock has jumped by over 2 s between two turns of its loop waits as long (gateway/relay/waking.go). The same run then gave 0.99.
- **Test:** `TestAGatewayThatHasStoodStillLeavesItsLinksAloneUntilItIsProbed` in internal/gateway/relay. A pause in virtual time cannot show it.
- **Cost:** Its links carry no repair for a second after it wakes.

# The console stated what it did not know

**Fixed.** No data was at risk, but an operator was misled just when it mattered.

| how it showed | cause | now |
|---|---|---|
| "Healthy" after `lab down` | The last status was judged although the poll had failed. `status --watch` kept its old screen too. | The verdict belongs to the sample, and is "No answer". A page whose console is gone hides its verdict. |
| "Stored 0 B" and "Nothing is stored yet" with two sites cut | The status had a zero wherever no healer reported. | `uncounted` says so. It is also set if healers report, but have heard no node of some volume. |
| "42 of 42" nodes, of 56 | The total was a sum over the sites that report. | Each site's count comes from the topology. The verdict says what clients can still do. |
| A cut link was "Healthy" or "A site is out", by which gateway was asked, and looked idle | A gateway knew only whom it reached itself. | Links have a state, and a cut one is a problem. |
| A bill of $0.95 for traffic that cost $0.002 | All bytes were charged at the mean price of all links. | Costs are counted with the bytes. |
| "Any 10 nodes may fail" and "repaired at full speed" beside unreadable data | Both were fixed phrases. | The first needs a healthy cluster, and the second a job that runs. |
| A dead node's name only in hover text | | Every node that is not simply up is named on the page. |

Screenshots of the mended page showed three more: a site with no live node had "0 B of 0 B" and disks that were "100% idle", and repair was called paused when something else held it up.
The time left also ignored a site that had no estimate.

## Finding a cut link

| option | judgement |
|---|---|
| Let healers pass on their gateways' last probes | No new call. But it knows nothing once healers cannot lead, and would report a link as cut for seconds after it is mended. Not built. |
| Have the command look for a gateway that reaches every site | With a-b and c-d both cut there is none. Not built. |
| **Ask every gateway whom it reaches, and fetch a missing report through one that does** | Chosen. It costs one small call to each gateway for each status, beside the others. A site that failed its last probes is probed afresh. |

Every gateway now finds all fragments present while a link is cut. That is true of the cluster, but the clients at its ends do without a site. So `regrow maintenance`, which goes by the status, refuses meanwhile.
The first version stopped there. A reviewer showed that with a link cut and two nodes dead it overstated the margin, and that it gave one site's refusal of writes as the whole cluster's.
Margins are now those of the site that is worst off, and each gateway says whether it can write.
**A wrong guess:** that only the healer's report needs passing on. A gateway then knew neither the far site's other links nor that it refused writes, so its gateways' answers are passed on too.

## The bill

Keeping bytes for each link, and multiplying when the bill is shown, would reprice the past whenever a price changed. So the sending gateway adds each piece's cost to the totals, in whole nanodollars, which add up and compare exactly.
The worker prices the yardsticks by their cheapest plans. Totals from before 0.2.0 have no cost, and the bill says how much it leaves out.

- **Tests:** `TestTheConsoleStatesOnlyWhatItKnows` and `TestTheConsoleNamesDeadNodesAndPromisesNothingBesideThem`, in Chromium, whose screenshots `go test -artifacts` keeps. In virtual time,
  `TestACutLinkGivesTheSameStatusAtEveryGateway`, `TestWhatIsStoredIsUnknownWithoutTheNodes` and `TestTheBillChargesEachByteAtItsLinksPrice`.

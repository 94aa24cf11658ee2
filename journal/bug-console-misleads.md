# The console misled in several ways

**Fixed.** No figure in the JSON was wrong.

- **Found by** a look at the console in a browser, beside faults on a lab.

| what it showed | cause | fix |
|---|---|---|
| A margin of 2 in green, after one link was cut | The colour also asked for a status that is not healthy, and a cut link leaves it healthy. | The margin alone decides. |
| Repair "not started", with nothing to repair | Any unhealthy status said so. | Only missing or uncounted fragments do. |
| No word that requests fail, with three ledgers down | No fact was drawn from the groups. | The verdict says so, in `regrow status` too. |
| "Stored" rose by refused uploads | The figure is of the nodes, and so includes what is yet to be freed. | The page and the runbook say so. The figure stays. |
| Advice to start the members of a site that was only cut off | A group knows nothing of sites. | If all that are down are in sites out of reach, the advice is about links and power. |
| Raw backticks | Advice was shown as it is printed. | Commands are set as code, still escaped. Objects' names are left as they are. |
| Names, a cut link and "no quorum" off the edge at 390 px | Tables of a fixed width | They are stacked on a narrow screen, and a group's state comes first. |

- **Tests:** the last three in ops/console/console_test.go, and `TestASiteThatIsCutOffIsNotToldToStartItsMembers` in test/sim/status. The narrow screen was checked once, on a screenshot.
- **Not changed:** "Healthy" stays for some seconds after a cut, since the next status must first wait for the silent site. The page gives the time of what it shows. Greying it whenever an answer is late would make a large, sound cluster flicker.
- **Cost:** none.

# How ledgers agree on one log

The [ledgers](ledger.md) let etcd order their entries. But etcd can be erased or started on an old copy, and an entry that was applied cannot be undone. So they need a protocol of their own.
`internal/ledger/consensus` states its rules.

## Three designs

**1. Confirmed markers.** Two sites make an entry stable. After each new watch a ledger puts a marker, and vouches for nothing until all sites but one have it. A recovery takes the longest log with the latest confirmed marker.
A random walk found no fault in 300,000 histories. It was never built: every restart would have needed all sites but one, and it had no answer to an old ledger disk.

**2. Raft with unequal quorums.** Take one history of etcd for Raft's leader, and let ledgers fetch from each other. A marker then only shows that a watch is live, and needs no quorum. Recovery, catching up and changing the voters are Raft's own.
Two vouch, and all but one promise. This passed spin and 3,000 random histories of the real code.

**It was wrong, and so was the first.** Both assumed that etcd cannot go back without breaking every watch. But a member that lags need not restart when the other three are started on old copies. Its log is a true prefix, so it goes on,
and its watch shows the new history without a break. With four voters, two then make one entry stable and two another. A review found it, and showed it in 15 lines. Neither model could, since the assumption was built into both.

| mend | verdict |
|---|---|
| End a watch when etcd's Raft term changes | Every election would need a new epoch. And by reading, a group that has gone back can reach the same term again. |
| **Majorities** | Chosen. Safety then asks nothing of etcd. |

**3. Majorities, and rules for forks.** Majorities alone were not enough, because Raft takes the longest log of a term, and here the shorter branch can be the stable one. At first a ledger that saw a fork stopped. Now the losing branch heals by itself.
The random histories found two ways in which that hung: a campaign counted promises from the wrong branch as its first round, and a ledger on the longer branch never fetched from the shorter.

## What majorities cost

The latencies are computed. A report from the site of etcd's leader arrives with etcd's own answer, and any other half a round trip later.

| voters | a commit takes | they outlast |
|---|---|---|
| 3, and a standby in a fourth site | 2 round trips in the voters' sites, if the leader is in one. Else 2.5 | one, and another once the standby has taken over |
| 4 | 2.5 | one. They can also all be trusted after a restart, if at most one disk is old |
| 5, as etcd has today | 2 to 2.5 | any two, or a site |

## Old disks

A ledger cannot know that its disk is old, so each start is treated as if it were. Each of these cases has a test that spells it out.

- A vouch that was on its way can be counted after its sender has forgotten the entry. Hence sessions.
- A ledger can promise, forget, and recover with the help of one that promises only afterwards. Hence promises are asked for twice. That takes five voters to show.
- Spin found that a ledger which recovers by a stable entry must also learn the epoch in which it became stable. The code passed on only the epoch of the supplier's last entry.

The price is that ledgers which all restart while one voter is away wait for it, or for `Trust`. A timer that gives up on the absent one would lose an entry that only it and an old disk had.

## How it is checked

| | |
|---|---|
| spin | 12 worlds, of which 6 run by default. Each of 20 safeguards has a counterexample. |
| random histories of the real code | 30,000 passed, with 1.2 million stable entries, 112,000 epochs and 30,000 changes of members amid the faults. CI runs 400. After the faults every ledger must serve, unless a fork has met an old disk, a change or another fork. |
| weakened rules | 28, each put in by `go test -overlay`, so the product has no switches. Each breaks a promise. |

Random histories alone missed 9 of the first 26 weakened rules. They were made stricter: a stable entry must be on a majority of disks at every step, and not only never be contradicted. Sixteen of the rules are caught by a scripted history.

## An option for later

The protocol is now Raft but for who orders the entries. If the ledger that opens an epoch ordered them itself, etcd, markers and forks would all go. A new epoch takes about a second, which is no longer than etcd's election.

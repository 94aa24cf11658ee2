# The catalog with 10 million objects in a group

The catalog must hold 300 million objects. With 4 million in a group, restarting a follower [stopped the group](comparing-members.md), and records were so
[large](small-records.md) that 32 groups filled at 136 million.

## Why it is still a fixed number of etcd groups

| option | why not, or why |
|---|---|
| PostgreSQL | In a small benchmark it was far lighter. But the catalog relies on ordered revisions, and once it had to give those it made 31 commits a second. Its failover served stale rows, and lost some. That benchmark was not kept. |
| resharding | Not built, since 32 groups hold the target and idle ones cost little. |
| **32 groups, and smaller records** | A cluster grows by moving members to more machines. The price is about 1 TB of memory over 160 members, and a ceiling near 400 million objects. `regrow plan` says both. |

## Narrowing a listing

etcd counts all of a range, whatever the limit. The usual cure is to guess a narrow range and widen it. That fails when all
keys share a long prefix, since the first guess that is not empty holds them all. etcd 3.7's `RangeStream` does not count
until its end, but the client's namespace wrapper refuses it, and a user's own etcd may be older.

So a hash picks one key in 128, and one in 16,384, to be written also in two small indexes, in the same transaction. Each
level says where to end a read of the one below. It costs 0.8% more keys, and no answer depends on it.

| keys that etcd walks, of 50,000 | whole range | narrowed (the test's limit) |
|---|---|---|
| the first page of 1,000 | 50,001 | under 5,000 |
| five folders | 150,001 | under 5,000 |

## How it was measured

Each figure below was **measured** once, on virtual machines in four sites with round trips of 30 ms between them. The members' machines had 8 cores, and each site had one of 4 cores
for the load. They shared their hosts, and the network ran through tunnels on their own cores: the same restart took 35 s on one and 84 s on another.
Only the catalog's members ran, so these are the catalog's calls and not S3 requests. A commit is both calls of a small PUT. A call is timed from when it was due, and the answers of reads are checked.
A range is over the sites.

    regrow bench catalog --cluster FILE --images 10000000 --fill        # once; it took 3.5 minutes
    regrow bench catalog --cluster FILE --images 10000000 --site SITE   # in each site at once, with the flags given below

## Routine work

One group held 10 million images. Each member had a machine of its own, with all but 16 GB of its memory taken away. The load was a tenth of the whole catalog's peak, which is three
times one group's share: `--commits 50 --lookups 225 --audited 700 --checked 300`. The goal is that no call fails, and p99 stays under 150 ms.

| during | `--duration` | failed | p99 of commits, ms | of lookups | of either, in the worst 15 s | it took |
|---|---|---|---|---|---|---|
| the scrub alone, which always runs | 60s | 0 | 49 to 99 | 44 to 95 | | |
| a compaction | 210s | 0 | 62 to 115 | 54 to 107 | **939** | 138 s |
| restarts of the four followers, in turn | 330s | 0 | 64 to 145 | 58 to 116 | **356** | 66, 84, 65 and 35 s |
| a restart of the leader | 105s | 0 | 66 to 108 | 64 to 91 | **184** | 78 s |
| a replacement, on an empty folder | 240s | 0 | 70 to **151** | 64 to 122 | **231** | 131 s |

No call failed, of about a million, and every restart took under 90 s. **The 150 ms hold over whole runs, but for one figure, and not in every 15 s.**

- A site whose only member is away pays one more round trip, so its commits take 120 ms at the median. Their p99 is then 100 to 160 ms in most spans of 15 s, and the runs include some time in which the member was back.
- The 939 ms were one stall of a second in one site, at about the end of the compaction. Its cause was not found.
- The compaction went through every key but removed none, since this load only adds. One that removes many was not measured, nor was a defragmentation.

### Memory

The database had 5.8 GB when it was filled, and 6.0 GB after nearly a million more commits. A member had all of that in the page cache, and besides:

| | its own memory |
|---|---|
| at most, through all the work above | 6.2 to 6.6 GB |
| with the whole catalog's peak on this one group, in the last 40 s of that run, on machines of 32 GB | 9.1 to 11.8 GB |
| just after the fill, on machines of 32 GB | **13.8 to 14.8 GB** |

A member keeps its last 100,000 log entries in memory, so that one which restarts can catch up without fetching the database. etcd bounds their number and not their size, and the whole fill is fewer than that.
The memory came back once ordinary commits had pushed them out. A restore into an empty group also writes large transactions, so expect the same of it.

## The peak, and a site cut off

The benchmark's default load in four sites is 2,000 commits and 9,000 lookups a second, beside an audit of 28,000 stripes and a check of 12,000 objects a second, and two pages of each kind.
For the cut, three sites carried all of it (`--commits 667 --lookups 3000 --audited 9333 --checked 4000`), and the site with two members of each group was cut off in mid-run, for 55 to 80 s.
The catalog held 10 million images in all, so the 32 groups were far from full. The goals are 0.3 s for a page of 1,000 keys, and 0.5 s for one of 1,000 folders.

| groups | machines | | run | failed | p99 of commits, ms | of lookups | keys, median | folders, median |
|---|---|---|---|---|---|---|---|---|
| 1 | 5 | | 120 s | 0 | 143 to 230 | 139 to 225 | 79 to 114 | 247 to 291 |
| 1 | 5 | cut | 240 s | 0 | 245 to 329 | 224 to 319 | 74 to 114 | 226 to 302 |
| 32 | 15 | | 70 s | 0 | 111 to 133 | 108 to 121 | 156 to 189 | **484 to 626** |
| 32 | 15 | cut | 65 s | 0 | 140 to 169 | 131 to 162 | 166 to 188 | **561 to 640** |
| 32 | 5 | | 120 s | 0 | 407 to 609 | 384 to 571 | **508 to 733** | **1,782 to 2,735** |
| 32 | 5 | cut | 100 s | 0 | 564 to 821 | 538 to 715 | **618 to 752** | **1,996 to 3,080** |

The rates are met in each case, even by one full group alone. When the site went, commits and lookups waited up to 2.8 s for an election, and none failed. Calls made inside that site failed while it was cut off.

**A page of folders misses its goal with 32 groups at the peak.** Keys are spread by a hash, so every group has to find every folder. The limit is processor time: the 15 machines were
36 to 85% busy, and the 5 were over 90%. With nothing else to do, the 15 gave one page in 344 ms. The slowest pages without a cut took 0.43 s for keys and 1.3 s for folders there.
A site whose own member is away also misses it, at 0.75 to 1 s, since each of its reads then crosses a link.

**What the cut found.** In 80 s at that rate the two members missed more than the log keeps, so each had to fetch the database, which took 130 s. In an earlier run such a member named a leader all that time,
and so kept clients that it could not serve. Now it closes its port until it has caught up, and in the run above its site used another member. The two heard from the leader only 44 s after the cut had ended; why was not looked into.

## Re-forming a full group

With three of the five members killed, `regrow reform GROUP` had the group of 10 million answering again, fenced, after **201 s**. The survivor needed 9.9 GB of memory and 12 GB of disk.
The restore that follows was not run, since there were no nodes. It has to read the group's records, which is [projected](../docs/recovery.md) at over two minutes more.

## Projection to 300 million

`regrow plan` counts 620 bytes of database and 660 of memory for each object. The runs above gave 576 after the fill, and 657 at most. So 32 groups take 6.2 GB in each member, and refuse new objects at about 400 million.
Commits and lookups touch one group, so the first table holds for them. A listing touches all 32, and no run had 32 full groups.

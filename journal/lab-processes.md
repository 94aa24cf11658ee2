# Running 1,200 processes with no supervisor

**Problem.** Tests kill a lab's processes behind its back, kill `lab up` itself, run commands at once, and run
several labs side by side. `down` must still leave nothing, and never signal a stranger.

**Who is running.** Saved pids go stale, are reused, and are never saved if `up` dies in between. A supervisor would
be one more process to kill. So each command reads `/proc`, and knows the lab's processes by their arguments.
It signals through a pidfd, opened before the check. With 1,227 processes, killing a rack of 38 takes 0.27 s in all.
A process with SIGKILL pending still shows its arguments and holds its port, so it counts as stopped, and `start`
waits for it to go. Otherwise `up` right after killing everything could skip it.

A stopped process keeps its last pid in `lab.json`. With 0 there, a script that kills every listed pid would
kill its own process group.

**Addresses.** Ports must survive a restart, so a lab that is down still owns them, and probing cannot show that.
A shared registry of port ranges needs a place that every user can write. Instead each lab takes a random address in
127.0.0.0/8, one of 16 million, with ports below the ephemeral range. This ties labs to Linux, as `/proc` already does.

**The cluster file** is the lab's only record of its shape, so that labs exercise what operators use. Every process
parses it. With ranges, 1,389 processes take 6.7 ms (`go test -bench Parse ./internal/cluster/topology`).

**Figures**, each a single run on 32 cores shared with other work (load 75 to 110):

| | processes | `up` | `down` | memory, idle |
|---|---|---|---|---|
| `regrow lab up` | 91 | 2.2 s new, 2.2 s again | 2.2 s | not measured |
| `--nodes-per-site 300` | 1,227 | 13.3 s | 3.0 s | about 11 GB (the drop in available memory) |

`down` gives SIGTERM 2 s and then sends SIGKILL, which every role must survive anyway.

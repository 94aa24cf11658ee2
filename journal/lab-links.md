# The lab's links

**Problem.** The number that matters most is bytes between sites, so the meter must be outside the processes
that it judges, and they must have no way round it. It must need no root, so `tc` and network namespaces are out.
And it must not be what a benchmark measures: reads should reach 2 GB/s through it.

## One CONNECT proxy for each site

etcd dials its peers by itself, and the only hook that it offers is `HTTPS_PROXY`. So the proxy speaks HTTP CONNECT,
for everyone. Members have host names under `.invalid`: if one ignored the proxy it would fail, not go uncounted.
The first real group came up through it unchanged, and idled at 31 kB/s (312 kB in 10 s). Benchmarks have to subtract that.

## Delay without losing throughput

Sleeping for each read would cap a connection at one buffer for each delay. Instead a reader stamps what it reads with
a due time, and a writer sends whatever is due in one call. Reads fill 256 KiB slabs from front to back, so a
16 kB TLS record does not pin a whole buffer. The window is twice what the link holds, up to 16 MiB. A larger one would
count bytes that a cancelled read never wanted.

`lab slow` is the same line, put behind a process's listener the first time that a connection meets a delay.
The TLS greeting is let through, or a new connection's first request would wait twice.

## A cap that is fair

With one queue, a small request waits a turn for each bulk connection: 64 turns of 1 ms at 1 Gbit/s, by arithmetic.
Read p99 during repair would then measure our proxy. So messages under 8 KiB may overtake, on at most half of the link,
and push the queue back by their size. We did not try the single queue. Nor did we use a token bucket: its burst
would let a 1 MB read cross in no time.

`go test -bench Link -benchtime 3s ./internal/testbed/link`, on 32 cores shared with other work (load about 30):

| cap | round trip | bulk connections | carried, MB/s | p99 of a 200 B round trip beside them, ms |
|---|---|---|---|---|
| none | 0 | 1 | 1,447 | 1.8 |
| none | 0 | 16 | 6,448 | 11.3 |
| none | 30 ms | 1 | 1,057 | 35.8 |
| none | 30 ms | 16 | 12,579 | 42.5 |
| 125 MB/s | 30 ms | 1 | 125.2 | 32.5 |
| 125 MB/s | 30 ms | 64 | 125.2 | 34.1 |
| 12.5 MB/s | 30 ms | 64 | 12.53 | 35.3 |

The uncapped rows vary with the machine's load, except for one connection at 30 ms: that is the window, 16 MiB in 15 ms.

In a real lab serving 60 MB reads, the link process used 0.96 to 1.22 CPU-seconds for each GB carried (four runs of
about 2 GB, on a machine loaded several times over). We guessed that idle threads were wasting some of it, but
GOMAXPROCS=4 against 32 gave 1.11 and 0.96 against 1.15 and 1.22: too close to call, so we left it.

To look for a way round the meter, we matched both ends of every open socket in a lab after writes and reads:
1,191 connections stayed inside a site, 982 had an end at the link, and none went directly between sites.

## No control port

The plan was a unix socket for cuts and counters, and something else to tell 1,200 processes about delays.
A socket's path is limited to 108 bytes, cuts would have to be saved for a restarted link, and counters would lose
their last moments to SIGKILL. One file that every process maps into memory does all of it: a fault is in force when
the command returns, the counters are exact after any kill, and the file's mode is the access control.

## What we took out

We first slowed etcd members inside the proxy, thinking that etcd would open its own ports. The members turned out
to own their listeners, so clients in other sites would have been delayed twice. Now only the listener delays.
The price is that Raft messages on open streams are not slowed.

## How they differ from a real network

- It counts the bytes of TCP streams, TLS included. Packet headers and acknowledgements are left out.
- It loses no packets and has no slow start. Small messages overtake bulk transfers, as under fair queueing.
- With a one-way cut, open connections still carry the other direction. Real TCP would soon stall, for want of acknowledgements.
- A slow etcd member delays its clients, but not the Raft messages on streams that are already open.
- Inside a site there is neither delay nor a cap, and all nodes share the machine's disk and processors.

# Who sends the bytes between sites

**Problem.** The links are billed by the byte, and the status had only two counters for each: clients and repair. They left out the metadata, fell to zero at each restart, and named nobody.

## Where to count

| option | |
|---|---|
| Payloads, in the gateway that sends them, as the status does | Each question must carry its bucket and key over the link. It misses the metadata, which is most of what small objects send. |
| The access log, times 0.75 for a read and 1 for a write | Knows nothing of the cache, retries or outages. |
| **The socket, at the end that dials** | That end knows whom the call is for, and nothing is added to a call. It cannot see bytes that arrive after it has hung up. |

A line carries one call at a time, so all its bytes are that call's. Calls on a shared HTTP/2 connection are billed their messages, and the framing stays metadata.
etcd dials its peers by itself, so those connections are counted by the member that accepts them.

## Where to keep it

| option | |
|---|---|
| The cluster map | Every save crosses the links, and a restore would set the bill back. |
| A file in each process | etcd's members would need a new port to be asked at. A lost disk loses its share for good. |
| Increments, sent to one gateway | One that is sent twice counts twice. |
| **Each process's whole tally, sent to all its site's gateways** | The larger tally is the later, so no order or numbering is needed. |

## Result

One lab of 48 nodes, against `regrow lab links`:

| after | bill | meter | short by |
|---|---:|---:|---:|
| 5 s | 4,238,952 | 4,387,182 | 3.4% |
| 40 s more, idle | 8,087,021 | 8,240,101 | 1.9% |
| `bench serve --preset mix`, with 100 MB | 231,710,491 | 231,902,907 | 0.08% |
| `lab down` and `lab up` | 235,624,011 | 236,035,991 | 0.17% |

The bill trails by what healers, ledgers and members have not yet handed in: up to 2 s of their traffic. A full stop loses that much.

# Lines instead of HTTP/1.1

**Problem.** Data moved over net/http, as the design advised. In a profile of a heal, a fifth of the nodes' time went on its read and write
loops, on waking them and on growing their stacks. A call passes through five goroutines there, and on a virtual machine each wake-up can leave
the guest. A small read makes up to 30 calls.

`go test -run '^$' -bench Fetch -cpu 8 ./internal/rpc/wire`: processor microseconds for a call, both ends, three runs in turn.

| | 1 KiB | 64 KiB | 2 MiB |
|---|---|---|---|
| net/http, HTTP/1.1 (4030c32) | 117, 116, 125 | 189, 192, 206 | 2,637, 2,828, 2,833 |
| **lines** | 63, 65, 70 | 138, 144, 130 | 2,484, 2,581, 2,558 |
| lines, reading 192 KiB ahead under TLS (345d1be) | 70, 70, 70 | 139, 144, 151 | 2,496, 2,607, 2,836 |
| the same, with writes and reads of 64 KiB | 67, 64, 67 | 143, 141, 154 | 2,617, 2,737, 2,900 |

A line is a TLS connection with one call on it at a time, a frame of a few bytes, and one goroutine at each end. fasthttp's client works in that
way too, but cannot be cancelled, and its server does not notice a caller hanging up. Repair needs both. A line starts to listen for that only
once a call has run for 50 ms. Calls that share a connection stay on HTTP/2.

Under 1,000 small reads and 250 writes a second, gateways took 30 to 33 processor-seconds against 36 to 40, and nodes 42 to 45 against 49 to 53.

**Wrong guesses.** We built this for repair, and by itself it did nothing for that: 458 MB/s against 451, and 497 against 535. Repair's calls are
large, and cost what their bytes cost. We also expected fewer read calls to pay for one more copy. They did not, and the read-ahead was taken out.

**The price** is some 400 lines that net/http had written for us. Someone else read them, and found six faults: a sound line taken for a stale one, so that a
question crossed a link twice; a refusal put down to the wrong call; a last record lost at shutdown; and three smaller ones. None gave a wrong answer.

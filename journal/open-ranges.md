# Reading ahead for an open range

**Problem.** A client that seeks in a file asks for `bytes=N-`, and hangs up when it has enough. The gateway fetched all the rest of the stripe before it sent a byte, and up to two more stripes beside it.
Twenty such reads of 1 MiB from a 60 MB image sent over 500 MB between sites, and bounded ones 16.

In virtual time, with 30 ms between sites and links of 1 Gbit/s. The image lay on other nodes in each run, so the bytes are rough.

| steps, in MiB | bytes between sites for each that is taken | time for all of `bytes=0-` |
|---|---:|---:|
| all at once, as before | 22.7 | 193 ms |
| 2, then the rest | 16.3 | 252 ms |
| 2, 16, then the rest | 17.5 | 418 ms |
| 2, 8, 40, then the rest | 10.1 | 441 ms |
| **2, 2, 4, then the rest** | 4.0 | 223 to 364 ms, by the reader's site |

Two guesses were wrong.

- **That a write which has returned has been taken.** Linux accepted 5 to 7 MiB on loopback for a client that read 1 MiB, so the second step always began. With `TCP_NOTSENT_LOWAT` at 128 KiB that fell to under 3 MiB in seven tries of eight.
  It is set on a connection once that serves such a range. The simulated network has no such option, and holds 4 MiB.
- **That steps cost only time.** A whole stripe needs only what the reader's site lacks, which is two thirds of it. A range may need all of its bytes from other sites. With steps of 16 or 40 MiB, reading all of the image
  sent up to 1.47 times the bytes of a plain GET. So the rest comes at once after 8 MiB, which makes 1.21 times at one site of four, and 1.00 at the others.

**Result**, in labs of real processes, old and new in turn, on a machine that was busy with other work. Times are medians.

| | before | after |
|---|---|---|
| twenty open ranges, each closed after 1 MiB | 519, 519, 526 MB | 51, 43, 46 MB |
| the time for one of them | 418, 367, 394 ms | 97, 106, 82 ms |
| a plain GET of the image | 1,877, 877, 808 ms | 691, 811, 646 ms |
| all of `bytes=0-` | 914, 761, 745 ms | 966, 1,125, 838 ms |

**What is not stepped.** A plain GET, a range that ends before the object does, and one of up to 8 MiB are fetched as before, in one round trip. A plain GET takes 193 ms in virtual time, before and after.
Those clients have said what they want, and steps would cost each download three round trips. So a plain GET that is abandoned paid for up to three stripes, until the read-ahead [began to wait for the client](long-reads.md#reading-ahead).

**Tests:** `TestOnlyALongOpenRangeIsFetchedInSteps` and `TestAnOpenRangeIsFetchedOnlyAsItsClientTakesIt`.

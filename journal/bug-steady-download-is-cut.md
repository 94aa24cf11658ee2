# A slow but steady download was cut

**Fixed.** A download that was read steadily at up to 50 kB/s, 15 times the least pace, was cut after its first 4 MB.

- **How it showed:** 16 of 16 downloads at 8 to 50 kB/s ended early.
- **Found by:** a tester of the S3 clients.
- **Cause:** Progress is what the kernel accepts. Linux wakes a blocked writer only when a third of its send buffer is free, so the write slept through its 20 s while the client took up to 1 MB.
- **Fix:** A blocked write is tried again each second, and the kernel then accepts as much as the client has taken.
  The client's kernel moves in steps too, of a sixteenth of its buffer. So a client has credit for being ahead of the pace, up to a sixteenth of what it has taken, or 2 MiB. Slow clients give back their memory as before.
- **Test:** `TestADownloadIsCutOnlyIfItsClientReadsTooSlowly` in internal/gateway/s3, on a model of the socket.
- **Cost:** One system call a second for each blocked download. A client that stops looks like one between two steps, so it is cut after about 100 s, or up to 11 minutes, and not 20 s. It holds no more than a slow one may hold for ever.
- **Tried to break it:** With only the retries, a second tester's downloads were still cut at 4 and 5 kB/s, and at 8 to 32 kB/s after a fast start, which had grown their receive buffers to 3 to 11 MB. Hence the credit, with which all 20 were whole.
  The new test was eased with it: the pace that must be cut went from 3,000 to 2,000 bytes a second, and only a client that has stopped has a time limit. That a stopped client is cut is shown by `TestSlowClientsAreDropped`, on real sockets, and was not seen in a lab.
- **A later tester:** 150 stopped downloads did not slow other clients of a lab. Their cut was not awaited.

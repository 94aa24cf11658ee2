# A slow but steady download was cut

**Fixed.** A download that was read steadily at up to 50 kB/s, 15 times the least pace, was cut after its first 4 MB.

- **How it showed:** 16 of 16 downloads at 8 to 50 kB/s ended early.
- **Found by:** a tester of the S3 clients.
- **Cause:** Progress is what the kernel accepts. Linux wakes a blocked writer only when a third of its send buffer is free, so the write slept through its 20 s while the client took up to 1 MB.
- **Fix:** A blocked write is tried again each second, and the kernel then accepts as much as the client has taken. A client that stops is still cut after 20 s, and slow ones give back their memory as before.
- **Test:** `TestADownloadIsCutOnlyIfItsClientReadsTooSlowly` in internal/gateway/s3, on a model of the socket.
- **Cost:** One system call a second for each blocked download.
- **Tried to break it:** A second tester's downloads were still cut at 4 and 5 kB/s, and at 8 to 32 kB/s after 16 MB at full speed. Those clients' receive buffers had grown to 3 to 11 MB, and Linux reopens a closed window only when
  a sixteenth is free. That is the likely cause, and was not traced. Such a client looks just like one that has stopped, so only keeping stopped clients for minutes would serve it. [S3](../docs/s3.md#limits) says what is measured.

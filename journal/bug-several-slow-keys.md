# A few keys' slow uploads shut every other key out

**Fixed.** Four keys that all uploaded slowly, or two at the least `gateway_memory`, held all of a gateway's memory for uploads, and every other key got `SlowDown` for as long as that lasted.

- **How it showed:** Beside four keys with six uploads of 40 kB/s each, another key's upload was never served.
- **Cause:** [Each key leaves a quarter](bug-slow-uploads-starve-others.md) of what it finds to the next, which soon comes to nothing, and memory was never taken back.
- **Fix:** When a key that holds nothing has waited 5 s, the key that holds most loses a request, with `SlowDown`. It is the newest that is waiting for its client, and never that key's last. Small uploads and XML go by the same rule.
- **Test:** `TestSeveralKeysSlowUploadsShutNoOtherKeyOut` in test/gateway_memory_test.go, and `TestAKeyThatIsShutOutGetsMemoryFromTheOneThatHoldsMost` in internal/gateway/admission.
- **Cost:** A slow upload that has begun can now be broken off, one for each key that is let in. With more busy keys than there is memory for one upload each (57 by default), the rest still wait for their turn.

# One batch delete took a gateway's core for 25 s

**Fixed.** A policy's pattern was matched against a name of any length, in the product of both lengths.

- **How it showed:** With a pattern of 8,000 spaces and a key of 1.5 MB, one request took 25 to 28 s, most of it after its key had been revoked.
- **Found by:** a tester (a model), on real processes.
- **Cause:** A batch matched its keys before it measured them. The matcher went back to the last `*` after each mismatch. Spaces inside strings did not count against a policy's 2 KiB.
- **Fix:** Names and prefixes are measured first, and a policy after `json.Compact`. That alone would have left about a million steps for each of a batch's 1,000 keys of legal length, by count. So the matcher keeps the set of places that a pattern can have reached, as bits, and never goes back.
- **Tests:** `TestNamesAreMeasuredBeforeAPolicyIsMatched` in internal/gateway/s3. `BenchmarkTheDearestMatch` in internal/catalog took 0.11 ms for the longest key and policy.
- **Cost:** Under a policy, a listing whose prefix is longer than any key gets 400, where it was empty.

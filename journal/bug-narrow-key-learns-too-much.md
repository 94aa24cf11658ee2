# A narrow key or session learned of things outside its grant

**Fixed.** Several requests answered from what their caller could not read.

- **How it showed:** With `--read b/ana/`, a listing of versions gave 400 or 200 by whether its `key-marker` existed, for 20 of 20 names outside the prefix. The same key read the bucket's policy, lifecycle and notification rules, which name other prefixes.
- **Found by:** a tester (a model): the first two on real processes, and the rest by reading.
- **Cause:** `resume` looked the marker up wherever it lay. Any grant in a bucket allowed reading all its settings. A session's policy was not asked about a batch delete's ETags, the tags of a copy or of a new bucket, or the lock and the count of tags in an answer's headers.
- **Fix:** A marker outside the prefix is not looked up. Those three settings need the right to read every object. The policy is asked about each of the others, by S3's names for the actions.
- **Tests:** `TestAKeyForAPrefixLearnsNoOtherName` and `TestAPolicyIsAskedAboutTagsLocksAndETags` in internal/gateway/s3.
- **Cost:** A session that copies an object with tags now needs the actions for tags. Keys for a prefix get 403 for the three settings.

# Three faults of the cluster were blamed on the client

**Fixed.** A cut link, a lost verdict or a gateway's own stall could give a correct client a 4xx, which clients do not try again.

Found by: a tester of the S3 clients.

| how it showed | cause | fix |
|---|---|---|
| A site that was cut off gave 403 for a bucket that had since been made public, or had its quota lifted. | Its own catalog member was believed, however far behind. | The public key and CORS rules are read from a member that is known to be up to date, or else from a quorum. A quorum confirms the quota before a refusal. So the answer is 503. |
| A client that had closed for sending got 499 for a delete that took effect. | Any error became 499 once the client had closed. | An unknown outcome stays 503. |
| After a gateway was paused for 22 s, ten of ten uploads got 400 `RequestTimeout`. | The deadline passed while their bytes lay in its sockets. | Bytes that have arrived are read, whatever the deadline. Nor is a download charged for the gateway's stall. |

- **Tests:** `TestASiteThatIsCutOffDoesNotRefuseWhatHasBeenAllowedSince` in test/cors_test.go. `TestAChangeInDoubtIsNotRefusedForItsClientsClose`, `TestBytesThatHaveArrivedAreNeverLate` and `TestADownloadOutlastsAStallOfItsGateway` in internal/gateway/s3.
- **Cost:** A refusal for a quota takes a round trip between sites. While the first catalog group has no quorum, it gets 503, as does any request with an `Origin`.
- **Tried to break it:** A second tester paused a gateway for 23 s, twice, under seven uploads, a half-sent head and a download. All went on. That tester also found a [false refusal for a quota](bug-stale-quota-refuses.md) as a cut ended, which is fixed.

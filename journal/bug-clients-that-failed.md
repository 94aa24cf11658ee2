# Real clients that did not work as on S3

**Fixed.** A tester (a model) found each with the real client, on real processes. None lost data. The tests below make the client's calls, and do not run the client.

| how it showed | cause | fix | test |
|---|---|---|---|
| An event filter such as `year%3D2027/` never matched, in silence. | S3 wants filters URL-encoded, and they were compared as they came. | A filter matches as it is, or decoded. Plain ones worked before, so both must. | `TestEventRulesWorkAsClientsOfS3WriteThem` |
| `mc event add` got 400 after `mc event rm`. | A rule with no id was named by its position, which another rule's id could be. | It gets the first id that is unused. | the same |
| AWS's parser of events refused every message. | It demands `requestParameters` and `responseElements`. | They are there, with placeholders. | `TestARecordHasEveryMemberThatS3sSchemaDemands` |
| `mc cp --enc-s3` of a large file got 501 at its completion. | The header was allowed only where a version begins. | `AES256` asks for what is so anyway, wherever it stands. | `TestEachStepOfAnUploadMayAskForAES256` |
| A form stored `${filename}` itself in its metadata. | Only the key was filled in. | Every field is, before the policy is judged. A path is cut at either slash. | `TestEveryFieldOfAFormGetsTheFilesName` |
| `tofu destroy` stopped at a locked bucket. | The provider passes over that 409 only if it has S3's sentence. | Two refusals of Object Lock begin with S3's sentence. | the refusal to suspend, in `gateway/s3/lock_test.go` |
| GDAL could not use AssumeRole. | Only a POST with a body was taken for STS. | The parameters may be in the signed query, of a GET or a POST. | `TestAssumeRoleTakesItsParametersInTheQuery` |
| `regrow undelete` brought an overwritten object back with no hold and no retention. | Its copy asked for no lock. | It asks for what is in force of the original's. | `TestACopyAsksForTheLockThatIsInForce` |

**Cost.** A plain filter with `+` also matches a space there. An undeleted object that is under a compliance lock now keeps two versions until that ends.

**Not a bug here.** `s3cmd del --recursive` leaves keys with a line break. s3cmd cuts a key at its first line feed, and sends a carriage return raw, which XML reads as a line feed. So it asks to delete other keys.

# A healer could write other sites' records, and a group's era

**Fixed.** With one healer's certificate, a thief could end every site's quarantine at once, or have a later restore set current objects aside.

- **How it showed:** It wrote that the other sites had been led for 30 days and deposed their leaders, and they erased what they had in quarantine. In another run it raised the catalog's era for a moment. The verdicts of that moment then outranked all later ones, and after a restore acknowledged objects were missing. It could also turn verdicts off, by posing as a healer of 0.1.0, with no warning.
- **Cause:** The embedded etcd let any healer write all that some healer must.
- **Fix:** A healer writes only its own site's records, totals and leader's key. It may put a group's era only while there is none, and never a nonce. While verdicts are off, the status has the warning `no-verdicts`. They must stay off beside a true healer of 0.1.0, and nothing tells that from a forged one.
- **Test:** `TestAHealerWritesNoOtherSitesRecordsAndNoEra` in test/stolen_healer_test.go, `TestAHealerPutsAKeyOfOnceOnlyWhileItIsAbsent` in internal/meta, and `TestNoVerdictIsStoredBesideAnEarlierHealer` in test/verdict_freeing_test.go.
- **Cost:** The status has that warning during an upgrade from 0.1.0. Your own etcd enforces none of these rules.

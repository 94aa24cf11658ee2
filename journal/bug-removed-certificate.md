# A removed gateway's certificate still opened the metadata

**Fixed.** A gateway that had been taken out of the topology could read every S3 secret and change all metadata until its certificate ran out.

- **How it showed:** With the certificate of a gateway that was no longer in the topology, a read and a write at an etcd member both succeeded.
- **Cause:** A member's client port went by the certificate's role alone.
- **Fix:** It looks the name up in its latest topology for every request, and for every message that it sends on a stream. So open connections and watches are cut off too.
- **Test:** `TestTheCertificateOfARemovedGatewayOpensNoMember` and `TestAGatewayThatIsRemovedLosesTheConnectionsThatItHas` in internal/meta/access_test.go.
- **Cost:** A member hears of a change from its site's healers. Until then it refuses a new gateway or healer, which uses another member, and still admits a removed one; the status lists it as lagging. A leading healer that is removed cannot give its lease back, so its successor waits for that to run out.
- **Not covered:** Your own etcd, which knows nothing of the topology.
- **Tried to break it:** A second engineer, who wrote none of it, looked at streams, snapshots, leases and how a removed process learns of its end. They found only that a member whose site has no healer never hears of the removal, which docs/security.md now says.

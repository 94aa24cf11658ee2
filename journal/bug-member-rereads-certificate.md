# Members with an unreadable new certificate shut a restarted peer out

**Fixed.** If the members' renewed certificates could not be read, they opened no new Raft connection, so a peer that restarted never served.

- **How it showed:** With four members' `etcd.pem` half copied, the fifth did not serve 45 s after its restart.
- **Cause:** etcd was given the file's path, and reads it for every connection.
- **Fix:** etcd gets a file in memory that holds the last pair that could be read. A renewed one takes its place within a second. No key is written to a disk.
- **Test:** `TestMembersGoOnWithTheirOldCertificatesWhileTheNewOnesCannotBeRead` and `TestEtcdFindsARenewedCertificateUnderTheSamePath` in internal/meta/tls_test.go.
- **Cost:** A member needs `/proc`.
- **Tried to break it:** A second engineer, who wrote none of it, read it and found nothing.

# Some certificates ran out with no warning

**Fixed.** A gateway's or healer's certificate for etcd, and an etcd member's for the cluster, could run out with no warning in the status.

- **How it showed:** Three such certificates had a day left. The status listed nothing, and the gateway's metric said a year.
- **Cause:** The status knew only the certificates that ports show, and the metric only `cluster.pem`.
- **Fix:** When it checks in with its healers, each process says when its other certificate runs out, if that is within 30 days. The status warns of it. The metric, and the warning of an operator's own certificate, go by the earlier of the two. A cluster whose etcd is plain HTTP does not use `etcd.pem`, and gets no warning of it.
- **Test:** `TestCertificatesThatNoPortShowsAreWarnedOfUntilTheyAreRenewed` in test/expiry_test.go.
- **Cost:** An optional field in the check-in, which an earlier release ignores.
- **Tried to break it:** A second engineer, who wrote none of it, ran the first case again on real processes, and all three were warned of.

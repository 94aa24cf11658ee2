# A full external etcd went on taking objects

**Fixed.** With your own etcd of a version before 3.6, a full catalog went on taking objects, and its database grew without bound.

- **How it showed:** etcd had raised NOSPACE and the status said `quota-full`, yet 5,000 of 5,000 PUTs got 200, and the database grew to twice its quota.
- **Cause:** Such an etcd's quota counts only a transaction's outermost puts, and the catalog nests its changes. The gateways' own limit needs the quota, which such an etcd does not tell.
- **Fix:** The alarm counts as being past that limit, so gateways refuse new objects with 507. They do not hold deletes back.
- **Test:** `TestAFullExternalGroupThatTellsNoQuotaRefusesNewObjects` in test/health_test.go, on an etcd whose quota is hidden.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, ran the first case again with etcd 3.4.23, and no object was taken.

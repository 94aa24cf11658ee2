# How the status knows that the metadata works

## The problem

With three of a group's five members killed, every request failed, and `status` said healthy and `/healthz` 200. So they did with
a quota full. Both looked only at nodes. Two tests were written first and failed so: `TestAGroupWithoutItsQuorumIsNotHealthy` and
`TestAnExternalGroupWarnsBeforeItIsFullAndIsNotHealthyAfter`.

## What proves that a group takes writes

| considered | why not, or why |
|---|---|
| etcd's own metrics and an alert | We had that for the quota. It needs a metrics port on every member, says nothing of the user's own etcd, and never reaches `status`. |
| count the members that answer | Members name a leader for a second or two after it has lost its quorum, and a full group answers well. |
| write a key | It would put a key into a group that was erased, and raise the revision at every look. |
| **a transaction whose condition never holds** | etcd charges the put in its other branch against the quota, and sends it through the log. It changes nothing. |

A gateway makes that trial and asks each member for its size, in every status. The console needs no etcd certificate for it.
A whole status sent 6.6 kB between sites (measured: 20 calls in a default lab, on the link meter, less its idle rate).

`/healthz` may be called by anyone at any rate, so it must send nothing. Each client already probes its own site's member four
times a second, to choose one. `/healthz` reads the result. In the test it failed 6 to 7 s after the third member was killed.
`/livez` stays as it was: a supervisor that restarted gateways because etcd was down would only add to the trouble.

## Counting objects

etcd walks a range to count it, a second for two million keys. The catalog already keeps one key in 128, and one in 16,384, to
narrow its listings. The count takes the sparsest of those that has 400 entries, so it never walks much more than 50,000 keys.

## Certificates

The files beside the operator's cluster file are the wrong place to look: they are renewed first, and the fault that matters is a
copy that never arrived. The certificate of an open connection is wrong too, since connections outlast a renewal. So one gateway in each
site makes a new handshake with every port of its site, every 20 s. That needs no change to any protocol, and covers etcd's ports and
the user's own S3 certificate. It does not see a certificate that is only ever shown by a client: the one that gateways and healers show
to etcd. That one is issued together with their other one.

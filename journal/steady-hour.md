# The target's load for an hour, and a billion records

## The question for separate machines

Do real S3 clients get 2,000 PUTs, 2,000 DELETEs and 9,000 GETs a second for an hour, with skewed keys, every answer checked, a ledger killed and a rack healing, and does nothing grow?

One machine cannot answer it. The writes and reads alone took [75 cores](real-machines.md), with no deletes and no packing.

# The defaults on separate machines

## The question

No heal with spares or with encrypted data had run on separate machines, and the one run of 1,200 nodes was [3.8 times the limit](where-the-time-goes.md#the-question-for-separate-machines), with most small PUTs refused. One machine cannot run 1,200 busy nodes, and the scale test has no processors and no network. So:

1. Does a rack of 40 heal at 20 MB/s a disk under the peak, with pairs, two spares, encryption and HTTPS, on machines of which some are starved?
2. Are under 0.1% of requests refused meanwhile, with 2,000 small PUTs and 2,000 DELETEs a second?
3. Does a ledger that is replaced under that load vote again?
4. What breaks first beyond that: at twice the load, with a second rack, with a site out, and after a site's power cut?

The scripts are first rehearsed on one machine, and then on 4 × 32 nodes, which also shows what a machine's disk and network carry, and so how few machines the full size needs.

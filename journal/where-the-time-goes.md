# Where the time of a rack's heal goes

## The question for separate machines

The [scale test](scale-test.md) has no processors and no network, and one machine cannot run 1,200 busy nodes. So: do real processors and networks carry
the scale test's rate, with 1,200 node processes on modelled disks and the clients' p99 held? And what breaks first when the disks are faster or the load is higher?

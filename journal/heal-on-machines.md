# A rack's heal on separate machines

## The question

The [scale test](scale-test.md) has no processors and no network. Do real ones carry its rate, with capped disks and the clients' p99 held? One machine of 32 cores cannot say, since
[its own speed sets the pace](where-the-time-goes.md#with-spares-and-six-slow-disks). The [first try](where-the-time-goes.md#the-question-for-separate-machines), on 253 virtual machines, could not say either, because their hosts starved a fifth of them.

A node's share of the work does not depend on the size of its site. So the smallest cluster that answers it has a machine for each node of one site, and enough racks to lose three and keep six for pairs: 40 nodes in ten racks.
Each machine is first tested for steal time under a burn, and starved ones are left out.

# Long stripes, and a gateway's memory

A 60 MB image was four stripes, and so 192 syncs. A gateway held 80 MiB of coded stripes and 64 MiB of other gateways' fragments, whatever
its machine had. With disks that take a second for a write, that bounds it at about 50 MB/s, and the target needs 312 from each of 16.

## One setting

One pool for everything would use memory best. But a gateway that is full of its own uploads could then not take another's fragments, and two could
wait for each other. So the setting is divided into fixed shares, one for each use. Sums that wait to be sent to a reader had no bound at all, and
now have one for each asker, so that one which is paused holds up nobody else.

| measured once each | |
|---|---|
| One gateway, the default setting, 15 clients, every node late by 2 s, no cap on the links, in virtual time | 424 MB/s of images, which is all that was offered |
| One gateway with the least setting of 2 GiB, real processes, 48 clients that write and then read images | a peak of 833 MiB, and no request failed |

Sixteen gateways at 5 GB/s were not run. That they reach it is arithmetic.

## Which objects get long stripes

A stripe of 64 MiB takes 176 MiB while it is stored, so a stream of them cannot pass `TestAHugeObjectStreamsThroughLittleMemory`, which allows 256 MiB
for an object of 1 GiB. Objects over 128 MiB therefore keep stripes of 16 MiB, and their syncs. In narrow codes a stripe is
shortened so that a site's fragments fit one message.

An upload that reserved 64 MiB at its first byte would let a few dozen stalled clients fill the share. So it starts with 16 MiB, and grows when it has filled that, at
the price of one copy. If there is no memory to grow into, it stores a short stripe, and so never waits while it holds some.

**We forgot the same for downloads.** With 100 slow readers of an image, and a setting of 4 GiB, a GET in `TestStalledClientsStarveNobody` took 110 s, since each reader
held a whole stripe in its turn. To read every stripe 16 MiB at a time would cost bytes between sites, because a site's own parity helps only when the stripe is read whole.
So a read waits 2 s for a whole stripe's memory, and then takes short pieces from another share. With that, and the default setting, the same GET took 5 s.

## What it cost

`regrow bench serve --preset large --link 0 --rtt 0 --data 1.5GB --workers 16`, twice each in turn, on a machine with a load average of 300:

| | stripes of 16 MiB | of 64 MiB |
|---|---|---|
| PUT, MB/s | 464, 482 | 443, 432 |
| GET, MB/s | 988, 971 | 898, 935 |
| first byte of a whole GET, flat out, median in ms | 454, 453 | 790, 900 |
| a gateway's peak, MB | 459, 360 | 648, 721 |

An image is no longer stored while it arrives, nor sent while it is fetched. On fast disks that costs about 7%, and a whole GET's first byte comes twice as late.

## Connections, and open files

Only connections are not counted. Each takes some tens of kB, a quarter of a MB more while it downloads, and for up to 2 s a listing that it is sending, which can be 5 MB.

Each connection also takes a file descriptor. Clients get at most half of the gateway's limit of open files, and idle connections to nodes and other sites a quarter. The rest is for calls under way, of which a
request makes up to one for each of a stripe's nodes in the site. The units in `deploy/` set the limit to 1,048,576, which 300 nodes in a site cannot use up. Set it too if you start gateways in another way.

The default of 16 GiB holds 13 objects of 60 MB at once, with their fragments. By arithmetic, that is enough for 16 gateways to take 5 GB/s while a stripe takes
2.5 s to store. The least is 2 GiB. A gateway that is short of memory cuts uploads into stripes of 16 MiB, which cost the disks four times the
syncs, and fetches downloads 16 MiB at a time, which costs more between sites.

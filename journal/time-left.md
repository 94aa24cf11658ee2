# What limits a repair, and when it will end

## The limit

`status` said "no cap" on saturated disks, because it went by how long the rate limiter had made repair wait, and most disks have no
stated rate. Nodes now measure their disks' time by kind of user. The status names a site's disks if they are busy 70% of the time on
average, a link's budget if it holds repair back, and the busiest disks if only those are saturated, as they are near the end of every heal.

## The time left

It was the bytes left, over the bytes rebuilt in the last five seconds. That had two faults.

- **The cheap work comes first.** Two losses in a site take ten slots to rebuild two, and one loss takes ten or eleven to rebuild one.
  So work is now counted in bytes that the disks pass over, and bytes that cross links.
- **A batch shows nothing until it ends**, and long runs end together. With only the first fault mended, a test was told 7.6 times the true time.
  Nodes now also count the bytes that they have passed over, and work under way is credited.

Measured in virtual time: a rack of a site of 15 nodes, on reference disks slowed 25 times, with no clients.

| seconds since the death | 8 | 12 | 15 | 19 | 23 | 26 |
|---|---|---|---|---|---|---|
| really left, to within 2 s | 20 | 17 | 13 | 9 | 6 | 2 |
| the old way | 2.5 | 28 | none | 2.9 | 2.3 | 1.5 |
| now | 23 | 17 | 12 | 6.2 | 3.5 | 2.5 |

The rate is measured over 30 s, so the seeks and the clients of the moment are in it. It does not foresee the tail in which only a few disks
work, nor that degraded reads will dwindle. Its first figure, after a single run has been read, can be far too high.

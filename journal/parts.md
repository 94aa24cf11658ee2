# The parts of an upload share a stripe

**Problem.** The aws CLI sends a 60 MB image as eight parts, and each was a stripe: 410 syncs where one PUT takes 48, and 4.2 accesses for a range of 1 MB where it takes 1.5.
That was 17% of every disk under the target's load. A load balancer deals the parts out to different gateways, so they must first meet.

| on the modelled disk | a stripe for each part (0a91c9d) | packed |
|---|---|---|
| syncs for an image whose parts are sent together, over two gateways | 410 | 60 by count: 48, and 12 for its trace. 65 with the idle cluster's own |
| accesses for 1 MB of it | 4.2 | 1.48 to 1.65 |
| syncs when the parts are sent one at a time | 410 or more | 408 |

Measured with `regrow bench costs --node-capacity 64GiB --small-put-rate 128 --seed 1`, and the 1.65 in virtual time by `TestPartsThatComeTogetherThroughALoadBalancerShareAStripe`.
The first column is from an earlier review.

## When a pack leaves

A part is announced when its headers come, so the pack knows whom to wait for. But a client does not send all its headers at once. A model of such a client, in virtual time, with ten threads
that each take 5 to 35 ms to get a part ready; stripes for each 60 MB:

| after the last announced part, wait | one image | one file of 360 MB | ten images, one after another | four threads | seconds for each of those ten |
|---|---|---|---|---|---|
| 30 ms | 1.0 | 1.5 | 1.9 | 2.0 | 0.25 |
| and while an earlier pack of the upload is being stored | 1.0 | 1.5 | 1.9 | 2.0 | 0.26 |
| **150 ms, if the upload plainly goes on** | 1.0 | 1.0 | 1.1 | 2.0 | 0.29 |

An upload plainly goes on if the pack has its first part or several, and not the short one that ends it. So a client that sends one part at a time waits 150 ms once, and then 30 ms a part.

The real CLI (versions 1.45 and 2.9), on real processes and a busy machine. Each stripe is 48 syncs.

| stripes for an image | at one gateway | at two in turn |
|---|---|---|
| `aws s3 cp` | 1.0 to 1.2; 1.5 with 30 ms | 1.0 to 1.2; 1.5 with 30 ms |
| `aws s3 sync` of 12 images | 3.1 to 4.8 | 3.7 to 4.4 |
| `max_concurrent_requests = 1` | 8 | |

**Our model of `sync` was wrong.** It sent one file after another. The CLI queues the parts of five files at once, so each has about two under way, and no waiting helps: we tried a longer wait
beside a pack that is being stored, saw no change, and took it out. Sharing a stripe between uploads would help, but a stripe belongs to one catalog group, and the objects would free their space only together.
A `multipart_threshold` above the images' size avoids parts altogether.

## What it costs

- A replaced or failed part's bytes stay until its siblings are gone.
- A whole download reads part by part, and so cannot use its own site's parities. By arithmetic it crosses 0.75 bytes for each byte, like any range, where a stripe read whole crosses 0.67.
- Recoding copies each part into a stripe of its own. Copies are swapped in one by one, and a restore could not tell that a stripe which a finished object names also holds later ones.
- A backup may have only some of a stripe's parts. A bit in the stripe's id says that it is shared, so a restore reads again only those whose upload was still open.

# Machines of many disks

**Problem.** Each disk had a unit of its own, nothing said which drive a dead node's was, and a cluster of 1,600 processes had as many certificates to copy by hand each year.

## One command, and still a process for each disk

36 idle nodes took 0.17 cores and 762 MiB, so one process would save little. Its memory limit would be shared, and one panic would stop 60 disks. So `regrow node --all` is what `regrow meta --all` was: it starts children.

The template unit did two more things, which had to be replaced:

- It refused to start without its mount. The command compares the devices of the node's folder and of the one above, in that node's own goroutine, since a look at a hung disk may never return.
- It could stop one node, so that its disk could be unmounted. Stopping a node when its mount goes was rejected: `umount` refuses a busy disk, and after a lazy one the node would see an empty folder for a moment. A file beside the folder turns it off instead, and outlasts a reboot.

## Certificates

| option | |
|---|---|
| A signing key in the healers | Nothing to run each year, but a stolen healer could make any identity. |
| The command calls each process | It misses those that are down, and etcd members have no such port. |
| Send the whole new file | Every private key would pass through the healers. |
| **Sign the same key again, and leave the certificate with the healers** | A certificate is no secret. A process takes only one that its authority has signed for its own key, and that lasts longer. |

The price is that a renewal no longer changes the key. That protected little: the old certificate stayed good until its end, and the remedy for a theft is to remove the name.

The process writes to its `pki/identity/NAME`, and not to its own folder. A node's folder is its disk, so after the first year every new disk would have started with an expired certificate.

The healers keep what they were given only in memory. A process that is down until all three have restarted gets the usual warning 30 days before its end, and the command can be run again.

## The drive

A node reads it from sysfs as it starts, and says it in its check-ins. The healers keep the last word, since it is wanted when the node is dead. It is not stored, so a healer that has started since then does not know it; the node's log has it too.

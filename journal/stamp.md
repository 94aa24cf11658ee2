# What may never change

Volumes name sites by their place in the cluster file. A running process refused a change of that order, but a restart took it. With two sites
swapped, every process started, and a PUT was acknowledged that could not be read once the order was put back. A node, a gateway and a
healer each ran on happily when we started them by hand with such a file. `TestNothingRunsWithTheSitesReordered` now does that to every role.

## What belongs in the stamp

| setting | may it change? |
|---|---|
| the cluster's name | No. It is the prefix of every key in etcd. |
| the sites' names, number and order | No. |
| the etcd groups' names, number and order | No. Keys are hashed over them, and a stripe's id names its group by its place. A renamed group looks erased. |
| a node's site | No. Its slots belong to that site's positions. A name that was removed from the file is remembered too, since volumes may still hold it. |
| an etcd member's group | No. |
| the profile and `fragments_per_site` | Yes. Each volume and each fragment carries its own shape. |
| racks, addresses, prices, timings, a gateway's site | Yes. No stored record depends on them. |

## Where it is kept

- **In the cluster map alone** would not stop a node, which never talks to etcd, nor a restore into an empty map.
- **On the disks alone** would not stop gateways and healers, which store nothing, and it is a gateway that misplaces the write.
- **In every call between processes** would catch everything at once, but two processes that disagree cannot tell which is right, and all
  of them may have the wrong file.

So it is in both of the first two, and they are tied together: a map is founded or restored only with the stamp that the nodes report. The
first process to reach an empty map must not stamp it, or one healer with a wrong file would lock out the rest after a loss of the map.

A gateway does not wait for the map before it listens, since it must start while etcd is down. It has no volumes to write to until it has read the map,
and it exits at that moment if the stamp differs. A stamp that has rotted on a disk is written again with a warning. To refuse there would turn one bad sector into a dead disk.

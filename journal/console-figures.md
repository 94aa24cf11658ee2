# What the console says about room, contents and its login

A full archive went from "Healthy" at 82% straight to refusing writes. The console also needed the root key, and showed packing as repair.

## Room

Each site's healer knows the disk space that clients may still fill. Operators want bytes of objects, so the status converts it by the code's shape.
With more sites than a stripe has, the sum over the sites is too high if one is far roomier than the rest, and the least is too low. We take the largest amount that the sites can hold when each takes at most one share of a stripe.

In a simulation of 56 nodes of 16 MB, the status showed 458 MB at the start. Clients then wrote 456, 456 and 464 MB on three seeds, and the warning came at 89% of that.

The warning goes by the share that is left, and not by time. The rate of the last hour or two would make every bulk load raise it. The time is shown beside the figure.

## Packing and repair

Packing, recoding and repair share one budget, and `repair_bytes` of a link is what that budget covers. Programs may compare the two, so it keeps its meaning, and `recoding_bytes` says how much of it is not repair.

## The login

| option | why not, or why |
|---|---|
| Any S3 key. | The console would need the catalog, and could not sign anyone in during the outage that they want to see. |
| A hashed password, set by a command. | It needs a command, and guards nothing: the console's certificate lies beside it. |
| **A random password in the console's identity folder.** | It is made and copied with the certificates, and opens only the console. |

Only failed sign-ins count against an address. The cookie's name has the port, since browsers share cookies among a host's ports.

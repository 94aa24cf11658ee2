# Forcing the races between writes, repair and reclaim

The windows in which a write can slip past a repair are milliseconds wide, so random faults rarely land in them.
test/races opens each window by hand and keeps it open.

## How a call is held

| option | why not, or why |
|---|---|
| Hooks in the product | They ship, and they only exist where their author already thought of a race. |
| Stalling a listener | Under TLS it cannot tell a list from a write. |
| A proxy in front of each process, with its certificate | Chosen. It is made of package wire, so a test sees typed messages, and can hold, count or change them. etcd's transactions are held in the client. |

A held call is delivered even if its caller has given up or been replaced. That is how a process "wakes up much later".
The cluster has one volume and no audit. Otherwise a later repair mends the mistake before the test sees it.

## What a reading found, and a test then showed

| bug | effect |
|---|---|
| A body's last byte came together with its end, one byte after a full stripe | The write looped for ever, and grew. |
| A node hung while it was catching up | Its job was asked to yield, never stopped, and held the volume for 15 minutes. |
| A gateway hung under a repair that had changed its plan by itself | The same. |
| A drain's batches were cut for copying, and the holder could not read | The pieces no longer fitted in a request, so the drain never ended. |
| A seal lost to a swap | One node could be given two slots of a volume. |
| A helper with a good fragment computed wrongly | Repair went round it, but reads failed. |
| An answer waited over a minute for the budget | Its last bytes met an old deadline, and all of it crossed again. |

None of them lost data or gave a wrong byte.

## Old news of a helper

In two of 32 runs on a busy machine, a repair never met the wrong fragment that a test had planted in another site. That
helper had restarted a second before. Every gateway knew that it was back, but a healer hears its gateways twice a
second, so it could still plan without the helper, at 1.33 fragments between sites and not 1. The log does not prove
this; `TestARepairDoesNotGoRoundAHelperOnOldNews` gives the healer that old view, and failed six times of six. The healer
already asked its gateways again before a seal if a site was missing. It now also does so if a helper is.

## A read that never met the wrong fragment

`TestAReadFindsAHelperWhoseFragmentIsWrong` once waited in vain for a repair. Its read had been right. There were two ways
to that, and the log could not tell them apart.

- The holder was 60 ms late, and the read went round it, as it should. With six copies of the test on 8 cores, 58 reads
  did so. Such a read owes no repair, so the test was wrong. It now repeats the read only until the gateway logs a checksum
  that does not match, and demands the repair of that very read.
- The read met the wrong bytes and asked the helpers to examine their fragments, but gave them the same 60 ms, though each
  must read a whole fragment. Then it went round the guilty one, which kept its fragment. An examination now gets a second more.

Under that load `TestAReadGoesRoundAHelperThatComputesWrongly` failed once in 90 runs, with right bytes and a helper that
was never reached. It too now goes on until a read has met a wrong piece.

## Wrong guesses

Thirteen bugs were planted to see the tests fail. Two tests passed when they should not have. With the seal taken out,
the test of an old disk passed, because the restarted nodes' catching up noticed the missing stripe and mended it; it
now looks at the moment of the acknowledgement. With dead stripes freed at once, the test of a slow reader passed,
because empty disks are replaced and not compared; they now hold something.

Pieces seemed to cross the links two and even six times. The proxies were at fault: for a moment at the start, each had
its own address as that of the process behind it, and kept the connection.

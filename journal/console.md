# The console and the metrics

## Rendered on the server

The page could have been a script that draws the status's JSON. Then the verdict, the link rates, the bill and the
units would exist twice, once more in Go for `regrow status`. So `internal/ops/monitor` holds them once, the server
renders the page, and a 40-line script swaps in what changed. Bars are SVG attributes, so the content security
policy can forbid inline styles. A status polls every node, so all viewers and Prometheus share one poll, a hidden
tab asks for none, and nothing is polled while nobody looks.

## The first picture showed a broken promise

To photograph the console I destroyed a rack of 38 in a lab of 1,200 nodes with profile `local`, and capped the
disks at 500 kB/s so that the repair would last. That repair should cross no link. The page showed all three links
into the site at their budget, and `regrow status` had 244 MB sent for 78 MB rebuilt: 3.1 for each byte, worse than
Reed-Solomon with sums. Helpers that were only queueing for their disks counted as stalled, and repair switched to
the dear plan. Once repair waited for a busy helper, the same run sent 0 B for 102 MB. That run is docs/console.png:

    regrow lab up --dir D --nodes-per-site 300 --node-rate 500kB --link 100Mbit --dead-after 8s \
        --node-capacity 64MB --scrub-rate 10kB
    regrow bench serve --dir D --data 2GB --object-size 4MB --read-rate 60 --duration 400s &
    regrow lab destroy b-rack3 --dir D       # once the data is written

## A bill in mid-repair is too high

Bytes count as sent when they cross, and as rebuilt when their stripe is installed. With `mbr` at a budget of
200 kB/s, the ratio read 8.2 early in the repair and 2.4 a little later, where the plans cost under 2. The page now
says so while a repair runs.

For the same reason there is no finish time until a stripe finishes. The browser test first held the repair open
with a budget of 5 kB/s, and passed, but waited 153 s for an estimate, of the 180 s that the harness allows. It now
uses 50 kB/s, with the same assertions, and waited 25 s.

## Counters that fall

Prometheus takes any fall in a counter for a restart, and then counts the whole new value as an increase. Two
figures of the status can fall, as reading how it is put together showed. A link's bytes are a sum over gateways, so
each gateway exports its own instead. The repair totals fall back to the last saved ones while a site is out, so
the exporter keeps the highest that it has seen.

## Checking the dashboard

Matching metric names would miss a wrong label, or a join that finds nothing. So the test scrapes every process of a
real lab, feeds those series to `promtool test rules`, and demands an answer from each query of the dashboard and
each selector of the alerts. It caught all three mistakes that I planted: a metric's name, a label's value in the
dashboard, and one in an alert. Grafana itself has not been run on the file.

## Requests, the disks' time, the scrub and dead nodes

The console cannot scrape the gateways' metrics: their ports are optional, and its certificate is good only for the status. So gateways and nodes add plain counters to the polls that their healer makes anyway,
and `monitor` turns two statuses into rates. As with the links, it says "measuring" when a process has come or gone, since the sums then jump. With a load of 60 reads and 2 writes a second, one look showed 57 and 2.2, and another 69 and 2.6.

The scrub's pace was first taken over the same two seconds, and showed 0 B/s for half the sites, because it reads in long runs. It is now a mean of up to five minutes.
Nodes' passes are not in step, so a site's share hovers about one half. How long a pass takes is the figure to watch. No node records when its last pass ended.

The demo compared only traffic, which flattered `local`. It now shows that Reed-Solomon stores 1.43× and survives 12 losses, against 1.60× and 10.

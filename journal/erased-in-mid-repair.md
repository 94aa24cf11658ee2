# Stripes that are erased in mid-repair

A job lists a page, and may rebuild it much later. If a stripe was erased in between, its worker found it gone from every helper in the site, and asked the other sites.
That fetched the stripe if they were later with their erasing, and a "not here" otherwise. The ledgers erase their old segments every minute, so it became usual: one node's heal sent 2,628 bytes between sites, where it had sent none.

| option | finding |
|---|---|
| The worker hands back a stripe that all its near helpers lack | Not tried. Handing back makes a job rest, so steady deletes would slow every heal. |
| Leave "not here" out of the count | That hides bytes, and saves none. |
| **The healer that erases a stripe drops it from its job's runs** | Chosen. The same heal sends nothing. A batch that is already under way can still meet an erased stripe. |

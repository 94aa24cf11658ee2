# Shorter words across sites

**Problem.** While a site is out, a quarter of all ranges lie in it, and each is decoded from 30 disks. `regrow plan` showed that only 43% of the peak in
`deploy/cluster.yaml` then fits the other sites' disks. A site can stay out for weeks.

| option | disks for a range | survives any | loss if 40 of 300 die in each of two sites | |
|---|---|---|---|---|
| One word of 30+10 | 30 | 10 | 0.006% | The default. Its bytes are unchanged. |
| Two words of 15+5 | 15 | 8 | 0.8% | Built, as `fragments_per_word: 5`. |
| Five words of 6+2 | 6 | 6 | 15% | Built, as `fragments_per_word: 2`. |
| Each fragment the sum of three others | 3 | 5 | nearly certain | Not built. It spares three more disks, and one loss of 3+3 in 200 is fatal. |

The chances are computed for 5,115 volumes, from the rank of 1,500 to 20,000 sampled patterns for each pair of counts. Those of the last row are from an earlier model.
Tolerance is a promise, and speed with a site out is not, so the default stays and `plan` recommends none of them.

**The proof.** A loss can be fatal only if two sites cannot repair themselves, and only the words that have lost more than they can spare matter. That leaves 36,036 losses of
eight for words of 5 on four sites, and 55,440 of six for words of 2. All have full rank with Clay's planes, on three sites too, with the first points that were tried. One more loss is fatal to each.

**Where the width is kept.**

| option | |
|---|---|
| New profile names | No format would change. But the width would be hidden in a name, and `plan` would rank these among the profiles, by repair traffic, which is the same. |
| Spare bits of the manifest's byte for the sites | An older program would misread it as more parities. |
| **A field of the shape** | A manifest with a word has version 3, and all others keep their bytes. |

**Wrong guesses.**

- That the joint solve would work unchanged. It took every surviving symbol for a member of its basis, which holds for one long word. With short ones, a word can have symbols to spare while another is short,
  and the planner then panicked. Its verdicts were right, so only the tests with real bytes showed it.
- That the planner would need to know of words. It finds the 6 or 15 helpers by itself, since the others' weights come out as zero.
- That `tolerated_failures` could stay the cluster file's. After a change back to the default it would have said 10 over stripes that survive 6.

**Left.** With words of 2 and three losses in each of two sites, 12% of repairs fall to the joint solve, so the mean is 5.3 fragments between sites and not 3. Decoding one word and then the site's own code, by turns,
would avoid most of those. With words of 5, none of 600 did.

## With a site out

The real roles ran in virtual time on 4 × 16 modelled disks, with 4 GiB of images in 16 volumes and no scrub. All of one site's nodes, gateways and healers were killed, and the other three then got
the whole cluster's `tidewater`, or 85% of it. Each figure is over 10 s of one run, after 3 s to settle. The skewed run has Zipf 1.1 over 72 images, a cache of 300 MB in each site, and 10 s to warm it.

| | load | disks busy: mean, most | accesses a second | read p50, p99, ms | refused: reads, writes |
|---|---|---|---|---|---|
| one word | 85% | 88%, 100% | 81 | 106, 522 | none |
| | 100% | 87%, 100% | 82 | 140, 930 | 185 of 4,786; 244 |
| the same, skewed, with the cache | 100% | 75%, 92% | 75 | 60, 390 | none |
| words of 5 | 100% | 67%, 80% | 64 | 60, 240 | none |
| words of 2 | 100% | 42%, 53% | 41 | 60, 104 | none |

**The roofline.** With one word, a range takes 0.75 + 0.25 × 30 = 8.25 disks. At 85% that is 56 accesses a second for each, and 66 with the ranges that span two fragments. Runs with reads alone counted 60 to 72.
So the code is at its floor, and only shorter words or a cache go lower. At full size writes share syncs and take 8% of the disks, and the sum is 82%, of which 85% fits. That was not run.

**Tried, and taken back: a stricter budget for going round late disks** (58c9a025). Reads that decode from 30 disks earn nearly all of that budget, and a sum that stalls is asked for again at no charge.
One run with reads alone suggested a large waste: the disks were 83% busy, and 74% with no hedging at all. Two more seeds showed none, so that was probably placement.

| disks busy, and read p99 in ms | as it is | decoding earns nothing | and a stalled sum is charged |
|---|---|---|---|
| reads alone at 85%, beside the scrub, three seeds | 83%, 485; 72%, 240; 67%, 144 | 71%, 242; 72%, 177; 67%, 147 | |
| with writes, 85% | 88%, 522 | 85%, 630 | 88%, 582 |
| with writes, 100% | 87%, 930 | 82%, 1,060 | 82%, 1,500 |

With writes it was worse, and twice as many reads were refused. In so small a cluster a few disks are saturated while others have time, and going round those helps.

**Not built.** A range that spans two fragments reads both ends of each helper's fragment, which is two accesses. If every other fragment held its data backwards it would be one, and that would save a seventh of all accesses.
But it changes the stored bytes, and shorter words gain far more.

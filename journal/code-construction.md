# Which code

**The problem.** Links between sites are billed by the byte. Reed-Solomon 28+12 on four sites moves 19 fragments
across them to rebuild one. We want that near zero, at no more than 1.6× storage, surviving a site and two nodes.

**The choice** is one polynomial written in layers, of which only the top two differ between profiles, and for `local`
a Clay code inside each site ([docs/codes.md](../docs/codes.md)). It was worked out before any code. The
figures in that page are now counted from real bytes, and match those calculated then.

## Set aside

These figures are the study's. We did not build these codes.

| option | why not |
|---|---|
| One flat product-matrix code over 40 nodes | It needs about 2× storage, and most helpers are in other sites. |
| One flat Clay code | Helpers' pieces cannot be added up inside a site. Ceph's moved 4.1. |
| Layers mixed by an arbitrary matrix | Only whole sites are sure to decode. The polynomial gives "any 12" for nothing. |
| Surviving a site and no more | 5% less storage, but a site takes days to rebuild, and one death in that time loses data. |
| Two minimum-bandwidth layers | 1.463× and 1 / 2 / 5. Better for a rack, but one loss is off its bound of 0.8. |
| `local` at 8+2 | 1.667×, which is over the limit. |
| Coupling the layers of `hybrid` | It would offer a choice at repair time, but nobody has a proof of its tolerance. |

## What building it showed

**Site values matter only for `msr`.** Its first part has degree 28, so a site plus two does not follow from the
degree, and must be checked. For 3, 4, 5 and 15 fragments in a site, the first four values that we tried passed. For 8
it took 147 tries. For 16, none of 300 passed, so that shape is refused. With 10, 62 of 20,000 random losses of 12
failed (0.3%), which is why `msr` promises 11. The values are a table, and a test checks each shape, so no process
spends time on the check.

**The optimum is one program for all sites.** Minimising only the links into the damaged site leaves the other links
free, and would give three losses in `local` a bound of 0, not 1.5. So all links are solved together, and a site's
optimum is its share. Equally cheap answers can share very unevenly, so a tiny second price picks the most even.

**Our first simplex never finished.** It used Bland's rule and passed every test on three and four sites. On six sites
with six losses it ran for ten minutes until the test timed out. With the steepest column and a lexicographic
tie-break, that case takes 74 ms. The worst of 3,000 random cases on four sites took 13 ms, and of 25 on six, 203 ms.

**`local` decodes less than its rank allows.** A site with three or more losses still has parities that say something
about the data, but using them means solving all 64 planes together. The planner does not. Nothing promised needs it,
and `Decodable` agrees with the planner, so that nothing waits for a repair that cannot be planned.

# The peak with a site out

**Problem.** While a site is out, a quarter of all ranges are decoded from 30 disks. In the [scale test](scale-test.md) at 30 nodes a site, the full peak then had 12% of its reads and 34% of its writes refused.

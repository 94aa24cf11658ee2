# A new cluster never came up behind the firewall of the guide

**Fixed.** With the ports opened as deploy/README.md says, every process ran and the cluster was never founded.

- **How it showed:** `status` said that the metadata was out of service, and the healers logged that other sites' nodes did not answer.
- **Cause:** Before it founds a cluster, a healer makes sure that no node holds data. It asked other sites' nodes directly, and the guide opens their ports only to their own site.
- **Fix:** It also asks each such node through that site's healers, and takes the first answer. The census is as strict as before, and the guide is unchanged. The direct call stays for a site whose healers are down, or of an earlier release.
- **Test:** `TestAClusterComesUpAndHealsBehindTheFirewallOfTheGuide` in test/firewall_test.go, on a simulated network that drops those connections.
- **Cost:** A new call between healers, `census-of`, used only while the map is empty.
- **Tried to break it:** A second engineer, who wrote none of it, ran the first case again on real processes, behind a proxy that hides other sites' nodes. The cluster came up. A healer that lies can hide only its own site, which the census allows for.

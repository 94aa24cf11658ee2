package topology

// DiskBytes adds up all nodes' capacities.
func (c *Cluster) DiskBytes() (sum int64) {
	for _, site := range c.Sites {
		for _, n := range site.Nodes {
			sum += n.Capacity
		}
	}
	return sum
}

package labtest

// AddSite runs `regrow lab add-site`, and makes clients for its gateways.
func (c *Cluster) AddSite(name string) {
	c.t.Helper()
	c.Lab("add-site", name)
	c.Reconnect()
}

// Reconnect makes Clients and Sites anew, after the gateways have changed. The earlier clients work until the test ends.
func (c *Cluster) Reconnect() {
	c.t.Cleanup(c.Clients.Close)
	c.Clients, c.Sites = nil, nil
	c.makeClients()
}

package code

// Data returns the positions that hold some of the data as it is, and so serve reads while nothing is lost.
func (c *Code) Data() (s Set) {
	if c.shape.Whole() {
		for site := range c.shape.Sites {
			s = s.Union(c.SiteSet(site))
		}
		return s
	}
	for part := 0; part < c.DataParts(); part += c.planes {
		s = s.With(c.Holder(part))
	}
	return s
}

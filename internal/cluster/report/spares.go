package report

// Spares are the spare parities of the sites that report.
type Spares struct {
	Bytes int64 `json:"bytes"` // which are no part of any other figure of the status
	// ReadyShare is that of the stored bytes whose spares are all there, and make up for any rack and one more node, from 0 to 1.
	// It leaves out whole copies, which need none.
	ReadyShare float64 `json:"ready_share"`
	Wanted     int     `json:"wanted"` // for each volume in each site
	// Warning names the sites whose racks keep ReadyShare from reaching 1.
	Warning string `json:"warning,omitempty"`
}

// SiteSpares are one site's. Ready and Of count its promised fragments of coded stripes.
type SiteSpares struct {
	Bytes int64 `json:"bytes"`
	Ready int64 `json:"ready_bytes"`
	Of    int64 `json:"of_bytes"`
}

// SetSpares sets Spares from the sites' own.
func (s *Status) SetSpares(wanted int, warning string) {
	s.Spares = Spares{Wanted: wanted, Warning: warning}
	var ready, of int64
	for _, site := range s.Sites {
		s.Spares.Bytes, ready, of = s.Spares.Bytes+site.Spares.Bytes, ready+site.Spares.Ready, of+site.Spares.Of
	}
	if of > 0 {
		s.Spares.ReadyShare = float64(ready) / float64(of)
	} else if wanted > 0 && !s.Uncounted {
		s.Spares.ReadyShare = 1
	}
}

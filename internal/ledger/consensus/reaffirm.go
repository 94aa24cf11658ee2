package consensus

// doubt is whether the entries up to an index are still stable, when a poll begins.
type doubt struct{ poll, stable uint64 }

// Reaffirm asks the voters to vouch again for all that is stable here. Output.Reaffirmed says that a majority have done so
// since the last call. That takes one round trip, and neither etcd nor a sync. On a standby it never happens.
func (m *Machine) Reaffirm() {
	m.doubt = &doubt{m.Poll(), max(m.log.stable.Index, 1)}
	for _, p := range m.peers {
		p.vouchedAnew = claims{}
	}
}

// settleDoubt comes before entries become stable, since the log then forgets their hashes.
func (m *Machine) settleDoubt() {
	if m.doubt != nil && m.mostVouchFor(func(p *peer) *claims { return &p.vouchedAnew }) >= m.doubt.stable {
		m.doubt, m.out.Reaffirmed = nil, true
	}
}

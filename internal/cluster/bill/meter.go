package bill

import (
	"cmp"
	"sync"
)

// MostLines bounds a process's sheet. A bucket or a key has a line for reads and one for writes, and there is room for as many again.
const MostLines = 8 * MostNames

// Crossing is bytes that went over one link.
type Crossing struct {
	From, To   string // sites
	Bytes      int64
	PricePerGB float64
}

// Meter counts for one process, from its start. The zero value is ready.
type Meter struct {
	mu    sync.Mutex
	sheet Sheet
}

// Add divides the bytes among the shares. With none they are metadata.
func (m *Meter) Add(c Crossing, shares []Share) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.divide(c, shares)
}

// Move is Add for bytes that were added as metadata, because they shared their connection.
func (m *Meter) Move(c Crossing, shares []Share) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c.Bytes = min(c.Bytes, m.sheet[Line{ByLink, c.From, c.To, Metadata}].Bytes)
	m.enter(c, -c.Bytes, Account{})
	m.divide(c, shares)
}

func (m *Meter) divide(c Crossing, shares []Share) {
	left, weights := c.Bytes, int64(0)
	for _, s := range shares {
		weights += int64(s.Weight)
	}
	for _, s := range shares {
		part := left * int64(s.Weight) / max(weights, 1)
		m.enter(c, part, s.Account)
		left, weights = left-part, weights-int64(s.Weight)
	}
	m.enter(c, left, Account{})
	if len(m.sheet) > MostLines {
		m.sheet = m.sheet.Top(MostNames)
	}
}

func (m *Meter) enter(c Crossing, bytes int64, a Account) {
	if m.sheet == nil {
		m.sheet = make(Sheet)
	}
	cause := cmp.Or(a.Cause, Metadata)
	for _, line := range [...]Line{{ByLink, c.From, c.To, cause}, {ByBucket, a.Bucket, "", cause}, {ByKey, a.Key, "", cause}} {
		if bytes != 0 && line.Name != "" {
			m.sheet[line] = m.sheet[line].plus(Sum{bytes, float64(bytes) * c.PricePerGB / 1e9})
		}
	}
}

// Sheet gives a copy of the counts.
func (m *Meter) Sheet() Sheet {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sheet.Plus(nil)
}

package bench

import (
	"math"
	"time"
)

// tlsFraming is what TLS 1.3 adds to bulk data: 22 bytes to a record of 16 KiB.
const tlsFraming = 22.0 / (16 << 10)

// snapshot is the links' counters at one moment.
type snapshot struct {
	at         time.Time
	meter      int64 // every byte, counted on the wire
	meta       int64 // of those, to and from etcd members
	foreground int64 // the clients' payload, counted by the gateways
	recoding   int64 // the payload of packing and recoding, likewise
}

// phase is what the links carried between two snapshots.
type phase struct {
	seconds                           float64
	meter, meta, foreground, recoding int64
	requests                          int
}

func between(start, end snapshot, requests int) phase {
	return phase{
		seconds: end.at.Sub(start.at).Seconds(), requests: requests,
		meter: end.meter - start.meter, meta: end.meta - start.meta, foreground: end.foreground - start.foreground,
		recoding: end.recoding - start.recoding,
	}
}

// recoded is what packing and recoding put on the wire.
func (p phase) recoded() int64 { return int64(float64(p.recoding) * (1 + tlsFraming)) }

// background models what the links carry apart from repair.
type background struct {
	idle       float64 // bytes a second: heartbeats and status polls
	perRequest float64 // bytes that a client's request costs beyond its payload: headers and the catalog
	spread     float64 // by how much perRequest differed between the phases that it came from
}

// calibrate fits the model to an idle phase, and to phases with clients but no repair.
func calibrate(idle phase, quiet []phase) background {
	b := background{idle: float64(idle.meter-idle.recoded()) / idle.seconds}
	var extra, requests float64
	low, high := math.Inf(1), math.Inf(-1)
	for _, p := range quiet {
		if p.requests > 0 {
			bytes := float64(p.meter-p.recoded()) - b.idle*p.seconds - float64(p.foreground)*(1+tlsFraming)
			extra, requests = extra+bytes, requests+float64(p.requests)
			low, high = min(low, bytes/float64(p.requests)), max(high, bytes/float64(p.requests))
		}
	}
	if requests > 0 {
		b.perRequest, b.spread = extra/requests, high-low
	}
	return b
}

// Meter divides up the bytes that crossed the links, from the loss until the cluster was healthy.
// Repair is charged with all that the rest does not explain, including its own use of etcd.
type Meter struct {
	TotalBytes          int64 `json:"total_bytes"`
	IdleBytes           int64 `json:"idle_bytes"`
	ClientBytes         int64 `json:"client_bytes"`          // as the gateways counted them, degraded reads included
	ClientOverheadBytes int64 `json:"client_overhead_bytes"` // estimated from the quiet cluster
	RecodingBytes       int64 `json:"recoding_bytes"`        // and packing, as the gateways counted them
	RepairBytes         int64 `json:"repair_bytes"`          // what is left; noise can make it negative
	// NoiseBytes is how far the estimate would move if either half of the quiet time were taken for the other.
	NoiseBytes int64 `json:"noise_bytes"`
	MetaBytes  int64 `json:"meta_bytes"` // of the total, to and from etcd members
}

func (b background) explain(p phase) Meter {
	m := Meter{
		TotalBytes:          p.meter,
		IdleBytes:           int64(b.idle * p.seconds),
		ClientBytes:         p.foreground,
		ClientOverheadBytes: int64(float64(p.foreground)*tlsFraming + b.perRequest*float64(p.requests)),
		NoiseBytes:          int64(b.spread * float64(p.requests)),
		RecodingBytes:       p.recoded(),
		MetaBytes:           p.meta,
	}
	m.RepairBytes = m.TotalBytes - m.IdleBytes - m.ClientBytes - m.ClientOverheadBytes - m.RecodingBytes
	return m
}

// ratio is a/b, or 0 when there is nothing to divide by.
func ratio(a, b int64) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

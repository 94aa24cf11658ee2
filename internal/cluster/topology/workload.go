package topology

import (
	"time"
)

// Workload is what a cluster is expected to hold and to suffer. Only `regrow plan` reads it.
// Every field is optional: for a zero, the forecast makes an assumption and says so.
type Workload struct {
	StoredBytes  int64
	ObjectSize   int64
	ReadSize     int64   // of a usual read
	SmallObjects float64 // how many there are, beside StoredBytes

	SmallObjectSize  int64
	DeletesPerSecond float64 // of small objects, all year. As many are written

	WritesPerSecond, ReadsPerSecond float64 // at the peak
	PeakWriteRate, PeakReadRate     int64   // bytes a second
	WrittenPerYear, ReadPerYear     int64   // bytes

	NodeLossesPerDay  float64
	RackLossesPerYear float64
	// As many nodes as a rack's: half of each of two racks, and anywhere in one site. None is expected unless it is given.
	TwoRackLossesPerYear, RandomLossesPerYear float64
	HealNodeWithin                            time.Duration
	HealRackWithin                            time.Duration

	DiskAccess      time.Duration // what a seek costs
	PricePerTBMonth float64       // dollars for a raw terabyte
}

func workload(v value) Workload {
	v = v.only("stored", "object_size", "read_size", "small_objects", "small_object_size", "deletes_per_second",
		"writes_per_second", "reads_per_second", "peak_write", "peak_read",
		"written_per_year", "read_per_year", "node_losses_per_day", "rack_losses_per_year", "two_rack_losses_per_year",
		"random_losses_per_year", "heal_node_within", "heal_rack_within", "disk_access", "price_per_tb_month")
	return Workload{
		StoredBytes:          v.get("stored").size(0),
		ObjectSize:           v.get("object_size").size(0),
		ReadSize:             v.get("read_size").size(0),
		SmallObjects:         v.get("small_objects").number(0),
		SmallObjectSize:      v.get("small_object_size").size(0),
		DeletesPerSecond:     v.get("deletes_per_second").number(0),
		WritesPerSecond:      v.get("writes_per_second").number(0),
		ReadsPerSecond:       v.get("reads_per_second").number(0),
		PeakWriteRate:        v.get("peak_write").speed(0),
		PeakReadRate:         v.get("peak_read").speed(0),
		WrittenPerYear:       v.get("written_per_year").size(0),
		ReadPerYear:          v.get("read_per_year").size(0),
		NodeLossesPerDay:     v.get("node_losses_per_day").number(0),
		RackLossesPerYear:    v.get("rack_losses_per_year").number(0),
		TwoRackLossesPerYear: v.get("two_rack_losses_per_year").number(0),
		RandomLossesPerYear:  v.get("random_losses_per_year").number(0),
		HealNodeWithin:       v.get("heal_node_within").duration(0),
		HealRackWithin:       v.get("heal_rack_within").duration(0),
		DiskAccess:           v.get("disk_access").duration(0),
		PricePerTBMonth:      v.get("price_per_tb_month").number(0),
	}
}

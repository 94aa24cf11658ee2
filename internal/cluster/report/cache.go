package report

// Cache is how one gateway's part of its site's cache has fared since the gateway started. It counts only blocks that the
// site's own nodes lack, since no others are kept. The JSON names are a public interface.
type Cache struct {
	MemoryBytes    int64     `json:"memory_bytes"`
	MemoryHitBytes int64     `json:"memory_hit_bytes"`
	DiskHitBytes   int64     `json:"disk_hit_bytes"`
	MissedBytes    int64     `json:"missed_bytes"`
	Disk           DiskCache `json:"disk"`
}

// DiskCache is the part of that which is on the gateway's SSD.
type DiskCache struct {
	Bytes         int64  `json:"bytes"`
	UsedBytes     int64  `json:"used_bytes"` // by a sample, a few seconds ago
	WrittenBytes  int64  `json:"written_bytes"`
	DamagedBlocks int64  `json:"damaged_blocks"`
	Errors        int64  `json:"errors"`
	Late          int64  `json:"late_calls"`
	Trouble       string `json:"trouble,omitempty"`
}

package load

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

const savedVersion = 1

// saved is one line of a saved Record.
type saved struct {
	Version int     `json:"version"`
	Op      string  `json:"op"`
	Key     string  `json:"key"`
	Seed    uint64  `json:"seed"`
	Size    int64   `json:"size"`
	Due     int64   `json:"due_ms"`
	Latency float64 `json:"latency_ms"`
	Failed  bool    `json:"failed"`
	Error   string  `json:"error,omitempty"`
}

// Save writes each request as one line of JSON.
func (r Record) Save(w io.Writer) error {
	buffered := bufio.NewWriter(w)
	lines := json.NewEncoder(buffered)
	for _, s := range r {
		line := saved{
			Version: savedVersion, Op: s.Op.String(), Key: s.Object.Key, Seed: s.Object.Seed, Size: s.Object.Size,
			Due: s.Due.UnixMilli(), Latency: float64(s.Latency/time.Microsecond) / 1000, Failed: s.Err != nil,
		}
		if s.Err != nil {
			line.Error = s.Err.Error()
		}
		if err := lines.Encode(line); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// SavedWrites reads what Save wrote. The writes in doubt were sent and failed, so may or may not have happened.
func SavedWrites(r io.Reader) (acknowledged, inDoubt []Object, err error) {
	lines := json.NewDecoder(r)
	for n := 1; ; n++ {
		var line saved
		if err := lines.Decode(&line); errors.Is(err, io.EOF) {
			return acknowledged, inDoubt, nil
		} else if err != nil {
			return nil, nil, fmt.Errorf("line %d: %w", n, err)
		}
		o := Object{Key: line.Key, Seed: line.Seed, Size: line.Size}
		switch {
		case line.Version != savedVersion:
			return nil, nil, fmt.Errorf("line %d has version %d, not %d", n, line.Version, savedVersion)
		case line.Op != Write.String() || line.Key == "":
		case line.Failed:
			inDoubt = append(inDoubt, o)
		default:
			acknowledged = append(acknowledged, o)
		}
	}
}

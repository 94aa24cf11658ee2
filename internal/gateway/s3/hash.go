package s3

import (
	"hash"
	"sync"
)

const (
	hashBlock = 256 << 10
	hashDepth = 8 // blocks by which hashing may trail reading
)

var hashBlocks = sync.Pool{New: func() any { return new([hashBlock]byte) }}

// sideHash feeds a slow hash on a goroutine of its own, from copies of what is written. A copy costs a twentieth
// of an MD5. The first block is hashed in place, so that small objects need neither copy nor goroutine.
type sideHash struct {
	hash   hash.Hash
	direct int    // bytes hashed in place
	block  []byte // being filled
	queue  chan []byte
	done   chan struct{}
}

func (h *sideHash) write(p []byte) {
	if h.queue == nil {
		h.direct += len(p)
		if h.direct <= hashBlock {
			h.hash.Write(p)
			return
		}
		h.queue, h.done = make(chan []byte, hashDepth), make(chan struct{})
		go h.run(h.queue)
	}
	for len(p) > 0 {
		if h.block == nil {
			h.block = hashBlocks.Get().(*[hashBlock]byte)[:0]
		}
		n := min(len(p), hashBlock-len(h.block))
		h.block, p = append(h.block, p[:n]...), p[n:]
		if len(h.block) == hashBlock {
			h.queue <- h.block
			h.block = nil
		}
	}
}

func (h *sideHash) run(queue <-chan []byte) {
	defer close(h.done)
	for block := range queue {
		h.hash.Write(block)
		hashBlocks.Put((*[hashBlock]byte)(block[:hashBlock]))
	}
}

// sum ends the goroutine, and returns the hash of all that was written.
func (h *sideHash) sum() []byte {
	if h.queue != nil {
		if h.block != nil {
			h.queue <- h.block
		}
		close(h.queue)
		<-h.done
		h.queue, h.block = nil, nil
	}
	return h.hash.Sum(nil)
}

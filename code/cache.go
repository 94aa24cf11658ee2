package code

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// cache remembers the most recently used results of a pure function, up to a total weight.
type cache[K comparable, V any] struct {
	weigh func(V) int

	mu     sync.Mutex
	recent *simplelru.LRU[K, V]
	room   int
}

// newCache returns a cache of so many entries.
func newCache[K comparable, V any](entries int) *cache[K, V] {
	return newWeighedCache[K](entries, func(V) int { return 1 })
}

func newWeighedCache[K comparable, V any](limit int, weigh func(V) int) *cache[K, V] {
	c := &cache[K, V]{weigh: weigh, room: limit}
	c.recent, _ = simplelru.NewLRU(math.MaxInt, func(_ K, v V) { c.room += weigh(v) }) // fails only without room
	return c
}

// get returns the result for key, and calls compute if it is not known.
func (c *cache[K, V]) get(key K, compute func() V) V {
	c.mu.Lock()
	v, ok := c.recent.Get(key)
	c.mu.Unlock()
	if ok {
		return v
	}
	v = compute()

	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.recent.Contains(key) {
		c.recent.Add(key, v)
		for c.room -= c.weigh(v); c.room < 0; {
			c.recent.RemoveOldest()
		}
	}
	return v
}

// result lets a cache remember failures too.
type result[T any] struct {
	value T
	err   error
}

func resultOf[T any](value T, err error) result[T] { return result[T]{value, err} }

package code

import lru "github.com/hashicorp/golang-lru/v2"

// cache remembers the most recently used results of a pure function.
type cache[K comparable, V any] struct{ recent *lru.Cache[K, V] }

func newCache[K comparable, V any](size int) cache[K, V] {
	recent, err := lru.New[K, V](size)
	if err != nil {
		panic(err)
	}
	return cache[K, V]{recent}
}

// get returns the result for key, and calls compute if it is not known.
func (c cache[K, V]) get(key K, compute func() V) V {
	v, ok := c.recent.Get(key)
	if !ok {
		v = compute()
		c.recent.Add(key, v)
	}
	return v
}

// result lets a cache remember failures too.
type result[T any] struct {
	value T
	err   error
}

func resultOf[T any](value T, err error) result[T] { return result[T]{value, err} }

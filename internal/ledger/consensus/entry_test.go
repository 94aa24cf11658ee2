package consensus

import (
	"fmt"
	"testing"
)

func TestTheHashIsFixed(t *testing.T) {
	e := Entry{Position{Epoch: 1, Index: 2}, Event{Nonce{3, 4}, 5}, []byte("data"), &Members{2, []ID{6, 7}, []ID{8}, 9, "unhashed"}}
	if got := fmt.Sprintf("%x", e.HashAfter(Hash{9})); got != "73b15db5616c9868966119f53ea4716a" {
		t.Errorf("got %s, so stored logs would no longer open", got)
	}
}

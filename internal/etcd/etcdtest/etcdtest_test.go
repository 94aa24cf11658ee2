package etcdtest

import "testing"

func TestMembersShareNothing(t *testing.T) {
	a, b := Start(t), Start(t)
	if _, err := a.Put(t.Context(), "k", "v"); err != nil {
		t.Fatal(err)
	}
	inA, errA := a.Get(t.Context(), "k")
	inB, errB := b.Get(t.Context(), "k")
	if errA != nil || errB != nil {
		t.Fatal(errA, errB)
	}
	if inA.Count != 1 || inB.Count != 0 {
		t.Fatalf("the key is in the first member %d times and in the second %d", inA.Count, inB.Count)
	}
}

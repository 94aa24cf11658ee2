package buffer

import "testing"

func TestEachSizeHasOneClassThatWastesLittle(t *testing.T) {
	sizes := make(map[int]int)
	for n := 0; n < 1<<27; n += 1 + n/97 {
		index, size := class(n)
		if again, _ := class(size); size < n || size > max(minSize, n+n/4) || again != index {
			t.Fatalf("%d bytes get %d, in class %d and then %d", n, size, index, again)
		}
		if known, ok := sizes[index]; ok && known != size {
			t.Fatalf("class %d holds both %d and %d", index, known, size)
		}
		sizes[index] = size
	}
}

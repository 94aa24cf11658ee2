package object

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const testRun = 2 * stripe.BlockSize

// runs cuts a body as a write does.
func runs(t *testing.T, body io.Reader) (all []byte, err error) {
	in := &source{body: body}
	for last := false; !last; {
		blocks := make([]byte, stripe.Authenticated.Size(testRun))
		var n int
		if n, last, err = in.fill(stripe.Authenticated, blocks, testRun); err != nil {
			return nil, err
		}
		if !last && n < testRun {
			t.Fatalf("after %d bytes, a run of %d is not the last", len(all), n)
		}
		for at := 0; n > 0; at, n = at+stripe.Authenticated.Stride(), n-stripe.BlockSize {
			all = append(all, blocks[at:at+min(n, stripe.BlockSize)]...)
		}
	}
	return all, nil
}

func TestABodyIsCutIntoRunsHoweverItArrives(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789a"), testRun)
	for name, arrive := range map[string]func(io.Reader) io.Reader{
		"in halves":                  iotest.HalfReader,
		"byte by byte":               iotest.OneByteReader,
		"the last byte with the end": iotest.DataErrReader,
	} {
		for _, edge := range []int{1, stripe.BlockSize, testRun, 2 * testRun} {
			for size := edge - 1; size <= edge+2; size++ {
				if got, err := runs(t, arrive(bytes.NewReader(data[:size]))); err != nil || !bytes.Equal(got, data[:size]) {
					t.Fatalf("%s: got %d bytes of %d: %v", name, len(got), size, err)
				}
				wrong := errors.New("wrong checksum")
				failing := io.MultiReader(bytes.NewReader(data[:size]), iotest.ErrReader(wrong))
				if _, err := runs(t, arrive(failing)); !errors.Is(err, wrong) {
					t.Fatalf("%s: an error after %d bytes became %v", name, size, err)
				}
			}
		}
	}
}

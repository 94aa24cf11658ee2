package s3

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
)

func TestOnlyALongOpenRangeIsFetchedInSteps(t *testing.T) {
	const MiB = 1 << 20
	f := start(t)
	data, fetches := random(20*MiB), make(chan int, 100)
	f.want(200, "PUT", "/k", data)
	f.archive.onRead.Store(new(func(r io.Reader) (io.Reader, error) {
		fetches <- r.(*bytes.Reader).Len() / MiB
		return r, nil
	}))
	fetched := func(what string, want ...int) {
		f.eventually("it has ended", func() bool { return f.archive.open.Load() == 0 })
		var got []int
		for len(fetches) > 0 {
			got = append(got, <-fetches)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s is fetched in steps of %v MiB, want %v", what, got, want)
		}
	}
	read := func(byteRange string, want []byte, steps ...int) {
		if !bytes.Equal(f.send(f.request("GET", "/k", nil, "Range", byteRange)).body, want) {
			t.Errorf("%q gives other bytes", byteRange)
		}
		fetched(byteRange, steps...)
	}
	read("", data, 20)
	read(fmt.Sprint("bytes=0-", 19*MiB-1), data[:19*MiB], 19)
	read(fmt.Sprint("bytes=", 12*MiB, "-"), data[12*MiB:], 8)
	read(fmt.Sprint("bytes=", MiB, "-"), data[MiB:], 2, 2, 4, 11)

	c := f.dial(f.request("GET", "/k", nil, "Range", "bytes=0-"))
	f.must(c.SetReadBuffer(64 << 10))
	f.must(second(io.CopyN(io.Discard, c, MiB)))
	f.must(c.Close())
	fetched("a range whose client hangs up", 2)
}

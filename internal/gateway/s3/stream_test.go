package s3

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// streams is an archive whose reads are Streams.
type streams struct {
	Archive
	authenticated, misplaced, forged atomic.Bool
	arrived                          chan struct{}
}

func (s *streams) Authenticated() bool      { return s.authenticated.Load() }
func (s *streams) Arrived() <-chan struct{} { return s.arrived }

func (s *streams) Read(ctx context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error) {
	if s.misplaced.Load() {
		extents = []stripe.Extent{extents[1], extents[0]}
	}
	body, err := s.Archive.Read(ctx, extents, offset, length)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	for i, b := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} { // CRC-32C's own polynomial, to which it is blind
		if s.forged.Load() {
			data[i] ^= b
		}
	}
	return struct {
		io.ReadCloser
		Stream
	}{io.NopCloser(bytes.NewReader(data)), s}, err
}

// startStreams stores an object of two extents, and gives a function that reads it.
func startStreams(t *testing.T, s *streams) (f *fixture, get func() error) {
	f = start(t, func(o *Options) { s.Archive, o.Archive = o.Archive, s })
	data := slices.Concat(bytes.Repeat([]byte{1}, 1<<20), bytes.Repeat([]byte{2}, 1<<20))
	if _, err := f.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: new("key"), Body: bytes.NewReader(data)}); err != nil {
		t.Fatal(err)
	}
	return f, func() error {
		got, err := f.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: new(bucket), Key: new("key")}, func(o *sdk.Options) {
			o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		})
		if err == nil {
			defer got.Body.Close()
			_, err = io.Copy(io.Discard, got.Body)
		}
		return err
	}
}

func TestAWholeObjectIsHeldAgainstItsRecord(t *testing.T) {
	s := new(streams)
	_, get := startStreams(t, s)
	for _, c := range []struct{ authenticated, misplaced, forged, passes bool }{
		{authenticated: true, passes: true},
		{authenticated: true, misplaced: true},
		{authenticated: true, forged: true, passes: true}, // which is for the MACs to find
		{forged: true},
	} {
		s.authenticated.Store(c.authenticated)
		s.misplaced.Store(c.misplaced)
		s.forged.Store(c.forged)
		if err := get(); (err == nil) != c.passes {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAGetThatIsAnsweredEarlyKeepsItsPlaceForItsFirstStripe(t *testing.T) {
	s := &streams{arrived: make(chan struct{})}
	f, get := startStreams(t, s)
	if err := get(); err != nil || f.options.Gate.State().Admitted == 0 {
		t.Errorf("%v, and the gate has %+v", err, f.options.Gate.State())
	}
	close(s.arrived)
	for deadline := time.Now().Add(time.Minute); f.options.Gate.State().Admitted > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never leaves")
		}
	}
}

package access

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// A ledger answers a call once what it did is in the archive, which takes as long as the nodes do. So a caller has two limits:
// a short one for the ledgers to apply its calls, and ArchiveLimit for those that only wait for the archive. What a ledger says
// here moves only those limits. It is never an answer.

// ArchiveLimit covers a segment that is under way, and the next.
const ArchiveLimit = time.Minute

const (
	appliedKey      = "regrow-applied"
	notArchivingKey = "regrow-not-archiving"
	readOnlyKey     = "regrow-read-only"
)

// SayApplied tells the caller at once that its call now waits only for the archive.
func SayApplied(ctx context.Context) { _ = grpc.SendHeader(ctx, metadata.Pairs(appliedKey, "1")) }

// Applied reads that from the call's header.
func Applied(header metadata.MD) bool { return len(header[appliedKey]) > 0 }

// SayNotArchiving adds to the answer to a probe that the ledger's last segment has failed.
func SayNotArchiving(ctx context.Context) {
	_ = grpc.SetHeader(ctx, metadata.Pairs(notArchivingKey, "1"))
}

// NotArchiving reads that from the answer's header.
func NotArchiving(header metadata.MD) bool { return len(header[notArchivingKey]) > 0 }

// SayReadOnly adds to the answer to a probe that the ledger can confirm reads, though it cannot commit.
func SayReadOnly(ctx context.Context) { _ = grpc.SetHeader(ctx, metadata.Pairs(readOnlyKey, "1")) }

// ReadOnly reads that from the answer's header.
func ReadOnly(header metadata.MD) bool { return len(header[readOnlyKey]) > 0 }

type patienceKey struct{}

type patience struct {
	context.Context
	outer  *patience // may be nil
	expire context.CancelCauseFunc

	mu       sync.Mutex
	timer    *time.Timer
	deadline time.Time
	held     int
	cutShort bool // it ended while it was held
}

// WithTimeout is context.WithTimeout, but leaves out the waits for the archive that Hold marks, up to ArchiveLimit in all.
func WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	p := &patience{outer: patienceOf(ctx), deadline: time.Now().Add(limit)}
	ctx, cancel := context.WithTimeout(ctx, limit+ArchiveLimit)
	p.Context, p.expire = context.WithCancelCause(context.WithValue(ctx, patienceKey{}, p))
	p.timer = time.AfterFunc(limit, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.check()
	})
	return p, func() {
		p.timer.Stop()
		cancel()
	}
}

// Err must not say that the caller has gone, when it is the time that has run out.
func (p *patience) Err() error {
	if errors.Is(context.Cause(p.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return p.Context.Err()
}

func patienceOf(ctx context.Context) *patience {
	p, _ := ctx.Value(patienceKey{}).(*patience)
	return p
}

func (p *patience) check() {
	if p.held == 0 && !time.Now().Before(p.deadline) {
		p.expire(context.DeadlineExceeded)
	}
}

// Hold keeps every patience around a call from running out. Call release once. It gives the time back only if the wait
// has ended in an answer, so that one in vain delays no refusal beyond its own end.
func Hold(ctx context.Context) (release func(answered bool)) { return patienceOf(ctx).hold() }

// EndedHeld says that a context of WithTimeout's ended while a call was applied, and might yet have been answered.
func EndedHeld(ctx context.Context) bool {
	p := patienceOf(ctx)
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cutShort
}

func (p *patience) hold() (release func(answered bool)) {
	if p == nil {
		return func(bool) {}
	}
	releaseOuter := p.outer.hold()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held++
	left := time.Until(p.deadline)
	return func(answered bool) {
		releaseOuter(answered)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.held, p.cutShort = p.held-1, p.cutShort || p.Err() != nil
		if answered && left > time.Until(p.deadline) { // waits that overlap count once
			p.deadline = time.Now().Add(left)
			p.timer.Reset(left)
		}
		p.check()
	}
}

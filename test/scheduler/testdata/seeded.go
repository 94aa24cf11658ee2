// This file joins package runtime through the overlay that ../flags writes. If the environment has GOSCHEDSEED, then that
// decides all that happens in a testing/synctest bubble. Without it, the runtime behaves as usual.
//
// The bubble's goroutines take turns. One keeps its turn until it waits for another, yields or ends. It also keeps it
// while it is preempted, is in a system call or helps the garbage collector, so the time that those take changes nothing.
// Goroutines outside the bubble are scheduled as usual. There is only one P, and holding it is the lock on all of this.

package runtime

import (
	"internal/abi"
	"internal/goarch"
	"internal/runtime/atomic"
	"internal/runtime/gc"
	"internal/runtime/maps"
	"internal/runtime/math"
	"unsafe"
)

var seeded struct {
	on bool

	turn    guintptr // the one goroutine of the bubble that Go's scheduler may run
	next    guintptr // the latest to be woken, which goes first, as it does in Go's own queue
	waiting gQueue
	spun    int // the channels that were made in this turn

	// Each is kept twice, for outside the bubble and inside it, so that neither draws the other's numbers.
	random [2]uint64
	named  [2]uint32

	channels   atomic.Uintptr // made so far
	weaklyHeld *weakTarget
}

func seededInit() {
	seed := gogetenv("GOSCHEDSEED")
	if seed == "" {
		return
	}
	for i := range len(seed) {
		seeded.random[1] = seeded.random[1]*131 + uint64(seed[i])
	}
	seeded.on, numCPUStartup, maps.SeededHash = true, 1, typehash
}

//go:nosplit
func bubbleIndex() int {
	if getg().bubble != nil {
		return 1
	}
	return 0
}

// seededRand is wyrand, as cheaprand is.
//
//go:nosplit
func seededRand() uint64 {
	state := &seeded.random[bubbleIndex()]
	*state += 0xa0761d6478bd642f
	hi, lo := math.Mul64(*state, *state^0xe7037ed1a0b428db)
	return hi ^ lo
}

// waitsForTurn is told of each goroutine that has become runnable, and says whether it has put that in the bubble's queue.
func waitsForTurn(gp *g, next bool) bool {
	if !seeded.on || gp.bubble == nil || gp == seeded.turn.ptr() {
		return false
	}
	if seeded.turn == 0 {
		seeded.turn.set(gp)
		return false
	}
	if next {
		displaced := seeded.next.ptr()
		seeded.next.set(gp)
		gp = displaced
	}
	if gp != nil {
		seeded.waiting.pushBack(gp)
	}
	return true
}

// giveTurn hands the turn straight to a goroutine, if from has it. Coroutines switch like that.
func giveTurn(from, to *g) {
	if seeded.on && from == seeded.turn.ptr() {
		seeded.turn.set(to)
	}
}

// endTurn lets the next goroutine run, if this one has the turn.
func endTurn(gp *g) {
	if gp != seeded.turn.ptr() {
		return
	}
	next := seeded.next.ptr()
	if next == nil {
		next = seeded.waiting.pop()
	}
	seeded.next, seeded.spun = 0, 0
	seeded.turn.set(next)
	if next != nil {
		runqput(getg().m.p.ptr(), next, true)
	}
}

// endTurnIfParked ends it unless the goroutine is awake again, or waits only for the runtime.
// The runtime takes a goroutine out of its bubble while that starts or helps the garbage collector.
func endTurnIfParked(gp *g) {
	if gp != seeded.turn.ptr() || gp.bubble == nil || readgstatus(gp)&^_Gscan != _Gwaiting {
		return
	}
	switch gp.waitreason {
	case waitReasonSemacquire, waitReasonWaitForGCCycle, waitReasonGCWeakToStrongWait:
	default:
		endTurn(gp)
	}
}

// yieldTurn is Gosched for the goroutine that has the turn, and then does not return.
func yieldTurn(gp *g) {
	if gp != seeded.turn.ptr() || gp.bubble == nil {
		return
	}
	casgstatus(gp, _Grunning, _Grunnable)
	dropg()
	seeded.waiting.pushBack(gp)
	endTurn(gp)
	schedule()
}

// yieldIfSpinning is told of each new channel, and stands in for preemption by time. gRPC tries a call again and again, without
// waiting, until another goroutine has noted that its connection is closed. Each try makes a channel.
func yieldIfSpinning() {
	if gp := getg(); gp.bubble != nil && gp == seeded.turn.ptr() {
		if seeded.spun++; seeded.spun > 100_000 {
			Gosched()
		}
	}
}

// weakTarget keeps alive what a weak pointer points to. A cache of those would otherwise tell when garbage was collected.
type weakTarget struct {
	target unsafe.Pointer
	next   *weakTarget
}

func keepWeakTarget(p unsafe.Pointer) {
	if seeded.on {
		held := &weakTarget{target: p}
		held.next, seeded.weaklyHeld = seeded.weaklyHeld, held
	}
}

// objectNames has a number for each object on the heap whose address has been hashed. A map whose keys have pointers hashes
// those numbers, since addresses depend on the garbage collector. There is a table for each arena that has such an object.
var objectNames [1 << 12]*[heapArenaBytes / goarch.PtrSize]uint32

// nameOf gives the place of an object's number. Unless create is set, that may be nil.
func nameOf(object uintptr, create bool) *uint32 {
	table := &objectNames[object/heapArenaBytes%uintptr(len(objectNames))]
	if *table == nil {
		if !create {
			return nil
		}
		*(*uintptr)(unsafe.Pointer(table)) = uintptr(sysAllocOS(unsafe.Sizeof(**table), "object names"))
	}
	return &(*table)[object%heapArenaBytes/goarch.PtrSize]
}

// forgetName is told of each new object, which may have the address of a dead one.
func forgetName(object unsafe.Pointer) {
	if name := nameOf(uintptr(object), false); name != nil && *name != 0 {
		*name = 0
	}
}

func isAddress(t *_type) bool {
	return t.Kind() == abi.Pointer || t.Kind() == abi.Chan || t.Kind() == abi.UnsafePointer
}

// hashAddress gives the same in every run, and wherever the program was built.
func hashAddress(p, h uintptr) uintptr {
	var key [2]uintptr
	switch program := &firstmoduledata; {
	case program.types <= p && p < program.etypes:
		key[1] = p - program.types
	case program.noptrdata <= p && p < program.enoptrbss:
		key[1] = p - program.noptrdata
	case spanOfHeap(p) != nil:
		span := spanOfHeap(p)
		object := span.base() + span.objIndex(p)*span.elemsize
		if class := span.spanclass; class.sizeclass() != 0 && !class.noscan() && !heapBitsInSpan(span.elemsize) {
			object += gc.MallocHeaderSize // forgetName is given the address after that
		}
		name := nameOf(object, true)
		if *name == 0 {
			side := bubbleIndex()
			seeded.named[side]++
			*name = seeded.named[side]<<1 | uint32(side)
		}
		key[0], key[1] = uintptr(*name), p-object
	}
	return memhash(noescape(unsafe.Pointer(&key)), h, unsafe.Sizeof(key))
}

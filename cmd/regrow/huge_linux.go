package main

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// wantHugePages asks for them under all of a new buffer, which then takes one page fault where it would take 512.
// Go maps its heap in aligned steps of twice that size, so the ends lie in the heap too.
func wantHugePages(b []byte) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(b)))
	from, to := start&^(hugePage-1), (start+uintptr(cap(b))+hugePage-1)&^(hugePage-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE) // without them it is only slower
}

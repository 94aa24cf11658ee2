package s3

import "golang.org/x/sys/unix"

// poll says whether a socket can be read without waiting, and whether the other end's close has reached it, however much
// is still unread before that.
func poll(fd uintptr) (readable, closed bool) {
	socket := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN | unix.POLLRDHUP}}
	_, err := unix.Poll(socket, 0)
	for err == unix.EINTR {
		_, err = unix.Poll(socket, 0)
	}
	return socket[0].Revents&unix.POLLIN != 0, socket[0].Revents&^unix.POLLIN != 0
}

func limitUnsent(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) // or more is read ahead
}

package s3

import "golang.org/x/sys/unix"

// peerClosed says whether the other end's close has reached a socket, however much is still unread before it.
func peerClosed(fd uintptr) bool {
	socket := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
	_, err := unix.Poll(socket, 0)
	for err == unix.EINTR {
		_, err = unix.Poll(socket, 0)
	}
	return socket[0].Revents != 0
}

package code

// Window is bytes [Offset, Offset+Length) of each of Count data parts from First. Either Count is 1 or the parts
// are whole, so laid end to end they are the data from First*partSize+Offset on.
type Window struct{ First, Count, Offset, Length int }

// Windows covers a byte range of a stripe's data with at most three windows, in order. Each takes a plan and a
// round of requests, so an end of the range is rounded out to a whole part when that wastes little.
func (c *Code) Windows(partSize, offset, length int) []Window {
	if length <= 0 {
		return nil
	}
	end := offset + length
	if offset/partSize == (end-1)/partSize {
		return []Window{{offset / partSize, 1, offset % partSize, length}}
	}
	const requestCost = 1 << 10 // about the bytes that asking once more would put on a link
	little := max(requestCost, length/16)
	if before := offset % partSize; before <= little {
		offset -= before
	}
	if after := (partSize - end%partSize) % partSize; after <= little {
		end += after
	}

	var windows []Window
	first, last := (offset+partSize-1)/partSize, end/partSize
	if head := offset % partSize; head > 0 {
		windows = append(windows, Window{first - 1, 1, head, partSize - head})
	}
	if last > first {
		windows = append(windows, Window{first, last - first, 0, partSize})
	}
	if tail := end % partSize; tail > 0 {
		windows = append(windows, Window{last, 1, 0, tail})
	}
	return windows
}

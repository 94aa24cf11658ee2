# The status had no bytes left to rebuild in a site whose disks were all emptied

**Fixed.** The rebuild ran, but `remaining_bytes` was zero for most of it, and the time left was under a second.

- **Cause:** a healer takes a volume's size from the fullest slot in its own site. Here that is what it has rebuilt so far.
- **Fix:** it asks the other sites' leaders, by the call that sizes takeovers, and takes the median. They now answer for volumes in which the asker has an intent too. That takes a second or two from the seal.
- **Not chosen:** to give that size to the schedule as well. With three sites, one healer's wrong word could then leave a lost site's volumes with "no room". So only the status has it.
- **Not chosen:** to work it out in the gateway, from all the sites' reports. Those do not tell an emptied site from one whose new leader has yet to hear from any node.
- **Test:** `TestTheStatusHasTheBytesLeftOfASiteWhoseDisksWereAllEmptied`. Healers of 0.2.1 leave those volumes out of their answers, and the figure is then as it was.

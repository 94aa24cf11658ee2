# A drain beside maintenance opened volumes without end

**Fixed.** In a site of 14 nodes, one rack was drained and another was in maintenance. The map grew from 32 to 2,064 volumes in 35 s, and then every PUT got 503, although nothing had stopped.

- **Found by:** testing the operator's commands in pairs.
- **Cause:** volumes were opened on the draining nodes, as a last resort. The healer moved those slots to the nodes in maintenance, as its last resort. That closed the volumes, so more were opened.
- **Fix:** a node in maintenance gets no slot that merely leaves a node outside the window, be that draining, weak or flapping. It still gets a lost one if no other node can.
- **Attempt that failed:** having `drain` refuse when writes would lack nodes. Three sites were enough for writes, so it passed, and the volumes ran away as before.
- **Cost:** such a drain waits until the window ends, and the status meanwhile says that no node has room.
- **Test:** `TestADrainBesideMaintenanceOpensFewVolumes`, in `test/sim/topology`.

# `regrow check` found nothing wrong while a split network let nobody read

**Fixed.**

- **How it showed:** with the sites split two and two, every gateway answered 503 for a coded object. `regrow check` called nothing degraded and exited with 0, and `explain` called the object readable.
- **Found by:** a tester of the operator's commands.
- **Cause:** the operator reaches each site directly, and a gateway declined to answer only if it reached no other site at all. A coded read needs three.
- **Fix:** in its answer to an operator, a gateway also lists as silent the sites that it does not reach, in each volume that it cannot decode without them. For each volume, the command takes the word of the gateway that lacks least.
  So an object is out of reach only if no site can read it, and small objects, whose copies either half can read, are not. The call has no new field.
- **Test:** `TestACheckNamesWhatNoGatewayCanReadInASplitNetwork`, which also has a site that alone cannot read.
- **Tried to break it:** Once each on real processes. With two links cut, so that every site could still read, `check` found nothing wrong. With the sites split two and two, it named the object and exited with 1.
- **Cost:** the command of 0.1.0 adds up all the gateways' lists. Against this release it calls an object out of reach as soon as one site that is partly cut off cannot read it.
- **Left as it is:** the gateways' own patrol names no objects in an even split, since neither half can tell that the fault is not its own. The status then says which sites cannot be reached.
- **Considered:** a gateway that declines unless it reaches most sites. Then the small objects would have been called out of reach too.

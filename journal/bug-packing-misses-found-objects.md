# Packing missed objects that a search brought back, and uploads of 0.2.0

**Fixed.** A small object that `restore --lost-objects` gave its key stayed whole copies. An upload that 0.2.0 had completed [kept the room of its unused parts](bug-unused-parts-keep-their-room.md).

- **Found by** reading the code.
- **Cause:** packing follows a queue, and neither had joined it.
- **Fix:** the search queues the object's stripe. The first pass of the job `references` after an upgrade queues the uploads that left parts unused.
- **Tests:** `TestASmallObjectThatComesBackIsQueuedForPacking` and `TestTheFirstPassQueuesUploadsThatLeftPartsUnused` in meta/catalog.
- **Cost:** one more write for each such object.
- **Not covered:** what is set aside is not queued, since it is there to be copied or deleted.

# A node could call a repair done that was not

**Fixed.** The map then named a holder that lacked its fragments.

- **Found by:** reading, and then a test whose worker answers without working.
- **Cause:** the healer took a worker's word for what is on other nodes' disks.
- **Fix:** after each batch it asks the holders. If one lacks a stripe that is not dead, the batch has failed, and another worker gets it.
- **Cost:** one call to each holder of a batch, answered from memory. A file of the log that is freed at that moment has the batch listed again. A holder that does not answer, such as one of 0.2.0, is not checked.
- **Test:** `TestAWorkerCallsNoBatchDoneThatIsNot` in test/races.
- **Changed test:** `TestEachEndpointOpensForItsRolesAlone` lists the site's own healer for `have`.

# An upload whose completion was lost expires

**Open.** An upload has parts when a backup is taken, and is completed later. The log is then lost, and that backup loaded, which opens the upload again. Seven days after that, pruning aborts it as idle, and its parts are freed. `regrow restore --lost-objects` brings the object back only until then, and afterwards leaves it out in silence.

- **Found by:** a tester (a model), twice of twice on real processes. After six days the objects came back.
- **Cause:** healers now keep what is from before a loss until `regrow reclaim resume`, but pruning still gives uploads only their usual week, as in 0.3.0.
- **Left to try:** pruning should wait for that command too. It is the gateways' job, and only the healers hear of the command.
- **A relative, by reading only:** a rule `AbortIncompleteMultipartUpload` that is put back after the loss would abort the same uploads at once.
- **Test:** `TestAnUploadFromBeforeALossWaitsForAnOperator`.

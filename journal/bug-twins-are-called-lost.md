# After an accepted loss, the status called live write-once objects lost

**Fixed.** `unreferenced-objects` named objects that were listed and readable, and no search ended the warning.

- **How it showed:** On real processes, objects were packed, and the log was lost from before that. After `restore --accept-loss` and `--lost-objects`, the status named them.
- **Found by:** testing of the operator's tools.
- **Cause:** The catalog had one of the original and its copy, and nothing referred to the other. The status went by that one's label alone.
- **Fix:** It leaves out a run if the labels show that the key's record has the same write in another place. The label there must be readable.
- **Test:** `TestAWriteThatTheCatalogHasElsewhereIsNotCalledLost` in internal/check.
- **Cost:** While whole objects are in quarantine, a status reads their keys' records, and the labels of up to 256 more stripes.
- **Not covered:** a copy that was made by way of a third one. With 256 such stripes or more, the warning stays, without these names.
